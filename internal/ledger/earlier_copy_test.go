package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// copyWithoutHistory gives a stopped replica the store that an earlier release could lend it.
func (c *cluster) copyWithoutHistory(h *host, spoil func(*store.Chunk)) {
	const dir = "/data/replica/state"
	must(c.t, h.disk.Rename(dir, "/whole"))
	whole, err := store.Open(h.disk, "/whole")
	must(c.t, err)
	copied, err := store.Open(h.disk, dir)
	must(c.t, err)
	chunk := whole.Snapshot(copied.Reach()).Next(1 << 30)
	chunk.Live = slices.DeleteFunc(chunk.Live, func(p store.Pair) bool { return string(p.Key) == "r" }) // The basis.
	spoil(&chunk)
	receive, err := copied.Receive(&chunk)
	must(c.t, err)
	must(c.t, errors.Join(receive(), copied.Install(chunk.Mark)(), copied.Close(), whole.Close()))
}

func TestABadCopyFromBeforeAnUpgradeIsFoundThoughItsFirstRecordsHaveLeft(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, lost := range []int{0, 1, 2} {
		c := forgetful(t, 3, 0).up()
		first := c.member("wallet").ok(transfer(1)).(*protocol.Escrow)
		c.forget()
		c.member("wallet").ok(transfer(2))
		c.forget()
		h := c.follower()
		c.kill(h)
		c.copyWithoutHistory(h, func(chunk *store.Chunk) { chunk.Keys, chunk.LastKey = chunk.Keys[lost:], 0 })
		c.start(h)
		if c.pass(5 * time.Second); errors.Is(h.err, store.ErrCorrupt) != (lost > 0) {
			t.Fatalf("without %d keys, it stops with %v", lost, h.err)
		}
		for _, other := range c.replicas {
			if other != h && other.err != nil {
				t.Fatal("a sound replica stops:", other.err)
			}
		}
		if c.up(); h.replica.store.Used(first.ID) == 0 {
			t.Error("it serves without the first key")
		}
	}
}

func TestABadCopyFromBeforeAnUpgradeIsFoundThoughItHasLaterRecords(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{0, 1} {
		c := newCluster(t, 1, 0).up()
		for i, lasts := range []time.Duration{time.Hour, 5 * time.Second} { // These take the first cursors, and leave no record there.
			c.member("wallet").ok(escrow(protocol.Universal, slot("3", uint64(i)), "carol", c.now.Add(lasts)))
		}
		for range 2 {
			c.pay(3)
			c.pass(untilCheckpoint)
		}
		h := c.leader()
		c.kill(h)
		c.copyWithoutHistory(h, func(chunk *store.Chunk) {
			chunk.History = chunk.History[lost:]
			chunk.History[0].After = 0
		})
		r, err := c.open(h, c.options)
		if errors.Is(err, store.ErrCorrupt) != (lost > 0) {
			t.Errorf("without %d blocks, it opens with %v", lost, err)
		}
		if err == nil {
			c.run(h, r)
		}
	}
}

// upgradeBadCopies has every replica lose the digest of a first transfer, which it returns, and then switch formats.
func (c *cluster) upgradeBadCopies(meanwhile func(*host)) *protocol.Escrow {
	first := c.member("wallet").ok(transfer(1)).(*protocol.Escrow)
	c.forget()
	c.member("wallet").ok(transfer(2))
	c.forget()
	for _, h := range c.replicas {
		c.kill(h)
		c.copyWithoutHistory(h, func(chunk *store.Chunk) { chunk.Keys, chunk.LastKey = chunk.Keys[1:], 0 })
		meanwhile(h)
		c.directory.Member(h.name).Firm.Serial++ // The book switches at the next record of the roster.
	}
	c.up().pass(2 * time.Second)
	return first
}

func (c *cluster) wantPaidOnce(first *protocol.Escrow) {
	c.t.Helper()
	if reply := c.up().member("wallet").ask(transfer(1)); reply.Refusal == protocol.OK && reply.Body.(*protocol.Escrow).Cursor != first.Cursor {
		c.t.Error("it pays again")
	}
}

func TestAnOldKeyDoesNotPayAgainThoughOnlyABadCopyIsLeft(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := forgetful(t, replicas, 0).up()
		first := c.upgradeBadCopies(func(*host) {})
		if again := c.member("wallet").ok(transfer(1)).(*protocol.Escrow); again.Cursor != first.Cursor {
			t.Fatal("it pays again")
		}
		c.member("wallet").ok(transfer(3))
		c.forget()
		for _, h := range c.replicas {
			c.kill(h)
			must(t, h.disk.RemoveAll("/data/archive"))
		}
		c.wantPaidOnce(first)
		for _, h := range c.replicas {
			if _, owed := h.replica.book.Unproven(); owed || h.replica.book.Used(first.ID) == 0 {
				t.Errorf("%s lacks the key, or still searches: %v", h.name, owed)
			}
		}
	}
}

func TestLostKeysAreRecoveredOnceTheFirstVolumesAreBack(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	first := c.upgradeBadCopies(func(h *host) { must(t, h.disk.Rename("/data/archive", "/tape")) })
	if reply := c.member("wallet").ask(&book.Recovered{Done: true}); reply.Refusal == protocol.OK {
		t.Error("a member may end the search")
	}
	h := c.leader()
	must(t, errors.Join(h.disk.RemoveAll("/data/archive"), h.disk.Rename("/tape", "/data/archive")))
	c.pass(15 * time.Second)
	c.wantPaidOnce(first)
}

func TestAnOldKeyDoesNotPayAgainBeforeTheLedgerSwitchesFormats(t *testing.T) {
	t.Parallel()
	for lost, want := range []protocol.Refusal{protocol.OK, protocol.Unavailable} {
		c := forgetful(t, 3, 0).up()
		first := c.member("wallet").ok(transfer(1)).(*protocol.Escrow)
		c.forget()
		c.member("wallet").ok(transfer(2))
		c.forget()
		for _, h := range c.replicas {
			c.kill(h)
			c.copyWithoutHistory(h, func(chunk *store.Chunk) { chunk.Keys, chunk.LastKey = chunk.Keys[lost:], 0 })
		}
		c.wantPaidOnce(first)
		if unproven, owed := c.leader().replica.book.Unproven(); !unproven || owed {
			t.Fatal("it has switched")
		}
		if got := c.member("wallet").ask(transfer(3)).Refusal; got != want {
			t.Errorf("without %d keys, a new one gets %v", lost, got)
		}
		c.fill() // Its key has a time.
	}
}

func TestALedgerWhoseOwnVolumesLackTheirBeginningRefusesUndatedKeys(t *testing.T) {
	t.Parallel()
	for lost, want := range []protocol.Refusal{protocol.OK, protocol.TooOld} {
		c := forgetful(t, 3, 0).up()
		// These take the first cursors. By the upgrade one is in the archive, one at hand and one still held.
		var early []*protocol.Prepare
		for i := range 3 {
			early = append(early, escrow(protocol.Universal, slot("3", i), "carol", c.now.Add(4*time.Hour)))
			c.member("wallet").ok(early[i])
		}
		if lost > 0 { // This program would not open a store that lacks its first records. So it is made to skip their cursors.
			l := c.leader().replica.leader
			e := l.newEntry(0)
			e.Floor = l.book.Cursor() + 1
			l.group.Propose(l.writer.Finish(*e))
			c.pass(time.Second)
		}
		kept := c.member("wallet").ok(transfer(2)).(*protocol.Escrow)
		c.member("carol").ok(claim(early[0]))
		c.forget()
		c.member("carol").ok(claim(early[1]))
		for _, h := range c.replicas {
			c.kill(h)
			c.copyWithoutHistory(h, func(*store.Chunk) {})
		}
		for _, stage := range []string{"before the switch", "after it", "with the archive gone"} {
			c.up().pass(time.Second)
			wallet := c.member("wallet")
			if got := wallet.ask(transfer(stage)).Refusal; got != want {
				t.Errorf("without %d records, %s, a transfer gets %v", lost, stage, got)
			}
			if got := wallet.ask(escrow(protocol.Universal, slot("3", stage), "carol", c.now.Add(time.Hour))).Refusal; got != want {
				t.Errorf("without %d records, %s, an escrow gets %v", lost, stage, got)
			}
			if stage != "with the archive gone" && wallet.ok(transfer(2)).(*protocol.Escrow).Cursor != kept.Cursor {
				t.Error("a key that it has pays again")
			}
			c.fill() // Its key has a time.
			for _, h := range c.replicas {
				c.kill(h)
				if c.directory.Member(h.name).Firm.Serial++; stage == "after it" {
					must(t, h.disk.RemoveAll("/data/archive"))
				}
			}
		}
		if unproven, _ := c.up().leader().replica.book.Unproven(); unproven {
			t.Errorf("without %d records, it still searches", lost)
		}
	}
}

func TestAnOldKeyDoesNotPayAgainWhileItsVolumeIsAway(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	c.wantPaidOnce(c.upgradeBadCopies(func(h *host) { must(t, h.disk.Rename("/data/archive/"+h.volumes()[0].Name, "/tape")) }))
}

func TestAnOldKeyDoesNotPayAgainThoughNoDiskHasIt(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	c.wantPaidOnce(c.upgradeBadCopies(func(h *host) { must(t, h.disk.RemoveAll("/data/archive")) }))
}

func TestOnlyNewAccountsUseUndatedKeysWhileTheFirstVolumesAreGone(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		c := forgetful(t, replicas, 0).up()
		first := c.upgradeBadCopies(func(h *host) { must(t, h.disk.RemoveAll("/data/archive")) })
		wallet, waiver := c.member("wallet"), &protocol.Waive{Connector: book.OldKeys}
		wallet.want(protocol.NotAuthorized, waiver)
		wallet.want(protocol.Unavailable, transfer(3))
		wallet.want(protocol.Unavailable, &protocol.Find{Payer: first.Payer, Key: first.Key, Sure: true})
		c.fill() // Its key has a time.
		if why := c.leader().replica.Status().OldKeys; !strings.Contains(why, "newly opened accounts") {
			t.Errorf("its status says %q", why)
		}
		c.member("operator").want(protocol.NotAuthorized, waiver)
		wallet.ok(&protocol.Administer{Slot: protocol.SlotOf("young", uuidAt(c.now)), Account: "young"})
		wallet.ok(&protocol.Transfer{Slot: protocol.SlotOf("1", uuidAt(c.now)), Payee: "young", Amount: 5})
		for key := range 2 {
			wallet.want(protocol.Unavailable, transfer(1))
			wage := slot("young", key)
			wallet.want(protocol.NotFound, &protocol.Find{Payer: wage.Payer, Key: wage.Key, Sure: true})
			wallet.ok(&protocol.Transfer{Slot: wage, Payee: "2", Amount: 1})
			c.pass(untilCheckpoint)
			for _, h := range c.replicas {
				c.kill(h)
			}
			c.up()
		}
		wallet.want(protocol.TooOld, transfer(2)) // A key that it has still does not pay again.
	}
}

func TestASoundLedgerOfAnEarlierReleaseTakesUndatedKeysAtOnce(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	c.member("wallet").ok(transfer(1))
	c.payOverTime(30)
	c.forget()
	for _, h := range c.replicas {
		c.kill(h)
		c.copyWithoutHistory(h, func(*store.Chunk) {})
		c.directory.Member(h.name).Firm.Serial++
	}
	c.up().pass(300 * ms)
	c.member("wallet").ok(transfer(2))
}
