package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/relay/lab/testkit/slow"
)

// A store is opened with pebble.FormatNewest. So the first start of a release that has a later Pebble
// moves it to a later format, which Pebble records in the name of a marker file. This test renames that file,
// and goes back to the present release. In the control, the name that it raises is that of the folder's own mark.
// Either way the replicas must refuse to start, and have everything when the upgrade is made again.
func TestAStoreOfALaterFormatIsNotTakenForCorrupt(t *testing.T) {
	slow.Test(t)
	for _, mark := range []struct{ name, pattern, later string }{
		{"folder", "format-?", "-99"},
		{"store", "replica/state/marker.format-version.*", fmt.Sprintf(".%03d", uint64(pebble.FormatNewest)+10)},
	} {
		t.Run("later="+mark.name, func(test *testing.T) {
			b := newBank(test)
			b.check(b.net.Up(b.Context()))
			b.run("relay issue A:1 500 --key deposit", "Issued")
			b.net.Stop("A/wallet")
			b.down(bankReplicas...)

			renamed := map[string]string{}
			for _, name := range bankReplicas {
				found, _ := filepath.Glob(filepath.Join(b.data(name), mark.pattern))
				if len(found) != 1 {
					b.Fatalf("%s has the marks %q", name, found)
				}
				renamed[found[0]] = found[0][:strings.LastIndex(found[0], mark.later[:1])] + mark.later
				b.check(os.Rename(found[0], renamed[found[0]]))
			}
			b.up(bankReplicas...)
			b.up("A/wallet")
			has, answered := b.balance("A:1", 5*time.Second)
			aside, _ := filepath.Glob(filepath.Join(b.net.Dir, "nodes", "*", "data", "*.corrupt*"))
			if answered && has != 500 || len(aside) > 0 {
				b.Fatalf("%d of 3 replicas set their data aside. The ledger confirmed 500 in A:1, and answers %d (answered: %v)", len(aside), has, answered)
			}

			b.down(bankReplicas...)
			for was, is := range renamed {
				b.check(os.Rename(is, was))
			}
			b.up(bankReplicas...)
			if has, _ := b.balance("A:1", patience); has != 500 {
				b.Errorf("A:1 had 500, and has %d", has)
			}
		})
	}
}
