package sim

import (
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/lab/cheats"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An audit checks the promises as the run goes. It looks inside no core: it
// knows only what nodes have sent, and what customers were told.
type audit struct {
	taps taps
	*world
	*inspector

	escrows map[protocol.EscrowID]*entry
	shown   []*entry // In the order in which they were first shown.
	places  map[place]change
	early
	payments map[protocol.PaymentID]*facts
	probes   map[probe]protocol.State // What had been shown when each was sent.
	caughtUp map[*machine]catchUp

	deadlines  map[protocol.PaymentID]protocol.Instant // The deadlines that notaries were asked about.
	committees map[protocol.CommitteeID]*protocol.Committee
	deeds      map[deed]cheats.How // The payments that a node chose to cheat on.
	losses     []deed              // Those that were excused.
	reported   map[deed]string     // The cause that a connector gave for each.

	// What the run has done to the world, which some promises assume it has not.
	beyondBounds bool
	untimely     bool // Any delay at all.
	notaryFault  bool // A notary has been killed, or has had the wrong time.
	maxSkew      protocol.Instant

	polls    map[protocol.Hash]*poll // By root, until they are sealed.
	verified protocol.Verified
}

// An entry is an escrow, as its ledger has shown it.
type entry struct {
	protocol.Escrow
	ledger  string
	payment *facts
	payer   *machine // If a connector.
	in      *entry   // The escrow that this one forwards, if it has been shown,
	onward  []*entry // and those that forward this one.
	order   *order
}

type (
	place struct {
		ledger string
		cursor uint64
	}
	change struct {
		escrow protocol.EscrowID
		state  protocol.State
	}
	probe struct {
		from *process
		to   string
		tag  uint64
	}
	deed struct {
		node    string
		payment protocol.PaymentID
	}
)

// facts are what is known of one set of terms.
type facts struct {
	id        protocol.PaymentID
	hops      []*entry
	verdict   *bool
	accepted  protocol.Instant // When the receiver's signature first left its wallet.
	declined  bool
	withdrawn bool     // The receiver's wallet has promised never to sign.
	order     *order   // If known before any of the sender's escrows is shown.
	inTime    []string // The notaries that got the signature before the deadline.
}

func newAudit(w *world) *audit {
	return &audit{
		world: w, escrows: map[protocol.EscrowID]*entry{}, places: map[place]change{}, payments: map[protocol.PaymentID]*facts{},
		deadlines:  map[protocol.PaymentID]protocol.Instant{},
		committees: map[protocol.CommitteeID]*protocol.Committee{}, deeds: map[deed]cheats.How{}, reported: map[deed]string{},
		probes: map[probe]protocol.State{}, caughtUp: map[*machine]catchUp{}, early: newEarly(),
	}
}

func (a *audit) facts(id protocol.PaymentID) *facts {
	if a.payments[id] == nil {
		a.payments[id] = &facts{id: id}
	}
	return a.payments[id]
}

// overhear sees every message as it is sent, even one that will never arrive.
func (a *audit) overhear(from *machine, message wire.Value) {
	if _, leading := message.(*protocol.Leading); a.disaster != nil && !leading {
		a.disaster.noteUnpaid(message)
		return
	}
	switch m := message.(type) {
	case *replication.Piece:
		if m.BeginsSnapshot() {
			a.counts["ledger snapshots"]++
		}
	case *protocol.Lock:
		a.lockSent(m)
	case *protocol.Leading:
		from.term = max(from.term, m.Term)
	case *archive.Lent:
		a.counts["archives, pieces lent"] += min(len(m.Piece.Data), 1)
	case *protocol.Changes:
		if m.Missed {
			a.counts["streams beyond the horizon"]++
		}
		a.seeAll(from.Ledger, m.Escrows)
	case *protocol.Page:
		a.seeAll(from.Ledger, m.Escrows)
	case *protocol.Escrow:
		a.see(from.Ledger, m)
	case *protocol.Reply:
		a.overhear(from, m.Body)
	case *protocol.Request:
		a.overhear(from, m.Body)
	case *protocol.Verdicts:
		for _, p := range m.Leaves {
			if gap, path, carried := protocol.GapIn(p.Path); carried {
				a.absent(gap, &protocol.Certificate{Seal: m.Seal, Path: path}, p.Payment)
			}
			a.certified(p.Verdict(), &protocol.Certificate{Seal: m.Seal, Path: p.Path})
		}
	case *protocol.Ask:
		for _, terms := range m.Payments {
			a.deadlines[terms.ID()] = terms.Deadline
		}
	case *protocol.Submit:
		a.submitted(from, m)
	case *protocol.Votes:
		a.voted(m)
	case *protocol.Prepare:
		if o := a.bySlot[m.Key]; o != nil && from.Role == config.Wallet {
			a.facts(m.Terms.ID()).order = o
		}
	case *protocol.Consented:
		a.consents[m.Consent.Meets()] = m.Consent
	case *protocol.Progress:
		if from.Role == config.Wallet && m.Refusal == protocol.Withdrawn {
			a.facts(m.Payment).withdrawn = true
		}
	case *protocol.HandBack:
		if e := a.escrows[m.Escrow]; from.Role == config.Connector && e != nil && e.Payee == from.Name {
			a.handedBack(from, e)
		}
	case *protocol.Claim:
		if e := a.escrows[m.Escrow]; from.Role == config.Wallet && e != nil {
			a.signed(from, e.payment)
		}
	}
}

// delivered sees every message as a core takes it.
func (a *audit) delivered(to *process, from *machine, message wire.Value) {
	switch m := message.(type) {
	case *protocol.Submit:
		for _, r := range m.Responses() {
			if r.Accept && from.Name != flooder && to.clock() <= r.Terms.Deadline {
				f := a.facts(r.Terms.ID())
				f.inTime = append(f.inTime, to.Name)
			}
		}
	case *protocol.Lock:
		a.locked(to.Name, m)
	case *protocol.Changes:
		if m.Live {
			a.live(to)
		}
	case *protocol.Reply:
		if rows, ok := m.Body.(*protocol.Rows); ok {
			a.loaded(to, rows)
		}
		s, sighted := m.Body.(*protocol.Sighting)
		if was, ok := a.probes[probe{to, from.Name, m.Tag}]; ok && sighted && (!s.Found || was != protocol.Prepared && s.State != was) {
			a.breach("a read is never stale", "%s tells %s of %s, which was %s before it asked", from.Name, to.Name, describe(s), was)
		}
	}
}

// asked notes what the answer to a probe must know.
func (a *audit) asked(from *process, e node.Envelope) {
	if r, ok := e.Message.(*protocol.Request); ok {
		if m, ok := r.Body.(*protocol.Probe); ok && a.escrows[m.Escrow] != nil && a.escrows[m.Escrow].payment.id == m.Payment {
			a.probes[probe{from, e.To, r.Tag}] = a.escrows[m.Escrow].State
		}
	}
}

func (a *audit) seeAll(ledger string, escrows []protocol.Escrow) {
	for i := range escrows {
		a.see(ledger, &escrows[i])
	}
}

// see takes a ledger's word that an escrow is committed.
func (a *audit) see(ledger string, shown *protocol.Escrow) {
	at, is := place{ledger, shown.Cursor}, change{shown.ID, shown.State}
	if was, known := a.places[at]; known && was != is {
		a.breach("what is committed stays", "change %d of %s was %.8s %s, and is now %.8s %s",
			at.cursor, ledger, was.escrow, was.state, is.escrow, is.state)
	}
	a.places[at] = is
	e := a.escrows[shown.ID]
	switch {
	case e == nil:
		e = &entry{Escrow: *shown, ledger: ledger}
		a.escrows[e.ID], a.shown = e, append(a.shown, e)
		a.prepared(e)
	case e.Payee != shown.Payee || e.Amount != shown.Amount || e.Terms != shown.Terms || e.Expiry != shown.Expiry ||
		e.PreparedAt != shown.PreparedAt, e.State != protocol.Prepared && shown.State != protocol.Prepared && e.Cursor != shown.Cursor:
		a.breach("what is committed stays", "%s showed %s, and now shows %s", ledger, describe(&e.Escrow), describe(shown))
	case e.State != protocol.Prepared || shown.State == protocol.Prepared:
		return
	}
	e.Escrow = *shown
	if _, isFee := e.FeeFor(); !isFee && (e.State == protocol.Executed || e.State == protocol.Refunded) {
		a.settled(e)
	}
}

// prepared checks an escrow when it is first shown.
func (a *audit) prepared(e *entry) {
	e.payment = a.facts(e.Terms.ID())
	if isFlooder(e.Payer) {
		e.order = &order{dust: true}
		a.findOnward(e)
		return
	}
	if _, isFee := e.FeeFor(); isFee || e.State == protocol.Voided && a.payments[protocol.PaymentID(e.Key)] != nil {
		e.order = &order{} // It is a fee, or the receiver's record of a payment, and belongs to no customer's order.
		return
	}
	payer := a.named[e.Payer]
	if payer != nil && e.IsInscription() {
		e.order = &order{} // It is the trace of a connector's price.
		return
	}
	if payer != nil {
		e.payer = payer
		a.findIncoming(e)
	} else {
		payer = a.named[walletOf(e.ledger)]
		e.order = a.bySlot[e.Key]
		e.order.slots = append(e.order.slots, e)
	}
	if e.State == protocol.Voided {
		return
	}
	a.findOnward(e)
	e.payment.hops = append(e.payment.hops, e)
	a.counts["escrows"]++
	switch {
	case e.cheated(a):
	case !a.trusts(payer, &e.Terms):
		a.breach("money is locked only under trusted notaries", "%s does not trust the committee of %s", payer.Name, describe(&e.Escrow))
	case e.payer == nil && int64(e.Amount) > e.order.MaxCost:
		a.breach("a sender pays at most max_cost", "%s allows %d, and locked %d", e.order.Key, e.order.MaxCost, e.Amount)
	case e.payer == nil && e.order.Mode != client.Auto && e.order.Mode != client.Mode(e.Terms.Mode.String()):
		a.breach("a payment has the mode ordered", "%s is %s", e.order.Key, e.Terms.Mode)
	case e.payer == nil && e.Terms.Deadline != protocol.InstantOf(e.order.Deadline):
		a.breach("a payment has the deadline ordered", "%s has %s", e.order.Key, e.Terms.Deadline.Time())
	case e.payer == nil:
	case !a.askedEarly(e):
		a.checkPaid(e)
	}
}

// checkPaid checks that a connector's escrow has an incoming one that is worth it.
func (a *audit) checkPaid(e *entry) {
	switch {
	case e.in == nil:
		a.breach("a connector pays only when paid", "%s got nothing, and gave %s", e.Payer, describe(&e.Escrow))
	case e.in.Terms != e.Terms || e.in.Payee != e.Payer || e.in.Amount < price(e.payer, e):
		a.breach("a connector pays only when paid", "%s got %s, and gave %s", e.Payer, describe(&e.in.Escrow), describe(&e.Escrow))
	case e.Terms.Mode == protocol.Universal:
		a.checkGap(e)
	}
}

func (e *entry) cheated(a *audit) bool {
	if e.in != nil {
		return a.deeds[deed{e.Payer, e.in.payment.id}] != ""
	}
	return e.payer != nil && a.deeds[deed{e.Payer, a.locks[onwardSlot{e.Payer, e.Key}]}] != ""
}

// carriesAnOrder reports whether the escrow with some ID is a hop of a customer's payment, which no cheat has touched on its way there.
func (a *audit) carriesAnOrder(escrow string) bool {
	var id protocol.EscrowID
	if id.UnmarshalText([]byte(escrow)) != nil {
		return false
	}
	for hop := a.escrows[id]; hop != nil && !hop.cheated(a); hop = hop.in {
		if hop.order != nil {
			return a.byKey[hop.order.Key] == hop.order
		}
	}
	return false
}

// signedByTamperer reports whether a cheat on this route made itself the receiver, and signed for its own money.
func (e *entry) signedByTamperer(a *audit) bool {
	for hop := e; hop != nil; hop = hop.in {
		if hop.cheated(a) && a.directory.Holder(e.Terms.Signer()).Name == hop.Payer {
			return e.Acceptance != nil && e.Terms.Accepted(e.Acceptance)
		}
	}
	return false
}

func (a *audit) trusts(m *machine, terms *protocol.Terms) bool {
	if terms.Mode != protocol.Atomic {
		return true
	}
	committee, trust := a.committees[terms.Committee], m.config.Trust
	stranger := func(key protocol.PublicKey) bool { return trust.Notaries[a.directory.Identified(key).Name] != key }
	return committee != nil && len(committee.Members) > 3*trust.F && !slices.ContainsFunc(committee.Identities(), stranger)
}

func price(connector *machine, out *entry) protocol.Amount {
	p := connector.config.Connector.Pairs[0]
	return protocol.Amount((uint64(out.Amount)*p.Rate[0]+p.Rate[1]-1)/p.Rate[1]) + p.Fee
}

// signed checks that the receiver may sign.
func (a *audit) signed(wallet *machine, f *facts) {
	if f.accepted != 0 {
		return
	}
	f.accepted = a.now
	i := slices.IndexFunc(f.hops, func(e *entry) bool { return e.ledger == wallet.Ledger && e.delivers() })
	switch {
	case i < 0:
		a.breach("a receiver signs only for its money", "%s signed %.8s, which has no such escrow", wallet.Name, f.id)
	case f.withdrawn:
		a.breach("a withdrawn payment is never accepted", "%s signed %s", wallet.Name, f.hops[i].order.Key)
	case !f.hops[i].order.action.Signs():
		a.breach("a receiver signs only by choice", "%s signed %s", wallet.Name, f.hops[i].order.Key)
	case !a.trusts(wallet, &f.hops[i].Terms):
		a.breach("a receiver signs only under trusted notaries", "%s signed %s", wallet.Name, f.hops[i].order.Key)
	}
}

// delivers reports whether the escrow pays the receiver what was ordered.
func (e *entry) delivers() bool {
	return e.order.Receiver == e.ledger+":"+e.Payee &&
		slices.ContainsFunc(e.order.asked, func(o client.Order) bool { return e.order.meets(o.Amount, int64(e.Amount)) })
}

// certified takes note of a verdict, if its certificate is genuine.
func (a *audit) certified(v protocol.Verdict, proof *protocol.Certificate) {
	f, committee := a.facts(v.Payment), a.committees[proof.Seal.Committee]
	if (f.verdict == nil || *f.verdict != v.Execute) && committee != nil && proof.Proves(v, committee) {
		a.decided(f, v.Execute)
	}
}

// absent takes note of an abort by absence from a closing, if its certificate is genuine.
func (a *audit) absent(gap protocol.Gap, proof *protocol.Certificate, id protocol.PaymentID) {
	f, committee := a.facts(id), a.committees[proof.Seal.Committee]
	root, _ := protocol.Fold(gap.Leaf(), proof.Path)
	if committee != nil && gap.Covers(protocol.Rank{Deadline: a.deadlines[id], Payment: id}) && proof.Seal.Genuine(root, committee) {
		a.counts["aborts by absence from a closing"]++
		a.decided(f, false)
	}
}

func (a *audit) decided(f *facts, execute bool) {
	if f.verdict != nil && *f.verdict != execute {
		a.breach("an atomic payment has one outcome", "%.8s has both", f.id)
	}
	f.verdict = &execute
}

// genuine reports whether the acceptance that an escrow shows is its receiver's.
func (a *audit) genuine(e *entry) bool {
	check, ok := e.Verdict().Answered(e.Terms.Signer(), e.Acceptance)
	return ok && a.verified.All([]protocol.Check{check})
}

// settled checks an escrow when it is first shown executed or refunded.
func (a *audit) settled(e *entry) {
	f, executed := e.payment, e.State == protocol.Executed
	if executed && f.accepted == 0 && !e.signedByTamperer(a) {
		a.breach("money moves only on the receiver's signature", "%s executed without one", describe(&e.Escrow))
	}
	if executed && e.Acceptance != nil && !a.genuine(e) {
		a.breach("money moves only on the receiver's signature", "%s executed on a false one", describe(&e.Escrow))
	}
	if e.Terms.Mode == protocol.Atomic {
		a.decided(f, executed)
		absent := func(key protocol.PublicKey) bool { return !slices.Contains(f.inTime, a.directory.Identified(key).Name) }
		switch {
		case executed && f.accepted > e.Terms.Deadline+a.maxSkew:
			a.breach("a late signature aborts", "%s was signed %v late", e.order.Key, f.accepted.Sub(e.Terms.Deadline))
		case !executed && !f.declined && !a.notaryFault && !slices.ContainsFunc(a.committees[e.Terms.Committee].Identities(), absent):
			a.breach("a timely signature executes", "every notary had that of %s", e.order.Key)
		case a.spec.flooders != nil && !e.order.dust && e.SettledAt.Sub(e.Terms.Deadline) > refundBound:
			a.breach("no flood delays a refund", "%s settled %v after its deadline", e.order.Key, e.SettledAt.Sub(e.Terms.Deadline))
		}
	} else if executed && e.SettledAt >= e.Expiry {
		a.breach("an expired escrow refunds", "%s", describe(&e.Escrow))
	}
	if executed && e.payer != nil && !e.cheated(a) {
		a.checkPaid(e)
		a.checkPaidOnce(e)
	}
	a.checkLoss(e)
	for _, out := range e.onward {
		a.checkLoss(out)
	}
	twin := func(other *entry) bool {
		return other != e && other.order == e.order && other.State == protocol.Executed &&
			(other.payer == nil && e.payer == nil || other.delivers() && e.delivers())
	}
	if executed && slices.ContainsFunc(a.shown, twin) {
		a.breach("an order is paid once", "%s executed again on %s", e.order.Key, e.ledger)
	}
}

func (a *audit) checkLoss(out *entry) {
	switch {
	case out.in == nil || out.State != protocol.Executed || out.in.State != protocol.Refunded || out.cheated(a):
	case out.Terms.Mode == protocol.Universal && a.beyondBounds && out.in.SettledAt >= out.in.Expiry:
		a.losses = append(a.losses, deed{out.Payer, out.payment.id})
	default:
		a.breach("an honest connector loses nothing", "%s paid %s, and lost %s", out.Payer, describe(&out.Escrow), describe(&out.in.Escrow))
	}
}
