package raftlog

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestAKeptFileGivesBackWhatItHasNotUsed(t *testing.T) {
	for _, restart := range []bool{false, true} {
		dir, data := t.TempDir(), bytes.Repeat([]byte{7}, 100_000)
		l, err := Open(vfs.Default, dir, Position{})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = l.Close() }()
		sync := func() {
			if err := l.Sync()(); err != nil {
				t.Fatal(err)
			}
			l.Done()
		}
		l.Keep(Position{})
		l.Append(Raft(0, []Entry{{1, data}}))
		sync()
		kept := filepath.Join(dir, "kept")
		if err := unix.Link(filepath.Join(dir, fileName(l.generation)), kept); err != nil {
			t.Fatal(err)
		}
		stat := func() (size, taken int64) {
			var s unix.Stat_t
			if err := unix.Stat(kept, &s); err != nil {
				t.Fatal(err)
			}
			return s.Size, s.Blocks * 512
		}
		size, taken := stat()
		if taken < keptBytes {
			t.Skip("this disk is small, or has no direct writes, so nothing was set aside")
		}
		if restart {
			_ = l.Close()
			if l, err = Open(vfs.Default, dir, Position{}); err != nil {
				t.Fatal(err)
			}
		} else {
			l.Checkpointed(Position{})
			sync()
		}
		if now, taken := stat(); now != size || taken > 2*size || !bytes.Equal(l.Entry(1).Data, data) {
			t.Errorf("after a restart (%v) a file of %d bytes has %d, and takes %d", restart, size, now, taken)
		}
	}
}
