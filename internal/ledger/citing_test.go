package ledger

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// batchOf prepares some payments in two entries, and returns them with their verdicts, which are in another order.
func (c *cluster) batchOf(n int) (held []*protocol.Prepare, m *protocol.Verdicts) {
	wallet := c.member("wallet")
	var verdicts []protocol.Verdict
	for _, part := range []int{n - n/4, n / 4} {
		left := part
		for range part {
			p := escrow(protocol.Atomic, slot("1", c.random.Uint64()), "carol", c.now.Add(time.Minute))
			p.Amount, p.Route.Stub = 1, bytes.Repeat([]byte{byte(len(held))}, 400)
			held, verdicts = append(held, p), append(verdicts, protocol.Verdict{Payment: p.Terms.ID(), Execute: true})
			wallet.do(p, func(r *protocol.Reply) {
				if left--; r.Refusal != protocol.OK {
					c.t.Errorf("an escrow is refused as %s", r.Refusal)
				}
			})
		}
		c.await("some escrows", time.Minute, func() bool { return left == 0 })
	}
	c.random.Shuffle(n, func(i, j int) { verdicts[i], verdicts[j] = verdicts[j], verdicts[i] })
	return held, ours.seal(acceptTogether(verdicts))
}

// citedAfter counts the escrows that the entries after an index cite.
func citedAfter(r *Replica, index uint64) (n int) {
	for _, logged := range r.log.After(max(index, r.log.Base().Index), math.MaxInt) {
		var e book.Entry
		var read flat.Reader
		if wire.Decode(logged.Data, &e) != nil {
			continue
		}
		read.Begin(e.Contents)
		for c := read.Next(); c != nil; c = read.Next() {
			if c.Batch.Cites() {
				n += len(slices.DeleteFunc(c.Batch.Cursors, func(cursor uint64) bool { return cursor == 0 }))
			}
		}
	}
	return n
}

// No notary answers here, so a verdict that the leader dropped would leave its escrow held.
func TestABatchThatCitesItsEscrowsSettlesThemAndKeepsTheirProofs(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, whole := busyCluster(t, 0)
	c.options.ChunkBytes = 128 << 10 // So that an entry has many escrows.
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	c.up().pass(2 * time.Second)
	wallet, records, cited := c.member("wallet"), 0, 0
	for round := range 60 {
		held, m := c.batchOf(1 + c.random.IntN(flat.MaxBatch+10))
		ids, first, r := len(held), held[0], c.leader().replica
		switch round % 6 {
		case 1, 4: // Another command settles one of them, just ahead of the batch.
			i := slices.IndexFunc(m.Leaves, func(l protocol.Leaf) bool { return l.Payment == first.Terms.ID() })
			wallet.do(&protocol.Verdicts{Seal: m.Seal, Leaves: []protocol.Leaf{m.Leaves[i]}}, func(*protocol.Reply) {})
		case 3, 5: // One of them gains a twin, while the batch is on its way.
			twin := *first
			twin.Slot = slot("2", round)
			wallet.do(&twin, func(*protocol.Reply) {})
			c.await("the twin's entry", time.Second, func() bool { return len(r.leader.proposals) > 0 })
			held = append(held, &twin)
		}
		before := r.log.End().Index
		wallet.after(time.Microsecond, func() { wallet.tell(c.leader(), m) })
		c.await(fmt.Sprintf("the batch of %d in round %d", ids, round), time.Second, func() bool {
			return !slices.ContainsFunc(held, func(p *protocol.Prepare) bool {
				e := r.book.Escrow(p.On("L"), false)
				return e == nil || e.State != protocol.Executed
			})
		})
		records, cited = records+len(held), cited+citedAfter(r, before)
	}
	if cited < records/5 || len(c.replicas[0].keptLogs()) < 3 {
		t.Fatalf("%d of %d escrows were cited, and %d files are kept", cited, records, len(c.replicas[0].keptLogs()))
	}
	c.wantSameRecords(records)
	c.pass(untilCheckpoint)
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	c.up().restart(c.replicas[1], memdisk.New())
	c.wantSameRecords(records)
	all := whole.records()
	c.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, e := range all[:500] {
		if !e.Certificate.Proves(e.Verdict(), &ours.Committee) || !e.Terms.Accepted(e.Acceptance) {
			t.Fatalf("the proofs of %+v are false", e)
		}
		for _, h := range c.replicas[:2] {
			if got := h.replica.book.Escrow(e.ID, true); got == nil || !reflect.DeepEqual(*got, e) {
				t.Fatalf("%s finds\n%+v, and not\n%+v", h.name, got, e)
			}
		}
	}
}
