package sim

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
)

// dataFolder returns the disk on which a wallet, a connector or a standby starts. No promise may rest on their files,
// so it is an empty one, unless this is a run in which they keep them. Nothing is saved on the way down, as after a kill.
func (p *process) dataFolder() vfs.FS {
	if p.disk == nil || !p.keepsFiles {
		p.disk = newFolder()
	}
	return p.makeData(p.disk.(*ledgerDisk))
}

// newFolder is an empty disk for plain files, which meet the same fates as a replica's.
func newFolder() *ledgerDisk { return &ledgerDisk{memdisk.New(), memdisk.New()} }

// makeData makes the data folder if it is missing, as the program does when it starts.
func (p *process) makeData(folder *ledgerDisk) vfs.FS {
	disk := folder.Disk
	err := errors.Join(disk.MkdirAll(p.config.Data, 0o700), files.SyncDir(disk, "/"))
	if p.lives == 1 && p.Role == config.Connector { // As "relay init" leaves it.
		err = errors.Join(err, files.Touch(disk, disk.PathJoin(p.config.Data, config.FirstRunFile)))
	}
	if err != nil {
		panic(err)
	}
	return disk
}
