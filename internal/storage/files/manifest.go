package files

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest's witness says how many of its bytes were synced, and their checksum. A power cut can tear
// only what comes after those. The witness is the name of an empty file, so it cannot itself be torn.
const witnessFormat = "%d.%08x"

func witnessPrefix(manifest string) string { return "synced." + manifest + "." }

// A manifestFile renames its witness after each sync, and so before Pebble acts on what it wrote.
type manifestFile struct {
	vfs.File
	disk      vfs.FS
	dir, name string
	size      int
	checksum  uint32
	witness   string // Its path, once there is one.
}

func (m *manifestFile) Write(data []byte) (int, error) {
	// First, since a file may change what it is given. After a write that fails, Pebble syncs no more.
	m.size, m.checksum = m.size+len(data), crc32.Update(m.checksum, crc32.IEEETable, data)
	return m.File.Write(data)
}

func (m *manifestFile) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	was := m.witness
	m.witness = m.disk.PathJoin(m.dir, witnessPrefix(m.name)+fmt.Sprintf(witnessFormat, m.size, m.checksum))
	if was == "" {
		return Touch(m.disk, m.witness)
	}
	if err := m.disk.Rename(was, m.witness); err != nil {
		return err
	}
	return SyncDir(m.disk, m.dir)
}

// checkManifest holds a manifest against its witness, if one is among the names in the folder.
func checkManifest(disk vfs.FS, dir, manifest string, names []string) error {
	data, err := Read(disk, disk.PathJoin(dir, manifest))
	if err != nil {
		return err
	}
	for _, name := range names {
		var size uint
		var checksum uint32
		if _, err := fmt.Sscanf(name, witnessPrefix(manifest)+witnessFormat, &size, &checksum); err != nil {
			continue
		}
		if uint(len(data)) < size || crc32.ChecksumIEEE(data[:size]) != checksum {
			return fmt.Errorf("%s does not begin with the %d bytes that were synced", manifest, size)
		}
	}
	return nil
}

func (d pebbleDisk) removeWitnesses(manifest string) error {
	names, err := d.List(d.dir)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, witnessPrefix(manifest)) {
			err = d.FS.Remove(d.PathJoin(d.dir, name))
		}
	}
	return err
}
