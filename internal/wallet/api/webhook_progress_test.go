package api_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/lab/slow"
)

// post has A's wallet refuse some payments, and returns their webhooks' IDs.
func (e *endpoint) post(name string, count int) (ids []string) {
	for i := range count {
		pay(e.Network, name+strconv.Itoa(i), "A:1", "A:nobody", 10)
	}
	for i := range count {
		ids = append(ids, e.await("outgoing.refused "+name+strconv.Itoa(i), 1)[0])
	}
	return ids
}

func progressPath(w *pocket.Node) string {
	return w.Disk.PathJoin(w.Config.Resolve(w.Config.Data), "webhooks.json")
}

// savedCursor waits until A's wallet has saved some progress, and that it owes nothing.
func (e *endpoint) savedCursor() uint64 {
	var saved struct {
		Cursor uint64
		Owed   []uint64
	}
	w := e.Nodes["A/wallet"]
	e.Eventually("the saved progress", func() bool {
		saved.Owed = nil
		data, _ := files.Read(w.Disk, progressPath(w))
		return json.Unmarshal(data, &saved) == nil && saved.Cursor > 0 && len(saved.Owed) == 0
	})
	return saved.Cursor
}

// restoreAfterPosting loses three payments with A's ledger, and returns their webhooks' IDs. The wallet is left without its webhook.
func restoreAfterPosting(t *testing.T) (e *endpoint, lost []string) {
	n := pocket.New(t, local.Options{})
	e = newEndpoint(n)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	backup := n.Backup("A/0")
	lost = e.post("lost", 3)
	e.savedCursor()
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Config.Webhook = nil
		n.Stop("A/0")
		n.Nodes["A/0"].Disk = backup
		n.Start("A/0")
	})
	return e, lost
}

func TestOutcomesArePostedAfterTheLedgerIsRestored(t *testing.T) {
	slow.Test(t)
	for name, early := range map[string]int{"the ledger is behind the saved cursor": 0, "it has passed it again": 5} {
		t.Run(name, func(t *testing.T) {
			e, _ := restoreAfterPosting(t)
			for i := range early {
				pay(e.Network, "early"+strconv.Itoa(i), "A:1", "A:nobody", 10)
			}
			e.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
			e.post("after", 1)
			for i := range early {
				e.await("outgoing.refused early"+strconv.Itoa(i), 1)
			}
		})
	}
}

func TestAnOutcomeAfterARestoreHasAnIDOfItsOwn(t *testing.T) {
	e, lost := restoreAfterPosting(t)
	e.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	for _, id := range e.post("after", 3) {
		for _, old := range lost {
			if id == old {
				t.Errorf("%s was the ID of a lost payment, so the endpoint takes this one for a repeat", id)
			}
		}
	}
}

func TestAnOutcomeAfterARestoreHasAnIDOfItsOwnThoughTheWalletLostItsDiskToo(t *testing.T) {
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	kept := e.post("kept", 1)
	backup := n.Backup("A/0")
	lost := e.post("lost", 3)
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Config.Webhook, w.Disk = nil, memdisk.New()
		n.Stop("A/0")
		n.Nodes["A/0"].Disk = backup
		n.Start("A/0")
	})
	pay(n, "early", "A:1", "A:nobody", 10)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	for _, id := range append(e.post("after", 2), e.await("outgoing.refused early", 1)...) {
		if slices.Contains(lost, id) {
			t.Errorf("%s was the ID of a lost payment", id)
		}
	}
	if ids := e.await("outgoing.refused kept0", 2); ids[1] != kept[0] {
		t.Errorf("one outcome came as %q", ids)
	}
}

func TestOutcomesKeepTheirIDsAcrossAnUpgradeAndALostDisk(t *testing.T) {
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	pay(n, "old", "A:1", "A:nobody", 10) // An earlier release may have posted it.
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	if id := e.await("outgoing.refused old", 1)[0]; !regexp.MustCompile(`^A-\d+-outgoing$`).MatchString(id) {
		t.Errorf("%s is not the ID that an earlier release gave it", id)
	}
	e.post("new", 1)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Disk = memdisk.New() })
	for _, memo := range []string{"old", "new0"} {
		if ids := e.await("outgoing.refused "+memo, 2); ids[0] != ids[1] {
			t.Errorf("one outcome came as %q", ids)
		}
	}
}

func TestAnUpgradeRepeatsNoWebhook(t *testing.T) {
	n := pocket.New(t, local.Options{})
	e := newEndpoint(n)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	e.post("before", 1)
	file := fmt.Appendf(nil, `{"format":1,"cursor":%d}`, e.savedCursor())
	n.Restart("A/wallet", func(w *pocket.Node) { n.Check(files.Replace(w.Disk, progressPath(w), file)) })
	e.post("after", 1)
	if ids := e.await("outgoing.refused before0", 1); len(ids) != 1 {
		t.Errorf("the upgrade went back to the beginning: %q", ids)
	}
}
