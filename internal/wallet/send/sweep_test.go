package send

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A past is what a wallet's ledger holds, the latest first.
type past []protocol.Escrow

func (p *past) add(slot protocol.Slot, note []byte, state protocol.State, at protocol.Instant) protocol.Escrow {
	e := protocol.Escrow{Prepare: protocol.Prepare{Slot: slot, Note: note}, State: state, Cursor: uint64(len(*p) + 1), PreparedAt: at, SettledAt: at}
	*p = slices.Insert(*p, 0, e)
	return e
}

// refund adds an attempt that was refunded long ago.
func (p *past) refund(key string) protocol.Escrow {
	n := note{Order: order{Key: key, Sender: "0"}, Hops: make([]protocol.Hop, 1)}
	return p.add(protocol.Slot{Payer: "0", Key: protocol.KeyOf(key)}, new(notes.Writer).Note(&n), protocol.Refunded, clock.Add(-time.Hour))
}

// act has the wallet fill a slot, of a payment that has no route.
func (p *past) act(c *counter, key string) {
	c.Sweep.Tidy(c.cursor)
	c.pay("A:1", key, "nowhere:0")
	c.Round("")
	_, void := asked[*protocol.Void](c)
	p.add(void[0].Slot, void[0].Note, protocol.Voided, clock)
}

// restart returns a wallet that has asked for its history, and a function that answers it.
func (p *past) restart(t *testing.T) (c *counter, read func() (resumed int)) {
	c = newCounter(t)
	c.CaughtUp(uint64(len(*p)))
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: uint64(len(*p))})
	tags, _ := asked[*protocol.History](c)
	page := &protocol.Page{Escrows: slices.Clone(*p)}
	return c, func() int {
		c.Round("A/0", &protocol.Reply{Tag: tags[0], Body: page})
		finds, _ := asked[*protocol.Find](c)
		return len(finds)
	}
}

func asked[T wire.Value](c *counter) (tags []uint64, bodies []T) {
	for _, r := range sent[*protocol.Request](c) {
		if body, ok := r.Body.(T); ok {
			tags, bodies = append(tags, r.Tag), append(bodies, body)
		}
	}
	return tags, bodies
}

func TestARefundIsFoundHoweverMuchCameAfterIt(t *testing.T) {
	var p past
	p.refund("old")
	c, _ := p.restart(t)
	p.act(c, "before it has read its history")
	c, read := p.restart(t)
	if read() != 1 {
		t.Fatal("the second life missed it")
	}
	p.act(c, "before it has ended the payment")
	if _, read = p.restart(t); read() != 1 {
		t.Fatal("the third life missed it")
	}
}

func TestARefundThatAWalletSawIsFoundByTheNext(t *testing.T) {
	var p past
	c, read := p.restart(t)
	read()
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1, Escrows: []protocol.Escrow{p.refund("seen")}})
	p.act(c, "while its void is on the way")
	if _, read = p.restart(t); read() != 1 {
		t.Fatal("it was missed")
	}
}

func TestASweepEndsWhereAllWasTidy(t *testing.T) {
	var p past
	refund := p.refund("old")
	c, read := p.restart(t)
	read()
	// Its sequel is kept out of the past, so that a sweep that went too far would show.
	refund.Attempt, refund.State = 1, protocol.Voided
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 1, Escrows: []protocol.Escrow{refund}})
	p.act(c, "afterwards")
	if _, read = p.restart(t); read() != 0 {
		t.Error("it read too far")
	}
}

func TestAStrangersNoteCannotEndASweep(t *testing.T) {
	var p past
	p.refund("old")
	forged := note{Order: order{Sender: "watched"}, Tidy: notes.Mark{Cursor: 1 << 62}}
	p.add(protocol.Slot{Payer: "watched"}, new(notes.Writer).Note(&forged), protocol.Voided, clock)
	if _, read := p.restart(t); read() != 1 {
		t.Error("it believed the note")
	}
}
