// Package memdisk is a disk in memory whose power can be cut at any moment.
package memdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Disk is Pebble's own, made safe to clone while in use. Three of that one's
// methods take its read lock twice, and deadlock with a clone that comes in between.
type Disk struct {
	*vfs.MemFS
	twice sync.Mutex // Keeps clones apart from those three.
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// Powered returns an empty disk whose power is never cut. Its syncs copy nothing.
func Powered() *Disk { return &Disk{MemFS: vfs.NewMem()} }

// CrashClone returns the disk as a power cut might leave it.
func (d *Disk) CrashClone(loss vfs.CrashCloneCfg) *Disk {
	d.twice.Lock()
	defer d.twice.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(loss)}
}

func (d *Disk) Lock(name string) (io.Closer, error) {
	d.twice.Lock()
	defer d.twice.Unlock()
	return d.MemFS.Lock(name)
}

func (d *Disk) Link(from, to string) error {
	d.twice.Lock()
	defer d.twice.Unlock()
	return d.MemFS.Link(from, to)
}

func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.twice.Lock()
	defer d.twice.Unlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}
