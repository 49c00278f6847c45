package send

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A shelf is a ledger's rows, as one process sees them. It answers only when the test says.
type shelf struct {
	*statetest.Rows
	store   *state.Store
	asked   []func()
	writes  int
	session func() uint64
}

func newShelf(rows *statetest.Rows) *shelf {
	s := &shelf{Rows: rows, session: func() uint64 { return 0 }}
	s.store = state.New(statetest.Settings, s, new(node.Outbox))
	s.store.SetTime(clock)
	s.commit()
	return s
}

func (s *shelf) Fence(uint64, func())   {}
func (s *shelf) Eras() protocol.Lineage { return protocol.Lineage{s.Era} }
func (s *shelf) Session() uint64        { return s.session() }

func (s *shelf) Do(_ protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	if _, ok := body.(*protocol.Write); ok {
		s.writes++
	}
	s.asked = append(s.asked, func() { done(s.Answer(clock, body)) })
}

func (s *shelf) commit() {
	for s.store.Ready(); len(s.asked) > 0; s.store.Ready() {
		next := s.asked[0]
		s.asked = s.asked[1:]
		next()
	}
}

func (s *shelf) kept() int { return len(slices.Collect(s.store.Peek().Scan(keptPrefix, "", false))) }

// batch takes some orders, and returns where their answer will be.
func (c *counter) batch(orders ...client.Order) *map[int]*client.Error {
	answer := new(map[int]*client.Error)
	c.Take(nil, read(orders...), func(refused map[int]*client.Error) { *answer = refused })
	c.Round("")
	return answer
}

// find has the ledger answer the last round's reads of slots, from those that it has.
func (c *counter) find(at time.Duration, slots ...protocol.Escrow) {
	for tag, find := range requests[*protocol.Find](c) {
		reply := &protocol.Reply{Tag: tag, Refusal: protocol.NotFound}
		if i := slices.IndexFunc(slots, func(e protocol.Escrow) bool { return e.Key == find.Key }); i >= 0 {
			reply = &protocol.Reply{Tag: tag, Body: &slots[i]}
		}
		c.Step(clock.Add(at), "A/0", reply)
	}
	c.At(at)
}

// refuseAll has the ledger void the slots that the last round asked it to, and returns them.
func (c *counter) refuseAll(at time.Duration) (slots []protocol.Escrow) {
	if questions := requests[*protocol.Probe](c); len(questions) > 0 { // The wallet checks its clock first.
		for tag := range questions {
			c.Step(clock.Add(at), "A/0", &protocol.Reply{Tag: tag, Body: &protocol.Sighting{Now: clock.Add(at)}})
		}
		c.At(at)
	}
	for _, void := range requests[*protocol.Void](c) {
		slots = append(slots, protocol.Escrow{Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided})
	}
	c.Step(clock.Add(at), "A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: slots})
	return slots
}

func payroll(rows int) (orders []client.Order) {
	for i := range rows {
		orders = append(orders, client.Order{Key: fmt.Sprint(i), Sender: "A:0", Receiver: "B:0", Amount: 10, MaxCost: 20, Mode: client.Universal})
	}
	return orders
}

func TestAPromptBatchIsAnsweredByItsSlotsAndCostsNoWrite(t *testing.T) {
	c := newCounter(t)
	answer := c.batch(payroll(1)...)
	_, prepare := c.agree()
	for at := range 20 { // The ledger takes its time.
		c.At(time.Duration(at) * keepBatchAfter)
		c.shelf.commit()
	}
	if *answer != nil {
		t.Fatal("it is answered before anything is saved")
	}
	c.Show(protocol.Escrow{Prepare: *prepare, State: protocol.Prepared, Cursor: 1})
	if c.shelf.commit(); *answer == nil || len(*answer) > 0 || c.shelf.writes > 0 {
		t.Errorf("the answer is %v, after %d writes", *answer, c.shelf.writes)
	}
}

func TestOrdersThatWaitAreKeptBeforeTheyAreAnsweredAndEndAfterACrash(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", node.Down{})
	answer := c.batch(payroll(100)...)
	c.At(keepBatchAfter)
	if c.find(keepBatchAfter); *answer != nil {
		t.Fatal("it is answered before its rows are committed")
	}
	if c.shelf.commit(); *answer == nil || len(*answer) > 0 || c.shelf.writes != 1 {
		t.Fatalf("the answer is %v, after %d writes", *answer, c.shelf.writes)
	}

	next := newCounterWith(t, c.shelf.Rows)
	next.Step(clock.Add(time.Minute), "", nil)
	next.Serving(true)
	var told client.Payment
	next.PaymentFor(nil, "A:0", "7", true, func(p client.Payment, _ *client.Error) { told = p })
	next.At(time.Minute)
	next.find(time.Minute)
	ended := len(next.refuseAll(time.Minute))
	if next.shelf.commit(); ended != 100 || told.State != client.Refused || !told.Deadline.Equal(clock.Add(defaultDeadline).Time()) || next.shelf.kept() > 0 {
		t.Errorf("%d have ended, %d rows are left, and one is %+v", ended, next.shelf.kept(), told)
	}
}

func TestAWaitingOrderIsNotKeptUnderAnothersKey(t *testing.T) {
	c := newCounter(t)
	first := payroll(1)
	first[0].MaxCost = 1
	c.batch(first...)
	used := c.refuseAll(0)
	c.Round("B/wallet", node.Down{})

	answer := c.batch(payroll(2)...)
	c.At(keepBatchAfter)
	c.find(keepBatchAfter, used...)
	c.shelf.commit()
	if refused := *answer; len(refused) != 1 || refused[0] == nil || refused[0].Code != string(protocol.KeyReused) || c.shelf.kept() != 1 {
		t.Errorf("the answer is %v, with %d rows", refused, c.shelf.kept())
	}
}

func TestAnOrderThatCannotBeKeptIsAnsweredByItsSlot(t *testing.T) {
	c := newCounter(t)
	c.shelf.Quota = 0
	c.Round("B/wallet", node.Down{})
	answer := c.batch(payroll(1)...)
	c.At(keepBatchAfter)
	c.find(keepBatchAfter)
	if c.shelf.commit(); *answer != nil {
		t.Fatal("it is answered, though nothing is saved")
	}
	c.At(defaultDeadline)
	if c.refuseAll(defaultDeadline); *answer == nil || len(*answer) > 0 {
		t.Errorf("the answer is %v", *answer)
	}
}

func TestASingleOrderThatWaitsLongIsCalledPending(t *testing.T) {
	c := newCounter(t)
	c.Round("B/wallet", node.Down{})
	var told []client.State
	tell := func(p client.Payment, _ *client.Error) { told = append(told, p.State) }
	c.Order(nil, &read(payroll(1)...)[0], tell)
	c.At(keepOrderAfter)
	c.find(keepOrderAfter)
	c.shelf.commit()
	c.PaymentFor(nil, "A:0", "0", false, tell)
	c.Trace(nil, "A:0", "0", tell)
	c.At(keepOrderAfter)
	c.find(keepOrderAfter)
	if len(told) != 1 {
		t.Errorf("before the ledger has confirmed the term, they are told %v", told)
	}
	c.shelf.commit()
	if !slices.Equal(told, slices.Repeat([]client.State{client.Pending}, 3)) || c.shelf.kept() != 1 {
		t.Errorf("the order, a read and a trace are told %v, with %d rows", told, c.shelf.kept())
	}
}
