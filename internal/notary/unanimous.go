package notary

import (
	"math"
	"slices"
	"time"

	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the unanimous path. If every member has durably made the same
// observation, f+1 opposite ones can never exist, so their signatures are a
// certificate already, and the log can follow at leisure. The collector gathers
// those signatures. Nothing depends on it: each member publishes its observation
// to the log once it has waited long enough for the next step.

const (
	collector = 0

	// How long a member keeps an observation from the log while it waits
	// for the collector's batch, for the seal, and for the log to take the seal.
	batchWait = 100 * time.Millisecond
	sealWait  = 400 * time.Millisecond
	logWait   = 5 * time.Second
	// batchLife is how long a seal is still welcome.
	batchLife = 2 * time.Second
	// collectWait is how long the collector waits for the last signatures: a round
	// trip to a member 100 ms away, and its sync. Payments closer than sealWait
	// to their deadline go straight to the log.
	collectWait = 300 * time.Millisecond
	// backlogGrace is added to those waits while the log is behind, if a seal has beaten it within gracePeriod.
	backlogGrace = 400 * time.Millisecond
	gracePeriod  = 2 * time.Second
	// calmAfter is how long after a failed batch a sealed one ends the hurry.
	calmAfter = time.Second
	// logEvery is how long seals gather before they go into the log.
	logEvery = 250 * time.Millisecond

	// The wait between batches grows with their size, from minWindow to maxWindow.
	// Each batch costs every member a sync, and every ledger a seal to check.
	minWindow = 5 * time.Millisecond
	maxWindow = 30 * time.Millisecond
	// maxBatches bounds those that a member remembers.
	maxBatches = 256
	// maxUnasked is how much of its room in the count a member may have claimed, and still sign for a batch or open a tally for
	// a rumour. A faulty collector may have shown those to nobody else. The rest is for callers, and for what is on its way.
	maxUnasked = 10 * maxPage
)

// A batch is a Batch in progress.
type batch struct {
	*page
	submissions []*submission
	expires     protocol.Instant
	hurry       bool
	marked      bool // All its observations are marked as signed for.
	deputy      int
	scribe      int
	signed      protocol.Instant // When the collector had its own signature.
	payments    []*payment       // By line. Nil where there is no record.
}

// unanimity is the part of a seat that runs the unanimous path.
type unanimity struct {
	batches  []*batch // Waiting for a seal.
	unsealed int
	alone    bool             // The link to the collector has failed since its last batch.
	useful   protocol.Instant // When a seal last brought most of its verdicts before the log did.
	// proven holds the digests of the seals that have been checked, until the log takes them.
	proven map[protocol.Hash]bool
	// unlogged are the seals of which this member is the scribe.
	unlogged []*batch
	nextLog  protocol.Instant

	// The rest is the collector's.
	collected []*submission
	nextBatch protocol.Instant
	hurry     bool // Unanimity is not to be had, so nobody should wait for it.
	failed    protocol.Instant
}

// patience is how long a new observation is kept from the log. Lapses never
// come in a batch; f+1 decide one, so for each the other members wait a little.
func (s *seat) patience(id protocol.PaymentID, o *Observation) time.Duration {
	switch {
	case o.Finding == Lapsed && s.rank(id) > 0:
		return spareWait
	case o.Finding == Lapsed || s.alone || o.Deadline.Sub(s.now) < sealWait:
		return 0
	case s.deputy != collector:
		return batchWait + collectWait // To a collector that is far away, and back.
	}
	return batchWait + s.grace()/2
}

// grace is the extra time that the unanimous path gets in a backlog. Full blocks slow
// every member, and to give up on a slow one would keep them full, for no gain.
func (s *seat) grace() time.Duration {
	if s.behindUntil != 0 && s.clock.Sub(s.useful) < gracePeriod {
		return backlogGrace
	}
	return 0
}

// collect sends out what has been gathered, if the window has passed.
func (s *seat) collect() {
	if len(s.collected) == 0 || !s.due(s.nextBatch) {
		return
	}
	for submissions := range slices.Chunk(s.collected, maxPage) {
		m := &Batch{
			Within: s.within, Epoch: s.count.Epoch, History: s.count.EpochHistory,
			Hurry: s.hurry || !s.observing(), Deputy: s.deputy, Scribe: s.scribe(),
		}
		for _, sub := range submissions {
			m.Items = append(m.Items, Item{sub.Observation, sub.ledgers})
		}
		s.broadcast(m)
		b := s.newBatch(m, submissions)
		s.markSigned(b)
		s.consider(b)
	}
	window := time.Duration(float64(minWindow) * math.Sqrt(float64(len(s.collected))))
	s.collected, s.nextBatch = nil, s.clock.Add(min(window, maxWindow))
}

func (s *seat) newBatch(m *Batch, submissions []*submission) *batch {
	lines := make([]line, len(submissions))
	for i, sub := range submissions {
		lines[i] = line{sub.Deadline, sub.Verdict(sub.id)}
	}
	pg := newPage(protocol.Seal{Committee: s.id, Unanimous: true, Height: m.Epoch}, m.History, lines)
	pg.votes = make(votes, len(s.names))
	return &batch{page: pg, submissions: submissions, hurry: m.Hurry, deputy: m.Deputy, scribe: m.Scribe}
}

// batch takes the collector's batch. Its items count as if the receivers had sent them.
// Sealed payments can pile up faster than the log takes them, so batches get only half of the memory.
func (s *seat) batch(m *Batch) {
	if len(m.Items) == 0 || len(m.Items) > maxPage || len(s.payments) >= maxPayments/2 || m.Deputy < 0 || m.Deputy >= len(s.names) {
		return
	}
	s.alone, s.deputy = false, m.Deputy
	var submissions []*submission
	for _, item := range m.Items {
		if item.Finding == Lapsed {
			return
		}
		submissions = append(submissions, &submission{
			Observation: item.Observation, id: item.Payment(s.id), from: s.names[collector],
			at: s.now, ledgers: s.knownLedgers(item.Ledgers), relayed: true,
		})
	}
	s.unchecked.Push(checkable{batch: s.newBatch(m, submissions)}, len(submissions), s.names[collector], answers)
}

// markSigned notes on the disk which observations a batch rests on. The member signs for no others.
func (s *seat) markSigned(b *batch) {
	b.marked = s.current(b)
	var rows []store.Change
	for _, sub := range b.submissions {
		p := s.payments[sub.id]
		if p != nil && (p.signed || p.stage == filed) {
			continue
		}
		b.marked = b.marked && p != nil && p.stage != waiting && s.claimed() < maxUnasked
		if !b.marked {
			break
		}
		p.signed = true
		s.awaitSeal(p, p.page == nil && p.stage != counted)
		if p.stored {
			rows = append(rows, s.row(p, wire.Encode((*observationRow)(p))))
		}
	}
	if rows != nil {
		s.disk.Write(rows...)
	}
}

// awaitSeal notes whether a flush may have to open a tally for a payment, and leave it open.
func (s *seat) awaitSeal(p *payment, unsealed bool) {
	switch {
	case unsealed && !p.unsealed:
		s.unsealed++
	case !unsealed && p.unsealed:
		s.unsealed--
	}
	p.unsealed = unsealed
}

// current reports whether a batch is of this epoch. Signing for a past one would escape the flush that began this one.
func (s *seat) current(b *batch) bool {
	return b.Seal.Height == s.count.Epoch && b.History == s.count.EpochHistory
}

// consider takes up a batch whose submissions have been acted on.
func (s *seat) consider(b *batch) {
	wait := sealWait + s.grace()
	if b.hurry {
		wait = 0
	}
	for _, sub := range b.submissions {
		p := s.payments[sub.id]
		b.payments = append(b.payments, p)
		// Only once, or a faulty collector could keep it from the log by repeating its batch.
		if p != nil && (!p.batched || b.hurry) {
			p.batched = true
			s.postpone(p, wait)
		}
	}
	b.expires = s.clock.Add(batchLife)
	if len(s.batches) >= maxBatches {
		s.abandon(s.batches[0])
	}
	s.batches = append(s.batches, b)
	s.afterSync(func() { s.countersign(b) })
}

// countersign signs a batch if this member stands by all of it for good.
func (s *seat) countersign(b *batch) {
	m := &Countersignature{Within: s.within, Root: b.Seal.Root, Signed: s.observing() && b.marked && s.current(b)}
	for i, sub := range b.submissions {
		m.Signed = m.Signed && sub.genuine && s.standsBy(b.payments[i], sub.Finding == Accepted)
	}
	if m.Signed {
		m.Signature = s.key.Sign(b.Seal.Statement())
	} else {
		s.release(b)
	}
	s.depute(b, m)
	if s.me == collector {
		s.countersignature(s.me, m)
	} else {
		s.out.Send(s.names[collector], m)
	}
}

// standsBy reports whether nothing from this member can ever count the other way.
// The log outranks the disk, which may have forgotten an earlier life.
func (s *seat) standsBy(p *payment, execute bool) bool {
	if p == nil {
		return false
	}
	if p.stage == filed {
		// A page with no seal may be on a branch that loses, and the member's observation count on the one that wins.
		agreed := p.stood && (p.observation.Finding == Accepted) == execute
		return p.page != nil && p.page.Lines[p.line].Verdict.Execute == execute && (agreed || s.certified(p.page))
	}
	if t, me := s.count.tallies[p.id], uint64(1)<<s.me; t != nil && (t.Yes|t.No)&me != 0 {
		return (t.Yes&me != 0) == execute
	}
	return p.stage == saved && (p.observation.Finding == Accepted) == execute
}

func (s *seat) openBatch(root protocol.Hash) *batch {
	for _, b := range s.batches {
		if b.Seal.Root == root {
			return b
		}
	}
	return nil
}

func (s *seat) countersignature(from int, m *Countersignature) {
	b := s.openBatch(m.Root)
	if b == nil {
		return
	}
	if !m.Signed {
		s.abandon(b)
		return
	}
	b.votes[from] = &m.Signature
	s.gauge(b, from)
	if slices.Contains(b.votes, nil) {
		// Until a quorum has answered, everyone is slow, and the log would only add to their work.
		if len(b.votes.list()) >= s.committee.Quorum() {
			b.expires = min(b.expires, s.clock.Add(collectWait+s.grace()))
		}
		return
	}
	seal := b.Seal
	seal.Votes = b.votes.list()
	if !s.sealed(b, seal) {
		s.abandon(b)
		return
	}
	for member, name := range s.names {
		if member != s.me {
			s.out.SendLazily(name, &Outcome{s.within, seal})
		}
	}
	s.hurry = s.hurry && s.clock.Sub(s.failed) < calmAfter
}

func (s *seat) outcome(seal protocol.Seal) {
	if b := s.openBatch(seal.Root); b != nil && !s.sealed(b, seal) {
		s.abandon(b)
	}
}

// sealed delivers a batch's verdicts, if the seal is good.
func (s *seat) sealed(b *batch, seal protocol.Seal) bool {
	if !seal.Unanimous || !seal.Genuine(s.committee) {
		return false
	}
	if len(s.proven) >= 4*maxBatches {
		clear(s.proven)
	}
	s.proven[seal.Digest()] = true
	s.forget(b)
	s.adopt(b.page, &seal)
	if s.me == b.deputy {
		b.duty = prompt
	}
	if s.me == b.scribe {
		if len(s.unlogged) == 0 {
			s.nextLog = s.clock.Add(logEvery)
		}
		s.unlogged = append(s.unlogged, b)
	}
	news := 0
	for i, p := range b.payments {
		if p == nil {
			continue
		}
		if p.page == nil {
			news++
		}
		s.settle(p, b.page, i)
		p.spared = s.clock.Add(logWait)
		s.postpone(p, logWait)
	}
	if 2*news > len(b.payments) {
		s.useful = s.clock
	}
	return true
}

// adopt gives a page its unanimous seal. The collector pushes it, and one other member backs it up.
func (s *seat) adopt(pg *page, seal *protocol.Seal) {
	pg.seal = seal
	if s.me == collector {
		pg.duty = prompt
	} else if s.me == 1+int(seal.Root[0])%(len(s.names)-1) {
		pg.duty = backup
	}
}

// abandon leaves a batch to the log.
func (s *seat) abandon(b *batch) {
	s.forget(b)
	s.release(b)
	if s.me == collector {
		s.hurry, s.failed = true, s.clock
		if !b.hurry {
			s.broadcast(&Outcome{s.within, b.Seal})
		}
	}
}

func (s *seat) release(b *batch) {
	for _, p := range b.payments {
		if p != nil {
			s.expedite(p)
		}
	}
}

func (s *seat) forget(b *batch) {
	s.batches = slices.DeleteFunc(s.batches, func(other *batch) bool { return other == b })
}

// lost is for when a member's link has failed, and its signatures will not come.
func (s *seat) lost(member int) {
	s.endorsed[member] = 0 // So it gets no duty until it endorses again.
	s.alone = s.alone || member == collector
	if s.me == collector {
		s.hurry, s.failed = true, s.clock
	}
	for (s.me == collector || member == collector) && len(s.batches) > 0 {
		s.abandon(s.batches[0])
	}
}

func (s *seat) expireBatches() {
	for len(s.batches) > 0 && s.due(s.batches[0].expires) {
		s.abandon(s.batches[0])
	}
}

// scribe is the member whose turn it is to hand seals to the log. A full block is shared equally
// among the members, and one share is too small for the seals: they would come so late that
// every member published its own observations as well, and the blocks would stay full for good.
func (s *seat) scribe() int { return int(s.clock.Sub(0)/logEvery) % len(s.names) }

// logSeals hands the log those that it still needs. If they are lost on the way, the members' own observations follow.
func (s *seat) logSeals() {
	if len(s.unlogged) == 0 || !s.due(s.nextLog) {
		return
	}
	needed := slices.DeleteFunc(s.unlogged, func(b *batch) bool {
		return !slices.ContainsFunc(b.payments, func(p *payment) bool { return p == nil || p.stage != filed })
	})
	e, size := &Entry{}, 0
	for i, b := range needed {
		sealed := Sealed{Seal: *b.seal, History: b.History}
		for _, sub := range b.submissions {
			sealed.Observations = append(sealed.Observations, sub.Observation)
		}
		e.Sealed, size = append(e.Sealed, sealed), size+len(sealed.Observations)+len(sealed.Seal.Votes)
		if size >= maxEntry || i == len(needed)-1 {
			s.enter(e)
			e, size = &Entry{}, 0
		}
	}
	s.unlogged = nil
}
