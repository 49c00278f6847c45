package connector

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReloadThatChangesNothingSendsNoListing(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	first := d.shown.Issued
	if err := d.configure(settings(1)); err != nil {
		t.Fatal(err)
	}
	if d.shown.Issued != first {
		t.Error("wallets are sent the same prices again")
	}
}
