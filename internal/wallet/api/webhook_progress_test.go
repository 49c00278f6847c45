package api_test

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// post has A's wallet refuse some payments, and returns their webhooks' IDs.
func (e *endpoint) post(name string, count int) (ids []string) {
	refuse(e.Network, name, count)
	for i := range count {
		ids = append(ids, e.await("outgoing.refused "+name+strconv.Itoa(i), 1)[0])
	}
	return ids
}

func TestWebhooksGoOnInANewEra(t *testing.T) {
	slow.Test(t)
	for _, wallet := range []string{"goes on running", "loses its disk"} {
		t.Run("the wallet "+wallet, func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			e := newEndpoint(n)
			n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
			e.setDown(true)
			refuse(n, "owed", 1)
			backup := n.Backup("A/0")
			e.setDown(false)
			owed, lost := e.await("outgoing.refused owed0", 1)[0], e.post("lost", 3)
			if beginEra(n, backup); wallet == "loses its disk" {
				n.Restart("A/wallet", func(w *pocket.Node) { n.Wipe("A/wallet"); w.Config.Webhook = nil })
				refuse(n, "early", 5)
				n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
				e.await("outgoing.refused early0", 1)
			}
			for _, id := range e.post("after", 3) {
				if slices.Contains(lost, id) {
					t.Errorf("%s was the ID of a lost payment, so the endpoint takes this one for a repeat", id)
				}
			}
			if ids := e.await("outgoing.refused owed0", 2); ids[1] != owed { // The ledger has lost the word of its delivery.
				t.Errorf("one outcome came as %q", ids)
			}
		})
	}
}

// upgrade starts A's wallet as if for the first time since a release that kept its webhooks' progress in a file.
func upgrade(n *pocket.Network, wallet string, hook *config.Webhook, progress string) {
	n.Restart(wallet, func(w *pocket.Node) {
		w.Config.Webhook = hook
		n.Check(files.Replace(w.Disk, w.Disk.PathJoin(w.Config.Resolve(w.Config.Data), "webhooks.json"), []byte(progress)))
	})
}

func TestAnUpgradeRepeatsNoWebhookAndLosesNone(t *testing.T) {
	slow.Test(t)
	summed := func(cursor, sumFor, owed uint64) string {
		sum := crc32.ChecksumIEEE(fmt.Append(nil, 2, sumFor, []uint64{owed}))
		return fmt.Sprintf(`{"format":2,"cursor":%d,"owed":[%d],"sum":%d}`, cursor, owed, sum)
	}
	for name, test := range map[string]struct {
		progress func(old0, old1 uint64) string
		repeats  int
	}{
		"the first format": {func(old0, old1 uint64) string { return fmt.Sprintf(`{"format":1,"cursor":%d,"owed":[%d]}`, old1, old0) }, 0},
		"the second":       {func(old0, old1 uint64) string { return summed(old1, old1, old0) }, 0},
		"one bad bit":      {func(old0, old1 uint64) string { return summed(old1+80, old1, old0) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			e := newEndpoint(n)
			refuse(n, "old", 3)
			_, old0 := streamed(n, 0, "old0")
			_, old1 := streamed(n, 0, "old1")
			upgrade(n, "A/wallet", e.hook, test.progress(old0, old1))
			if id := e.await("outgoing.refused old0", 1)[0]; id != fmt.Sprintf("A-%d-outgoing", old0) {
				t.Errorf("%s is not the ID that an earlier release gave it", id)
			}
			e.await("outgoing.refused old2", 1)
			e.post("new", 1)
			if ids := e.await("outgoing.refused old1", test.repeats); len(ids) != test.repeats {
				t.Errorf("one that had been delivered came as %q", ids)
			}
		})
	}
}

func TestOffersKeepTheirIDsAcrossAnUpgradeAndALostDisk(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	offer(n, "old")
	e := newEndpoint(n)
	e.setDown(true)
	posted := func() (ids []string) {
		n.Eventually("both offers", func() bool {
			e.Lock()
			defer e.Unlock()
			ids = slices.Sorted(maps.Keys(e.tried))
			return len(ids) == 2
		})
		return ids
	}
	upgrade(n, "B/wallet", e.hook, `{"format":1}`)
	offer(n, "new")
	ids := posted()
	if strings.HasSuffix(ids[0], "-incoming") == strings.HasSuffix(ids[1], "-incoming") {
		t.Errorf("just the offer from before the upgrade should have no time in its ID: %q", ids)
	}
	n.Restart("B/wallet", func(*pocket.Node) {
		n.Wipe("B/wallet")
		e.Lock()
		defer e.Unlock()
		clear(e.tried)
	})
	if again := posted(); !slices.Equal(again, ids) {
		t.Errorf("the IDs were %q, and with a new disk are %q", ids, again)
	}
}

func TestARunningWalletPostsATail(t *testing.T) {
	slow.Test(t)
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	e.setDown(true)
	since := node.Real().Now()
	refuse(n, "tail", 2)
	beginEraWithTail(n, since)
	e.setDown(false)
	e.await("outgoing.refused tail0", 1)
	e.await("outgoing.refused tail1", 1)
}
