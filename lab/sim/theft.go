package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is a wallet that tries to rob a connector which locks early. It is sender and receiver at once. It sends
// Locks, pays something or nothing, and then submits its acceptance with whatever it can pass off as consents.

// A deal is a pair of escrows: which of the thief's slots pays in, which of the connector's other ledgers pays out, and how much.
type deal struct {
	slot, ledger int
	out          protocol.Amount
}

// A trick is one way to steal. Each defeats one broken variant of lab/models/consent.pml.
type trick struct {
	locked, paid []deal
	unlisted     bool // The terms require only the thief's own consent.
	misquoted    bool // And the Lock says otherwise.
	universal    bool
	short        bool // It pays a cent, with the letter of the whole deal.
	otherTerms   bool // It pays under terms that it never accepts.
}

var (
	fortune = deal{out: 500}
	tricks  = map[string]trick{
		"pay-in-full":  {locked: []deal{fortune}, paid: []deal{fortune}}, // No theft, but it shows that the others fail for their own reasons.
		"never-pay":    {locked: []deal{fortune}},
		"unlisted":     {locked: []deal{fortune}, unlisted: true},
		"misquoted":    {locked: []deal{fortune}, unlisted: true, misquoted: true},
		"universal":    {locked: []deal{fortune}, universal: true},
		"other-letter": {locked: []deal{fortune}, paid: []deal{{out: 1}}},
		"short":        {locked: []deal{fortune}, paid: []deal{fortune}, short: true},
		"two-slots":    {locked: []deal{fortune, {slot: 1, out: 500}}, paid: []deal{fortune}},
		"two-ledgers":  {locked: []deal{fortune, {ledger: 1, out: 500}}, paid: []deal{fortune}},
		"other-terms":  {locked: []deal{fortune}, paid: []deal{fortune}, otherTerms: true},
	}
	trickNames = slices.Sorted(maps.Keys(tricks))
)

type theft struct {
	*machine // The thief.
	trick
	name     string
	victim   connectorSpec
	terms    protocol.Terms
	required []protocol.Consent // With no proofs.
}

// steal returns the steps of a theft from a connector by its first ledger's wallet.
func (w *world) steal(name string, victim connectorSpec, committee protocol.CommitteeID, deadline protocol.Instant) (steps []func()) {
	w.counts["thefts tried"]++
	t := &theft{machine: w.named[walletOf(victim.ledgers[0])], trick: tricks[name], name: fmt.Sprint(name, w.counts["thefts tried"]), victim: victim}
	t.terms = protocol.Terms{
		Mode: protocol.Atomic, Committee: committee, Deadline: deadline, Receiver: t.key().Public().Key(), Details: protocol.KeyOf(t.name),
	}
	if t.universal {
		t.terms.Mode, t.terms.Committee = protocol.Universal, protocol.CommitteeID{}
	}
	if t.universal {
		steps = append(steps, t.accept) // It will have to race, so it makes its link to that ledger first.
	}
	for _, d := range t.locked {
		t.required = append(t.required, t.consentTo(d))
		steps = append(steps, func() { t.lock(d) })
	}
	if t.unlisted {
		t.required = []protocol.Consent{{Key: t.key().Public()}}
	}
	t.terms.Consents = protocol.ConsentsOf(t.requirements())
	for _, d := range t.paid {
		steps = append(steps, func() { t.pay(d) })
	}
	return append(steps, t.accept)
}

func (t *theft) key() protocol.PrivateKey { return t.config.Signer(t.now) }

func (t *theft) requirements() (hashes []protocol.Hash) {
	for _, c := range t.required {
		hashes = append(hashes, c.Meets())
	}
	return hashes
}

func (t *theft) slot(d deal) protocol.Slot {
	return protocol.Slot{Payer: "0", Key: protocol.KeyOf(fmt.Sprint(t.name, "/", d.slot))}
}

func (t *theft) hops(d deal) (incoming protocol.EscrowID, in, out protocol.Hop) {
	onward := t.victim.ledgers[1:]
	in = protocol.Hop{Ledger: t.Ledger, Payee: t.victim.name, Amount: 2*d.out + 10}
	out = protocol.Hop{Ledger: onward[d.ledger%len(onward)], Payee: "0", Amount: d.out}
	if t.universal {
		in.Expiry, out.Expiry = t.terms.Deadline.Add(time.Minute), t.terms.Deadline
	}
	return t.slot(d).On(in.Ledger), in, out
}

func (t *theft) consentTo(d deal) protocol.Consent {
	return protocol.Consent{Key: t.named[t.victim.name].config.Signer(t.now).Public(), Link: protocol.Link(t.hops(d))}
}

// route has the connector's consent come to the thief.
func (t *theft) route(terms *protocol.Terms, d deal) protocol.Route {
	incoming, _, out := t.hops(d)
	leg := &protocol.Leg{Out: out, Destination: t.Ledger, Consent: new(t.consentTo(d).Key)}
	letter := protocol.NewPostbox(t.key()).Seal(*leg.Consent, terms.ID(), incoming, leg)
	return protocol.Route{Origin: t.Name, Letters: [][]byte{letter, []byte("for nobody")}}
}

// order is what the audit knows a thief's escrows by.
func (t *theft) order(terms *protocol.Terms) *order {
	o := &order{Order: client.Order{Key: t.name, MaxCost: customerBalance, Mode: client.Auto, Deadline: terms.Deadline.Time()}, dust: true}
	f := t.audit.facts(terms.ID())
	f.order, f.declined = o, true // Nobody owes it an execute.
	return o
}

func (t *theft) tell(to *machine, message wire.Value) {
	if t.running() && to != nil {
		t.inject(to, message)
	}
}

func (t *theft) command(ledger string, body wire.Value) {
	for _, replica := range t.replicas(ledger) {
		t.tell(replica, &protocol.Request{Tag: ownTags, Body: body})
	}
}

func (t *theft) lock(d deal) {
	incoming, in, _ := t.hops(d)
	m := &protocol.Lock{Terms: t.terms, Incoming: incoming, In: in, Route: t.route(&t.terms, d), Requirements: t.requirements()}
	if t.misquoted {
		m.Requirements = []protocol.Hash{new(t.consentTo(d)).Meets()}
	}
	t.order(&t.terms)
	t.tell(t.named[t.victim.name], m)
	for i := 0; t.universal && i < 40; i++ {
		t.after(time.Duration(i)*2*ms, t.accept) // Before the payee's wallet can hand it back.
	}
}

func (t *theft) pay(d deal) {
	_, in, _ := t.hops(d)
	m := &protocol.Prepare{Slot: t.slot(d), Payee: in.Payee, Amount: in.Amount, Terms: t.terms, Expiry: in.Expiry}
	if t.short {
		m.Amount = 1
	}
	if t.otherTerms {
		m.Terms.Deadline--
	}
	m.Route, t.bySlot[m.Key] = t.route(&m.Terms, d), t.order(&m.Terms)
	t.command(t.Ledger, m)
}

// accept submits the acceptance three times: with no consents, with those that look right, and with forgeries for the rest.
func (t *theft) accept() {
	id := t.terms.ID()
	t.audit.facts(id).accepted = t.now
	if t.universal {
		incoming, _, out := t.hops(fortune)
		t.command(out.Ledger, &protocol.Claim{Escrow: t.terms.Onward(incoming, t.victim.name).On(out.Ledger), Signature: t.key().Sign(id.Acceptance())})
		return
	}
	var heard, all []protocol.Consent
	for _, need := range t.required {
		if consent, ok := t.audit.consents[need.Meets()]; ok {
			heard, all = append(heard, consent), append(all, consent)
			continue
		}
		forged := &protocol.Consented{Payment: id, Consent: need}
		t.key().SignConsents([]*protocol.Consented{forged})
		forged.Consent.Key = need.Key
		all = append(all, forged.Consent)
	}
	for i, consents := range [][]protocol.Consent{nil, heard, all} {
		m := t.key().Submit(protocol.Response{Terms: t.terms, Accept: true, Consents: consents, Ledgers: t.victim.ledgers})
		t.after(time.Duration(i)*100*ms, func() {
			for _, member := range t.audit.committees[t.terms.Committee].Members {
				t.tell(t.named[t.directory.Identified(member.Identity).Name], m)
			}
		})
	}
}

// committee is that of the latest atomic escrow, or zero.
func (a *audit) committee() protocol.CommitteeID {
	for _, e := range slices.Backward(a.shown) {
		if e.Terms.Mode == protocol.Atomic {
			return e.Terms.Committee
		}
	}
	return protocol.CommitteeID{}
}

// drawThefts has some wallets try a trick each, among whatever else befalls their victims.
func (p *plot) drawThefts() {
	for n := p.rand.IntN(4); p.cheating && n > 0; n-- {
		const longest = 300 * ms
		start, gap := p.between(0, p.span), p.between(0, longest)
		p.end = max(p.end, p.now.Add(start+8*longest))
		p.after(start, func() {
			victim, terms := pick(p.world, p.spec.connectors), protocol.Terms{Mode: protocol.Atomic, Committee: p.audit.committee()}
			if !p.audit.trusts(p.named[walletOf(victim.ledgers[0])], &terms) {
				return // Even a thief is careful of its own money.
			}
			for i, step := range p.steal(pick(p.world, trickNames), victim, terms.Committee, p.now.Add(3*time.Second)) {
				p.after(time.Duration(i)*gap, step)
			}
		})
	}
}
