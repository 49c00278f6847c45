package ledger

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestPruningKeepsEverySlotAndEveryReceipt(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, deadline := c.member("wallet"), c.now.Add(time.Hour)
	wallet.ok(ours.charter(deadline))
	// Each pattern is the escrows under one seal: a sender's own (s), or a later hop (h).
	var prepares []*protocol.Prepare
	settle := func() {
		for _, execute := range []bool{true, false} {
			for _, pattern := range []string{"s", "h", "hs", "sh", "hhs", "hhh", "shs"} {
				var payments []protocol.Terms
				for _, kind := range pattern {
					p := escrow(protocol.Atomic, slot("1", len(prepares)), "carol", deadline)
					if kind == 'h' {
						p.Note = nil
					}
					wallet.ok(p)
					prepares, payments = append(prepares, p), append(payments, p.Terms)
				}
				wallet.ok(ours.decide(execute, payments...))
			}
		}
	}
	settle()
	old := c.export(c.leader())
	c.pass(2 * time.Minute)
	settle()
	whole := c.export(c.leader())

	check := func(h *host) {
		t.Helper()
		h.replica.store.Retention = 100 * time.Second
		for i := range 200 { // Enough for a checkpoint, and for the log to be trimmed.
			wallet.ok(&protocol.Transfer{Slot: slot("2", [2]int{int(c.now), i}), Payee: "3", Amount: 1, Note: make([]byte, 1000)})
		}
		for i, got := range c.export(h)[:len(whole)] {
			want := whole[i]
			if i < len(old) {
				if want.Route = (protocol.Route{}); want.State != protocol.Executed || len(want.Note) == 0 {
					want.Certificate = nil
				}
				if want.Certificate == nil && got.Certificate != nil && slices.ContainsFunc(old[i:], func(e protocol.Escrow) bool {
					return e.State == protocol.Executed && len(e.Note) > 0 && e.Certificate.Seal.Digest() == got.Certificate.Seal.Digest()
				}) {
					got.Certificate = nil // It holds the seal for a receipt after it.
				}
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%s has record %d as\n%+v, and not\n%+v", h.name, i, got, want)
			}
		}
	}
	for _, h := range c.replicas {
		check(h)
	}
	// A replica that copies pruned history prunes it again.
	h := c.follower()
	c.kill(h)
	h.disk = memdisk.New()
	c.up()
	check(h)

	cursor := c.leader().replica.book.Cursor()
	for _, p := range prepares {
		wallet.ok(p)
	}
	if c.leader().replica.book.Cursor() != cursor {
		t.Fatal("a slot was filled twice")
	}
}
