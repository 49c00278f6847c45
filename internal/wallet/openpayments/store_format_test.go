package openpayments

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/protocol/wire"
)

func TestAStoreOfALaterFormatIsNotSetAside(t *testing.T) {
	disk := vfs.NewMem()
	s, err := openStore(disk, "store")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(s.close(), files.Touch(disk, "store/marker.format-version.000099.099")); err != nil {
		t.Fatal(err)
	}
	if _, err := openStore(disk, "store"); !errors.Is(err, wire.ErrTooNew) {
		t.Errorf("opening it gives %v", err)
	}
}
