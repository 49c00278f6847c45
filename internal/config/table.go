package config

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/relay/internal/directory"
	"example.com/relay/internal/storage/files"
)

// TableFile, in the data folder of a node of a large network, spares a start the reading of the directory's file and of the MemoryFile.
// It has the hash of each, and then a directory.Table of what the two come to. It is passed over if either has changed.
const TableFile = "directory-table"

func (n *Node) table() string { return filepath.Join(n.Resolve(n.Data), TableFile) }

// hashOf returns nil if the file cannot be read.
func hashOf(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return nil
	}
	return hash.Sum(nil)
}

// recallTable returns nil unless the table is whole and current.
func (n *Node) recallTable() *directory.Register {
	file, err := os.Open(n.table())
	if err != nil {
		return nil
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	data, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	unmap := func() { _ = unix.Munmap(data) }
	filed := hashOf(n.Resolve(n.Directory))
	hashes := slices.Concat(filed, hashOf(n.memory()))
	if len(hashes) != 2*sha256.Size || !bytes.HasPrefix(data, hashes) {
		unmap()
		return nil
	}
	table, err := directory.OpenTable(data[len(hashes):], unmap)
	if err != nil {
		return nil
	}
	r, _ := table.Register(n.Identities) // If a pin contradicts it, the files will say which.
	n.filed = filed
	return r
}

// writeTable follows the writing of a MemoryFile. It is only a saving, so it may fail or be torn.
func (n *Node) writeTable(disk vfs.FS, memory []byte) {
	if n.filed != nil && n.Network.Signed.Large() {
		remembered := sha256.Sum256(memory)
		_ = files.ReplaceUnsynced(disk, n.table(), slices.Concat(n.filed, remembered[:], n.Network.Signed.Pack()))
	}
}
