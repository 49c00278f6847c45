package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// A lone replica "refuses to start on a corrupt store". Here its log is whole and its disk is not
// an old one. One file of the store is damaged. It may refuse to start, or start with every
// transfer that it confirmed. It may not start with fewer.
func TestALoneReplicaWithARottenStoreRefusesToStartOrHasEverything(t *testing.T) {
	bugs.Open(t, 14, bugs.Always)
	t.Parallel()
	const dir, transfers = "/data/replica/state", 300

	named := func(t *testing.T, fs vfs.FS, prefix string) string {
		names, err := fs.List(dir)
		must(t, err)
		last := ""
		for _, name := range names {
			if strings.HasPrefix(name, prefix) {
				last = max(last, name)
			}
		}
		if last == "" {
			t.Fatalf("the store has no %s", prefix)
		}
		return dir + "/" + last
	}
	flip := func(percent int64) func(*testing.T, vfs.FS) {
		return func(t *testing.T, fs vfs.FS) {
			file, err := fs.OpenReadWrite(named(t, fs, "MANIFEST-"), vfs.WriteCategoryUnspecified)
			must(t, err)
			info, err := file.Stat()
			must(t, err)
			b, at := make([]byte, 1), info.Size()*percent/100
			_, err = file.ReadAt(b, at)
			must(t, err)
			b[0] ^= 4
			_, err = file.WriteAt(b, at)
			must(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
	type harm struct {
		name string
		do   func(*testing.T, vfs.FS)
	}
	harms := []harm{
		{"control, nothing is damaged", func(*testing.T, vfs.FS) {}},
		{"the marker of the manifest is missing", func(t *testing.T, fs vfs.FS) { must(t, fs.Remove(named(t, fs, "marker.manifest."))) }},
	}
	for _, percent := range []int64{20, 45, 70, 95} {
		harms = append(harms, harm{fmt.Sprintf("one bit is flipped %d%% into the manifest", percent), flip(percent)})
	}

	for i, harm := range harms {
		t.Run(harm.name, func(t *testing.T) {
			c := newCluster(t, 1, 0).up()
			c.pay(transfers)
			h := c.replicas[0]
			c.kill(h)
			harm.do(t, h.disk)

			replica, err := c.open(h, c.options)
			if err != nil && i > 0 {
				t.Logf("it refuses to start, as promised: %v", err)
				return
			}
			must(t, err)
			must(t, replica.Close())
			c.up()
			if h.err != nil {
				return
			}
			// A new member's client is asked, since the wallet's would not follow a term that has gone back.
			balance := c.member("carol").ok(&protocol.GetBalance{Account: "carol"}).(*protocol.Balance)
			if got := balance.Available - opening; got != transfers {
				t.Errorf("it started without a word, and serves a book with %d of the %d transfers that it had confirmed", got, transfers)
			}
		})
	}
}
