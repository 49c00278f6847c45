package book

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/protocol"
)

// A Command is what the book carries out.
type Command = flat.Command

// Known are the IDs of its slots.
type Known = flat.Known

func (b *Book) deposed(c *Command) bool {
	return c.Term != 0 && protocol.Fenced(c.Body) && c.Term != b.Rows.Term(c.Caller)
}

// A Result is the answer to a command.
type Result struct {
	Received *protocol.Received
	Refusal  protocol.Refusal
	Escrow   *protocol.Escrow // Or nil.
}

// A new charter must have a member that is named in fewer than maxSeats, which
// bounds them all. If every member had to be, a faulty notary could found committees
// of its own without end, and so shut out each honest committee that it sits on.
// Committees retire and are founded again, so against a charter that is running, one that ended seatTime ago does not count.
const (
	maxSeats = 256
	seatTime = 30 * 24 * time.Hour
)

// Advance moves the time in the log forward.
func (b *Book) Advance(now protocol.Instant) {
	b.liftBars(now)
	b.now = max(b.now, now)
}

// SetBack moves the time in the log back. No entry does that, so it is only for a lone replica.
func (b *Book) SetBack(now protocol.Instant) {
	b.horizon.setBack(b.cursor, b.now)
	b.now = min(b.now, now)
}

// expire refunds an escrow if it has expired. Every command that could release it does this first.
func (b *Book) expire(id protocol.EscrowID) {
	if h := b.Holding(id); h != nil && h.Terms.Mode == protocol.Universal && h.Expiry <= b.now && !b.window.Freezes(&h.Escrow) {
		b.settle(h, protocol.Refunded, nil, nil)
	}
}

// Apply carries out one command.
func (b *Book) Apply(c *Command) Result {
	if b.deposed(c) {
		return Result{Refusal: protocol.Deposed}
	}
	if refusal := b.HoldsBack(c.Body); refusal != protocol.OK {
		return Result{Refusal: refusal}
	}
	switch m := c.Body.(type) {
	case *protocol.Lead:
		b.Rows.Lead(c.Caller, m)
		return Result{}
	case *protocol.Write:
		return Result{Refusal: b.Rows.Write(c.Caller, m)}
	case *protocol.Open:
		if c.Operator && b.Holders(m.Account) == nil && b.mistakable(m.Account) {
			return Result{Refusal: protocol.Lookalike}
		}
		return Result{Refusal: b.open(c, m)}
	case *protocol.OpenAlike:
		return Result{Refusal: b.open(c, (*protocol.Open)(m))}
	case *protocol.Administer:
		return b.administer(c, m)
	case *protocol.Pool:
		return Result{Refusal: b.pool(c, m)}
	case *protocol.Transfer:
		return b.transfer(c, m)
	case *protocol.Prepare:
		return b.prepare(c, m)
	case *protocol.Void:
		return b.void(c, m)
	case *protocol.Claim:
		return Result{Refusal: b.claim(c, m)}
	case *protocol.HandBack:
		return Result{Refusal: b.handBack(c, m)}
	case *protocol.Bar:
		return Result{Refusal: b.bar(m)}
	case *protocol.Receive:
		return b.receive(c, m)
	case *protocol.Charter:
		return Result{Refusal: b.adopt(m)}
	case *Recovered:
		b.recoverKeys(c, m)
		return Result{}
	case *Expelled:
		b.noteExpulsion(c, m)
		return Result{}
	case *era.Backup:
		b.describeBackup(c, m)
		return Result{}
	case *protocol.Waive:
		if refusal, answered := b.waiveEarlier(m); answered {
			return Result{Refusal: refusal}
		}
	case *protocol.Verdicts:
		if !b.supply(m, c.Batch) {
			return Result{Refusal: protocol.NotFound}
		}
		b.decide(c, m)
		return Result{}
	}
	return Result{Refusal: b.reconcile(c)}
}

// TurnAway answers a command that is left out of the log, and changes nothing. A repeat is still told what was done.
func (b *Book) TurnAway(c *Command) (r Result) {
	if b.deposed(c) {
		return Result{Refusal: protocol.Deposed}
	}
	done := false
	switch m := c.Body.(type) {
	case *protocol.Write:
		done, r.Refusal = b.Rows.Judge(c.Caller, m)
	case *protocol.OpenAlike:
		return b.TurnAway(&Command{Operator: c.Operator, Body: (*protocol.Open)(m)})
	case *protocol.Open:
		if !c.Operator || b.Holders(m.Account) != nil {
			return Result{Refusal: b.open(c, m)}
		}
	case *protocol.Transfer:
		if _, r = b.slot(c, m.Slot); r.Escrow != nil {
			return b.transfer(c, m)
		}
	case *protocol.Prepare:
		if _, r = b.slot(c, m.Slot); r.Escrow != nil {
			return repeat(r.Escrow, m)
		}
	case *protocol.Void:
		_, r = b.slot(c, m.Slot)
	case *protocol.Claim:
		if !b.Holds(m.Escrow) {
			return Result{Refusal: b.claim(c, m)}
		}
	case *protocol.HandBack:
		if !b.Holds(m.Escrow) {
			return Result{Refusal: b.handBack(c, m)}
		}
	case *protocol.Administer:
		if m.Payer != m.Account || b.Holders(m.Payer) != nil {
			_, r = b.slot(c, m.Slot)
		}
	case *protocol.Pool:
		if slices.Contains(b.pools, *m) {
			return Result{Refusal: b.pool(c, m)}
		}
	case *protocol.Bar:
		done = b.Barred(m.Terms.ID())
	case *protocol.Charter:
		adopted := b.charters[m.Committee.ID()]
		done = adopted != nil && adopted.Until >= m.Until
	}
	if r == (Result{}) && !done {
		r.Refusal = protocol.DiskFull
	}
	return r
}

func (b *Book) open(c *Command, m *protocol.Open) protocol.Refusal {
	holders := Holders{Owner: m.Owner, Watcher: m.Watcher}
	switch existing := b.Holders(m.Account); {
	case !c.Operator:
		return protocol.NotAuthorized
	case existing != nil && existing.Owner == m.Owner && existing.Watcher == m.Watcher:
		return protocol.OK
	case existing != nil:
		return protocol.AccountExists
	}
	b.addAccount(m.Account, holders)
	b.adjust(m.Account, 0, 0)
	return protocol.OK
}

// slot makes the checks that come before filling any slot. If the slot is
// already filled, the result has its escrow.
func (b *Book) slot(c *Command, s protocol.Slot) (protocol.EscrowID, Result) {
	id := s.On(b.ledger)
	b.expectSlot(&id)
	return id, b.checkSlot(c, &s, id, b.Holders(s.Payer))
}

func (b *Book) checkSlot(c *Command, s *protocol.Slot, id protocol.EscrowID, payer *Holders) Result {
	switch {
	case s.Payer == protocol.Mint && c.Operator:
	case payer == nil && s.Payer != protocol.Mint:
		return Result{Refusal: protocol.UnknownAccount}
	case payer == nil || payer.Owner != c.Caller:
		return Result{Refusal: protocol.NotAuthorized}
	}
	if e := b.Escrow(id, true); e != nil {
		return Result{Escrow: e}
	}
	if s.Attempt > 0 {
		return Result{Refusal: b.follows(c, *s)}
	}
	return Result{Refusal: b.opens(c, s, id)}
}

// repeat answers a command whose slot was already filled.
func repeat(e *protocol.Escrow, m *protocol.Prepare) Result {
	if e.Payee != m.Payee || e.Amount != m.Amount || e.Terms != m.Terms || e.Expiry != m.Expiry || e.Added() != m.Added() {
		return Result{Refusal: protocol.KeyReused, Escrow: e}
	}
	return Result{Refusal: protocol.OK, Escrow: e}
}

func (b *Book) transfer(c *Command, t *protocol.Transfer) Result {
	m := protocol.Prepare{Slot: t.Slot, Payee: t.Payee, Amount: t.Amount, Note: t.Note}
	issuing, redeeming := m.Payer == protocol.Mint, m.Payee == protocol.Mint
	id, slot := b.slot(c, m.Slot)
	issued, fits := b.issued.Plus(m.Amount)
	hindered := hindrance(b.Balance(m.Payer).Standing, b.Balance(m.Payee).Standing)
	switch {
	case slot.Escrow != nil:
		return repeat(slot.Escrow, &m)
	case slot.Refusal != protocol.OK:
		return slot
	case redeeming && !c.Operator:
		return Result{Refusal: protocol.NotAuthorized}
	case !redeeming && b.Holders(m.Payee) == nil:
		return Result{Refusal: protocol.UnknownAccount}
	case hindered != protocol.OK:
		return Result{Refusal: hindered}
	case issuing && !fits:
		return Result{Refusal: protocol.Overflow}
	case !issuing && b.Balance(m.Payer).Available < m.Amount:
		return Result{Refusal: protocol.InsufficientFunds}
	}
	if issuing {
		b.issued = issued
	} else {
		b.adjust(m.Payer, -m.Amount, 0)
	}
	if redeeming {
		b.issued -= m.Amount
	} else {
		b.adjust(m.Payee, m.Amount, 0)
	}
	return b.recordFrom(b.store.Origin(c.Number, 0), id, &m, protocol.Executed)
}

func (b *Book) void(c *Command, m *protocol.Void) Result {
	id, slot := b.slot(c, m.Slot)
	if slot != (Result{}) {
		return slot
	}
	b.outlast(m.Deadline, settled.LockLead)
	return b.recordFrom(b.store.Origin(c.Number, 0), id, &protocol.Prepare{Slot: m.Slot, Note: m.Note}, protocol.Voided)
}

func (b *Book) prepare(c *Command, m *protocol.Prepare) Result {
	id, payment := b.idsOf(c, m)
	payer, payee := b.funds(m.Payer), b.funds(m.Payee)
	switch slot := b.checkSlot(c, &m.Slot, id, b.holdersOf(payer)); {
	case slot.Escrow != nil:
		return repeat(slot.Escrow, m)
	case slot.Refusal != protocol.OK:
		return slot
	case payee == nil:
		return Result{Refusal: protocol.UnknownAccount}
	}
	atomic, charter := m.Terms.Mode == protocol.Atomic, b.charters[m.Terms.Committee]
	hindered := hindrance(payer.standing, payee.standing)
	if m.Rider != nil && hindered == protocol.OK {
		hindered = b.checkRider(m)
	}
	switch {
	case hindered != protocol.OK:
		return Result{Refusal: hindered}
	case atomic && b.now > m.Terms.Deadline, !atomic && b.now >= m.Expiry:
		return Result{Refusal: protocol.Expired}
	case len(b.bars) > 0 && b.Barred(idOf(&m.Terms, payment)):
		return Result{Refusal: protocol.Withdrawn}
	case atomic && (charter == nil || charter.Until < m.Terms.Deadline):
		return Result{Refusal: protocol.NoCharter}
	case payer.available < m.Total():
		return Result{Refusal: protocol.InsufficientFunds}
	case !b.escrows.fits(b.holdersOf(payer).name, Size(m), m.Payer), !b.hasTimeFor(m):
		return Result{Refusal: protocol.OverLimit}
	case atomic && b.hopsOf(c.Caller, payment) >= protocol.MaxHops:
		return Result{Refusal: protocol.OverLimit} // One verdict settles them all at once.
	}
	b.take(m, payer, m.Total())
	b.cursor++
	h := b.escrows.fresh()
	h.ID, h.Prepare, h.Cursor, h.PreparedAt, h.payment = id, *m, b.cursor, b.now, payment
	h.origin = b.store.Origin(c.Number, 0)
	b.addBetween(h, payer, payee)
	b.announce(&h.Escrow, h, h.payer, h.payee)
	b.outliveEarlier(c)
	return Result{}
}

func (b *Book) claim(c *Command, m *protocol.Claim) protocol.Refusal {
	b.expire(m.Escrow)
	switch e := b.Escrow(m.Escrow, false); {
	case e == nil || e.State == protocol.Voided:
		return protocol.NotFound
	case e.Terms.Mode != protocol.Universal:
		return protocol.WrongMode // Only a verdict releases an atomic escrow.
	case !c.Verified && !e.Terms.Signer().Signed(e.Terms.ID().Acceptance(), m.Signature):
		return protocol.BadSignature
	case e.State == protocol.Executed:
		return protocol.OK // A retry moves nothing.
	case e.State == protocol.Refunded:
		return protocol.AlreadyRefunded // As is every escrow that has expired.
	case b.strict() && !c.Verified && !b.MayClaim(c, e): // The leader has judged the caller of a claim that it verified.
		return protocol.NotAuthorized
	}
	b.proving = b.store.Origin(c.Number, 0)
	b.settle(b.Holding(m.Escrow), protocol.Executed, &protocol.Proof{Signature: m.Signature}, nil)
	b.proving = settled.Origin{}
	return protocol.OK
}

// MayClaim reports whether the accounts let a caller claim an escrow. Anybody may claim a last hop. But a receiver
// that could claim an earlier one could decline its own, and still have its sender charged.
func (b *Book) MayClaim(c *Command, e *protocol.Escrow) bool {
	return len(e.Route.Letters) < 2 || c.Operator || b.Holders(e.Payee).Include(c.Caller) || b.Holders(e.Payer).Include(c.Caller)
}

func (b *Book) handBack(c *Command, m *protocol.HandBack) protocol.Refusal {
	b.expire(m.Escrow)
	switch e := b.Escrow(m.Escrow, false); {
	case e == nil || e.State == protocol.Voided:
		return protocol.NotFound
	case e.Payee == protocol.Mint || b.Holders(e.Payee).Owner != c.Caller:
		return protocol.NotAuthorized
	case e.Terms.Mode != protocol.Universal:
		return protocol.WrongMode // The other hops might still execute.
	case e.State == protocol.Refunded:
		return protocol.OK
	case e.State == protocol.Executed:
		return protocol.AlreadyExecuted
	}
	b.settle(b.Holding(m.Escrow), protocol.Refunded, nil, nil)
	return protocol.OK
}

func (b *Book) adopt(m *protocol.Charter) protocol.Refusal {
	id := m.Committee.ID()
	switch existing := b.charters[id]; {
	case existing != nil && existing.Until >= m.Until:
		return protocol.OK
	case existing == nil && !slices.ContainsFunc(m.Committee.Members, func(notary protocol.Member) bool { return b.hasSeatLeft(notary, m.Until) }):
		return protocol.OverLimit
	}
	b.charters[id] = m
	if !slices.Contains(b.unsaved.charters, id) {
		b.unsaved.charters = append(b.unsaved.charters, id)
	}
	if b.OnCharter != nil {
		b.OnCharter(m)
	}
	return protocol.OK
}

func (b *Book) hasSeatLeft(notary protocol.Member, until protocol.Instant) bool {
	seats := 0
	for _, charter := range b.charters {
		if charter.Committee.Place(notary.Identity) >= 0 && (until < b.now || b.now.Sub(charter.Until) < seatTime) {
			seats++
		}
	}
	return seats < maxSeats
}

// decide settles every escrow that waits for one of the verdicts.
func (b *Book) decide(c *Command, m *protocol.Verdicts) {
	b.proving = b.store.Origin(c.Number, 0)
	defer func() { b.proving = settled.Origin{} }()
	if b.OnChange != nil { // That is shown their paths.
		b.reader.Unfold()
	}
	if held := b.batched(m, c.Batch); held != nil {
		if !b.store.Reaches(b.proving) || slices.ContainsFunc(held, func(h *Held) bool { return !b.store.Reaches(h.origin) }) {
			b.proving = settled.Origin{}
			b.store.Begin(c.Batch)
		} else if c.Batch.Cites() {
			b.store.Together(c.Batch, b.now)
		}
		for i, h := range held {
			b.decideOne(&m.Seal, &m.Leaves[i], h)
		}
		return
	}
	if b.reader.Unfold(); c.Batch.Cites() {
		b.proving = settled.Origin{} // Its records will not be its leaves, so no reader could supply those.
	}
	for leaf, h := range b.awaited(m, b.expectVerdicts) {
		b.decideOne(&m.Seal, leaf, h)
	}
}

// batched returns the escrow of each of a batch's leaves, if the history can take the batch's tree as it is. Each must then make exactly one record.
func (b *Book) batched(m *protocol.Verdicts, batch *settled.Batch) []*Held {
	if batch == nil {
		return nil
	}
	size := 0
	b.batch = b.batch[:0]
	for _, h := range b.awaited(m, b.expectVerdicts) {
		if h.sibling == nil && h.Rider == nil {
			b.batch, size = append(b.batch, h), size+h.size-LeastSize
		}
	}
	if len(b.batch) != batch.Len || size > settled.MaxBatchBytes {
		return nil
	}
	return b.batch
}

func (b *Book) decideOne(seal *protocol.Seal, leaf *protocol.Leaf, h *Held) {
	b.certificate = protocol.Certificate{Seal: *seal, Path: leaf.Path}
	state := protocol.Refunded
	if leaf.Execute {
		state = protocol.Executed
	}
	for ; h != nil; h = h.sibling {
		b.settle(h, state, leaf.Acceptance, &b.certificate)
	}
}
