package send

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/slots"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// An order is saved when its call is answered. It goes ahead at once, and only the answer waits: as a rule for the
// order's slot to be filled, which costs no further write. One that is still waiting for its turn or its route a moment
// later is kept in a row until its slot is filled, and a wallet that starts takes up whatever rows it finds.

const (
	keptPrefix = "orders/"
	// keepBatchAfter is a round or two. The caller's next batch may be waiting for this one's answer.
	keepBatchAfter = 50 * time.Millisecond
	// keepOrderAfter is longer, since a single order's answer is worth more once it has a route.
	keepOrderAfter = 2 * time.Second
)

// A keeping is how far an order is from having a row.
type keeping uint8

const (
	unkept  keeping = iota
	vetting         // Our ledger is being asked whether its key is free, and its account ours to spend from.
	writing
	kept
)

// keepAfter has a call looked at again. That is put off until commands next leave for our ledger, so that it costs no round and its reads no packet.
func (s *Sender) keepAfter(d time.Duration, call *intake) {
	if call.left == 0 || call.gone != nil && call.gone() {
		return
	}
	if !slices.ContainsFunc(call.orders, func(e entry) bool { return e.payment != nil && e.payment.unplaced() }) {
		d = max(d, answerTime) // Only if our ledger refuses a slot will there be anything to keep.
	}
	at := s.now.Add(d)
	s.intakes.Add(at.Add(s.home.Departures().Wait(at)), call)
}

// keepOverdue starts to keep the orders whose calls have waited long enough, unless their slots are about to be filled.
func (s *Sender) keepOverdue() {
	var calls []*intake
	for call := range s.intakes.Due(s.now) {
		calls = append(calls, call)
	}
	again := keepBatchAfter
	if len(calls) > 0 && s.gate.Load.Pressure() != admission.Calm { // Thousands of orders wait then, and each look at them costs.
		again = answerTime / 3
	}
	for _, call := range calls {
		var waiting []*payment
		for i := range call.orders {
			if p := call.orders[i].payment; p != nil && p.keeping == unkept && p.unplaced() && !s.aboutToLock(p) {
				p.keeping, waiting = vetting, append(waiting, p)
			}
		}
		s.vet(waiting, s.keep)
		s.keepAfter(again, call) // The ledger may refuse a slot, or a row.
	}
}

// aboutToLock reports whether an order has only just been taken, and waits for its turn or for answers that are not overdue. Under load those take
// longer than keepBatchAfter. To keep it would then add a read, a row and its deletion to each payment, just when there is no time for them.
func (s *Sender) aboutToLock(p *payment) bool {
	return (p.stage == queued && p.giveUp == 0 || p.stage == funding || p.stage == proposing) && s.now.Sub(p.ordered).Abs() < answerTime
}

// unplaced reports whether an order is neither in a slot nor on its way to one.
func (p *payment) unplaced() bool { return p.saved == nil && p.stage < preparing }

// vet asks our ledger what filling some orders' slots would show. It passes on those whose keys are free.
// The rest end now: as repeats, as another order's key, or for their accounts.
func (s *Sender) vet(orders []*payment, use func(free []*payment)) {
	var free []*payment
	left := len(orders)
	for _, p := range orders {
		s.vetOne(p, func(refusal protocol.Refusal) {
			switch {
			case p.saved != nil, p.stage == ended:
			case refusal == protocol.OK:
				free = append(free, p)
			case p.unplaced():
				s.standDown(p)
				s.close(p, failure{refusal, s.home.Ledger.ID})
			}
			if left--; left == 0 {
				use(free)
			}
		})
	}
}

func (s *Sender) vetOne(p *payment, done func(protocol.Refusal)) {
	sender := p.Order.Sender
	s.home.IsCustomer(ledgerclient.Party{Account: sender}, sender, func(refusal protocol.Refusal) {
		if refusal == protocol.OK && s.home.Watches(sender) {
			refusal = protocol.NotAuthorized
		}
		if refusal != protocol.OK {
			done(refusal)
			return
		}
		s.Slots.Latest(p.slot.Find(), func(r *protocol.Reply) {
			switch e, filled := r.Body.(*protocol.Escrow); {
			case !filled && r.Refusal == protocol.NotFound:
				done(protocol.OK)
			case !filled:
				done(r.Refusal)
			default:
				if n := slots.Note(e); n != nil && p.unplaced() { // Otherwise its own command will show that.
					s.standDown(p)
					s.sent(e, n)
				}
				done(protocol.KeyReused)
			}
		})
	})
}

// keep writes a row for each of some orders that still lacks a slot, all in one commit, and then answers their callers.
func (s *Sender) keep(orders []*payment) {
	var keeping []*payment
	for _, p := range orders {
		if p.saved == nil && p.stage != ended {
			p.keeping, p.awaitsRow, keeping = writing, true, append(keeping, p)
		}
	}
	if len(keeping) == 0 {
		return
	}
	s.rows.Update(func(t *state.Tx) error {
		for _, p := range keeping {
			t.Set(state.Row{Key: p.rowKey(), Value: s.writer.Note(&note{Order: p.Order, Deal: p.Deal, Deadline: p.Deadline, MaxLock: p.MaxLock})})
		}
		return nil
	}, func(err error) {
		for _, p := range keeping {
			switch p.awaitsRow = false; {
			case p.keeping != writing:
			case err == nil:
				p.keeping = kept
				s.answerWaiters(p)
			case errors.Is(err, protocol.OverLimit), errors.Is(err, protocol.DiskFull):
				p.keeping = vetting // There is no row, and no room for one. Its callers wait for its slot.
			case errors.Is(err, protocol.Busy):
				p.keeping = unkept // The write never left, and is tried again.
			default:
				p.keeping, p.unattended = unkept, true // There may be a row, so it must not be forgotten.
			}
		}
	})
}

// placed follows the first slot of an order, or its ledger's word that it can have none.
func (s *Sender) placed(p *payment) {
	s.gate.Saved(&p.place)
	if p.keeping >= writing {
		// If this is lost, the next start finds the slot, and deletes the row then.
		s.rows.Update(func(t *state.Tx) error { t.Delete(p.rowKey()); return nil }, nil)
	}
	p.keeping = unkept
}

// Serving says whether the wallet answers calls. Before it begins to, the orders that have rows are taken up.
func (s *Sender) Serving(serving bool) {
	s.noticeTerm()
	began := serving && !s.serving
	s.gate.Load.Serving.Store(serving)
	if s.serving = serving; !began {
		return
	}
	s.tagSecret = tagSecret(s.config, s.rows.Peek())
	var found []*payment
	doubted := map[*payment]protocol.Refusal{}
	for row := range s.rows.Peek().Scan(keptPrefix, "", false) {
		k, err := notes.Read(row.Stated())
		if err != nil {
			slog.Error("the wallet cannot read an order that it has kept", "row", row.Key, "error", err)
			continue
		}
		slot := protocol.SlotOf(k.Order.Sender, k.Order.Key)
		switch p := s.payments[slots.KeyOf(&slot)]; {
		case p == nil:
			p = s.take(slot, *k)
			p.keeping, p.overtaken, found = writing, row.Doubted, append(found, p)
			if row.OnlyRobbed {
				doubted[p] = protocol.Unavailable
			} else if row.Doubted {
				doubted[p] = customer.Halted
			}
		case p.saved == nil && p.Order == k.Order:
			p.keeping = kept
			s.answerWaiters(p)
		default:
			s.rows.Update(func(t *state.Tx) error { t.Delete(row.Key); return nil }, nil)
		}
	}
	s.resuming += min(len(found), 1)
	s.vet(found, func(free []*payment) {
		s.resuming--
		for _, p := range free {
			switch {
			case !p.unplaced():
			case p.Locked:
				s.closeLost(p, new(p.note))
			case doubted[p] != protocol.OK: // It may have ended unpaid in the lost time, and its sender have paid some other way since.
				s.close(p, failure{doubted[p], s.home.Ledger.ID})
			default:
				p.keeping = kept
				s.answerWaiters(p)
				s.start(p)
			}
		}
	})
}

func (p *payment) rowKey() string { return keptPrefix + p.slot.Payer + "/" + p.slot.Key.String() }
