package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/storage/files"
)

// markerFiles are what format 3 kept beside a replica's log, in place of a superblock. Its first release had none of them.
var markerFiles = []string{"founders", "incarnations", "unfilled", "genesis", membersFile}

// membersFile is convertGenesis's own.
const membersFile = "members"

// foldMarkers gives a replica's log, and each that it has set aside, a superblock. The start that follows binds it to its machine.
func foldMarkers(c *config.Node, disk vfs.FS, folder string) error {
	return eachLog(disk, folder, func(dir string, _ bool) error {
		return foldMarkersIn(disk, dir, roster.Listed(c.Network, c.Self().Ledger).All)
	})
}

func foldMarkersIn(disk vfs.FS, dir string, replicas []string) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	if hasLog(names) && !slices.Contains(names, superblock.Name) {
		var members roster.Listing
		if data, err := files.Read(disk, disk.PathJoin(dir, membersFile)); err == nil {
			replicas = strings.Split(string(data), "\n")
			members.Voters = replicas
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		b, sound, err := readMarkers(disk, dir, replicas)
		if err == nil && !sound && len(replicas) > 1 {
			err = files.Touch(disk, disk.PathJoin(dir, "corrupt")) // The release that wrote them would have set the disk aside too.
		}
		if err != nil {
			return err
		}
		b.Past.Unfilled, b.Roster.Roster = slices.Contains(names, "unfilled"), members.First()
		if err := superblock.Write(disk, dir, &b); err != nil {
			return err
		}
	}
	for _, name := range markerFiles {
		if slices.Contains(names, name) {
			if err := disk.Remove(disk.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// readMarkers leaves out the note of the settings, which every start takes from the store.
func readMarkers(disk vfs.FS, dir string, replicas []string) (b superblock.Block, sound bool, err error) {
	sound = true
	// Each file is a checksum, and then some numbers.
	read := func(name string, sumSize int, sum func([]byte) []byte) (numbers []uint64) {
		data, failure := files.Read(disk, disk.PathJoin(dir, name))
		if failure != nil {
			if !errors.Is(failure, fs.ErrNotExist) {
				err = failure
			}
			return nil
		}
		body := data[min(len(data), sumSize):]
		sound = sound && bytes.HasPrefix(data, sum(body)) && len(body)%8 == 0
		for ; len(body) >= 8; body = body[8:] {
			numbers = append(numbers, binary.BigEndian.Uint64(body))
		}
		return numbers
	}
	// One founder that is still readable shows a set-aside log's history.
	b.Past.Founders = read("founders", sha256.Size, func(body []byte) []byte {
		sum := sha256.Sum256(body)
		return sum[:]
	})
	slots := read("incarnations", crc32.Size, func(body []byte) []byte {
		return binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	})
	if sound && len(slots) > 0 {
		slots = append(slots, make([]uint64, len(replicas)+1)...)
		for i, name := range replicas {
			b.Incarnations = roster.WithNumber(b.Incarnations, roster.ID(name), slots[i])
		}
		b.Confirmed = slots[len(replicas)]
	}
	return b, sound, err
}
