package local

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spell that has ended may still be saving when the next begins, and the configuration may have been read again between them.
func TestTwoSpellsEitherSideOfAReloadBothRemember(t *testing.T) {
	o := newOffice(t)
	var spells sync.WaitGroup
	before, after := o.run("C000"), o.run("C000")
	for _, remember := range []func(vfs.FS) error{before.Remember, after.Remember} {
		spells.Go(func() {
			for range 30 {
				if err := remember(vfs.Default); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	spells.Wait()
}
