package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol/wire"
)

// A notary sets a corrupt store aside, and stops at one that is too new.
func TestAStoreTellsDamageFromALaterFormat(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		file      string
		change    func(disk vfs.FS, path string) error
		want, not error
	}{
		{"marker.manifest.", vfs.FS.Remove, ErrCorrupt, wire.ErrTooNew},
		{"MANIFEST-", func(disk vfs.FS, path string) error {
			data, err := files.Read(disk, path)
			return errors.Join(err, files.Replace(disk, path, data[:len(data)-1]))
		}, ErrCorrupt, wire.ErrTooNew},
		{"marker.format-version.", func(disk vfs.FS, path string) error { return disk.Rename(path, path+"0") }, wire.ErrTooNew, ErrCorrupt},
	} {
		disk := vfs.NewMem()
		s, err := Open(disk, "store", func(error) {})
		check(err)
		s.Write(Change{Key: []byte("page"), Value: []byte("endorsed")})
		check(s.db.Flush())
		s.Close()
		names, err := disk.List("store")
		check(err)
		for _, name := range names {
			if strings.HasPrefix(name, test.file) {
				check(test.change(disk, "store/"+name))
			}
		}
		if _, err := Open(disk, "store", func(error) {}); !errors.Is(err, test.want) || errors.Is(err, test.not) {
			t.Errorf("after a change to %s, opening it gives %v", test.file, err)
		}
	}
}
