package connector

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A fabulist is ledger X and its wallet. The connector has one pair with X, from A to X, so nothing that X says can make it pay on A or B.
type fabulist struct {
	*desk
	letters *protocol.Postbox
	made    uint64
}

func newFabulist(t *testing.T) *fabulist {
	d, key := newDesk(t, vfs.NewMem()), protocol.KeyFromSeed(protocol.KeyOf("X/wallet"))
	d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "X", CommitMS: 1e5})
	d.join("X/0", config.Replica, protocol.KeyFromSeed(protocol.KeyOf("X/0")))
	d.join("X/wallet", config.Wallet, key)
	next := settings(1)
	next.Pairs = append(next.Pairs, config.Pair{From: "A", To: "X", Rate: [2]uint64{1, 1}})
	if err := d.configure(next); err != nil {
		t.Fatal(err)
	}
	d.step("X/0", &protocol.Leading{Term: 1})
	d.show("X")
	return &fabulist{desk: d, letters: protocol.NewPostbox(key)}
}

// invent shows n pairs of escrows on X: one that the connector is said to have paid, and then the one that it is said to forward.
func (x *fabulist) invent(n int, padding func() [][]byte) {
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: x.clock.Add(time.Second)}
	leg := &protocol.Leg{Out: protocol.Hop{Ledger: "X", Payee: "1", Amount: 1, Expiry: terms.Deadline}}
	for n > 0 {
		var escrows []protocol.Escrow
		for ; n > 0 && len(escrows) < 100; n-- { // Each message is under 4 MB.
			x.made++
			in := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "0", Key: protocol.Digest("test", &x.made)}, Payee: "C", Amount: 1, Terms: terms}}
			in.ID = in.On("X")
			in.Route = protocol.Route{Origin: "X/wallet", Letters: append([][]byte{x.letters.Seal(x.config.Key.Public(), terms.ID(), in.ID, leg)}, padding()...)}
			slot := in.ID.Onward("C")
			escrows = append(escrows, protocol.Escrow{ID: slot.On("X"), Prepare: protocol.Prepare{Slot: slot, Payee: "1", Amount: 1, Terms: terms}}, in)
		}
		x.show("X", escrows...)
		x.requests = nil
	}
}

// disown shows n escrows with no letter at all. The connector voids each one's onward slot, and X answers that the slot is already filled.
func (x *fabulist) disown(n int) {
	for n > 0 {
		var escrows []protocol.Escrow
		for ; n > 0 && len(escrows) < 2000; n-- {
			x.made++
			in := protocol.Escrow{Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "0", Key: protocol.Digest("test", &x.made)}, Payee: "C", Amount: 1}}
			in.ID = in.On("X")
			escrows = append(escrows, in)
		}
		x.requests = nil
		x.show("X", escrows...)
		for _, r := range x.requests {
			if void, ok := r.Body.(*protocol.Void); ok {
				x.Step(x.clock, "X/0", &protocol.Reply{Tag: r.Tag, Body: &protocol.Escrow{ID: void.On("X"), Prepare: protocol.Prepare{Slot: void.Slot}}})
			}
		}
	}
}

func TestALedgerThatSaysWeHaveForwardedCannotExhaustOurMemory(t *testing.T) {
	slow.Test(t)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc) >> 20
	}
	// Each round is more than the 200 MB that a connector may carry, with its reserve.
	for name, round := range map[string]func(*fabulist){
		"it shows both ends":   func(x *fabulist) { x.invent(4000, func() [][]byte { return [][]byte{make([]byte, 64<<10)} }) },
		"it answers our voids": func(x *fabulist) { x.disown(340_000) },
	} {
		t.Run(name, func(t *testing.T) {
			x := newFabulist(t)
			start := heap()
			round(x)
			before := heap()
			round(x)
			if after := heap(); after-before > 20 {
				t.Errorf("a round of made-up escrows took %d MB, and the next took %d more", before-start, after-before)
			}
			runtime.KeepAlive(x)
		})
	}
}

func TestALedgerThatSaysWeHaveForwardedCannotCloseOurOtherPairs(t *testing.T) {
	slow.Test(t)
	padding := slices.Repeat([][]byte{make([]byte, protocol.MaxLetter)}, protocol.MaxHops-1) // Within the limits.
	for name, lie := range map[string]func(*fabulist){
		"it shows both ends":   func(x *fabulist) { x.invent(25_000, func() [][]byte { return padding }) },
		"it answers our voids": func(x *fabulist) { x.disown(340_000) },
	} {
		t.Run(name, func(t *testing.T) {
			x := newFabulist(t)
			x.execute(x.fund(x.propose(1, 102, 100, protocol.OK))) // The control: from A to B, by A's wallet.
			lie(x)
			x.execute(x.fund(x.propose(2, 102, 100, protocol.OK)))
		})
	}
}

// B takes our escrows and never settles them. That is our risk on B, and must not shut the sender out of our other pairs.
func TestALedgerThatSettlesNothingKeepsNoSharedRoom(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in := d.forwards[d.fund(d.propose(1, 102, 100, protocol.OK)).Key].in
	in.State = protocol.Refunded
	d.show("A", in)
	if shared, own := d.room.carried.Total(), d.accounts["B"].room.carried.Total(); shared != 0 || own == 0 {
		t.Errorf("with nothing left to claim, it takes %d bytes of the shared room and %d of B's", shared, own)
	}
}

func TestWhatWasAdoptedCountsAgainstNewPaymentsToThatLedger(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	expiry := d.clock.Add(5 * time.Second)
	var ins, outs []protocol.Escrow
	for d.offer(1, expiry) {
		ins, outs = append(ins, d.forwards[d.prepare.Key].in), append(outs, protocol.Escrow{ID: d.prepare.On("B"), Prepare: *d.prepare})
	}
	d.Connector, _ = New(d.config, d.clock)
	d.step("A/0", &protocol.Leading{Term: 1})
	d.step("B/0", &protocol.Leading{Term: 1})
	d.show("B", outs...)
	d.show("A", ins...)
	if d.offer(1, expiry) || !d.offer(2, expiry) {
		t.Error("a restart has changed who may have more that fall due in that second")
	}
}
