package cheats

import (
	"cmp"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Notary makes a notary's core cheat. The core is kept from hearing of a
// payment, and whatever is said of it is made up here and signed with the
// notary's key. The core goes on taking part in the log, unless Consensus sees to that.
func Notary(core node.Core, c *config.Node, will Will) node.Core {
	return &crookedNotary{core: core, config: c, will: will, payments: map[protocol.PaymentID]How{}, leaders: map[string]string{}, turns: map[bool]int{}}
}

type crookedNotary struct {
	core   node.Core
	config *config.Node
	will   Will
	out    node.Outbox

	payments map[protocol.PaymentID]How // Those that it cheats on.
	leaders  map[string]string          // By ledger.
	seats    []*seat
	turns    map[bool]int // The votes that it has cheated on, by whether it was the carrier.
}

// A seat is what the core's own entries give away about its place on a committee.
type seat struct {
	latest tally.Entry
	peers  []string
	unsent [2][]tally.Observation // For each half of the peers.
	epoch  protocol.Hash          // As another member last voted.
}

func (n *crookedNotary) seat(id protocol.CommitteeID) *seat {
	for _, s := range n.seats {
		if s.latest.Committee == id {
			return s
		}
	}
	return nil
}

func (n *crookedNotary) how(now protocol.Instant, id protocol.PaymentID) How {
	if n.payments[id] == "" {
		if how := n.will.choose(now, id); how != "" {
			n.payments[id] = how
		}
	}
	return n.payments[id]
}

// honest spares the cost of looking into messages before there is anything to cheat on.
func (n *crookedNotary) honest() bool { return len(n.payments) == 0 && len(n.will.Wants()) == 0 }

func (n *crookedNotary) Step(now protocol.Instant, from string, input any) {
	if _, ok := input.(*protocol.WatchVerdicts); ok {
		n.leaders[n.config.Network.Member(from).Ledger] = from
	}
	if m, ok := input.(*protocol.Votes); ok && n.seat(m.Committee) != nil {
		n.seat(m.Committee).epoch = m.Epoch
	}
	if !n.honest() {
		input = n.sift(now, from, input)
	}
	if input != nil {
		n.core.Step(now, from, input)
	}
}

// sift returns what the core may hear of an input.
func (n *crookedNotary) sift(now protocol.Instant, from string, input any) any {
	switch m := input.(type) {
	case *protocol.Submit:
		if n.answer(now, m) {
			return nil
		}
	case *protocol.Ask:
		return &protocol.Ask{Payments: slices.DeleteFunc(slices.Clone(m.Payments), func(t protocol.Terms) bool {
			how := n.how(now, t.ID())
			if how == "" || how == Censor {
				return false
			}
			n.testify(how, &t, false, &protocol.Proof{Signature: n.config.Key.Sign(t.ID().Acceptance())}, []string{from})
			return true
		})}
	case *tally.Entry:
		// What never reaches its log is missing from the blocks that it proposes. That costs it its
		// turns, so until its links have censored a block it leaves them something to censor.
		if !n.will.biding(m.Committee) && slices.ContainsFunc(m.Said(), func(o tally.Observation) bool {
			return o.Finding == tally.Accepted && n.how(now, o.Payment(m.Committee)) == Censor
		}) {
			n.will.Count("entries_censored")
			return nil
		}
	}
	return input
}

// answer reports whether the notary cheats on a batch. One signature covers it all, so the
// core then hears of none of it, and the vote goes as its first cheat says.
func (n *crookedNotary) answer(now protocol.Instant, m *protocol.Submit) bool {
	if len(m.Lines) == 0 {
		return false
	}
	var first How
	p := &poll{Submit: m, verdicts: m.Verdicts()}
	p.tree = protocol.NewTree(p.verdicts)
	if s := n.seat(m.Committee); s != nil && m.Fast && n.will.InTurn {
		n.takeTurn(now, s, p)
	}
	for i, r := range m.Responses() {
		var leaders []string
		for _, id := range r.Ledgers {
			if leader := n.leaders[id]; leader != "" {
				leaders = append(leaders, leader)
			}
		}
		p.leaders = append(p.leaders, leaders)
		if how := n.how(now, r.Terms.ID()); how != "" {
			first = cmp.Or(first, how)
			n.will.Count("answers_ignored")
			n.testify(how, &r.Terms, r.Accept && now <= r.Terms.Deadline, &protocol.Proof{Path: p.tree.Path(i), Signature: m.Signature}, leaders)
		}
	}
	if s := n.seat(m.Committee); s != nil && m.Fast {
		n.vote(first, s, p)
	}
	return first != ""
}

// testify makes up observations for the other members, and verdicts for some ledgers' leaders.
func (n *crookedNotary) testify(how How, t *protocol.Terms, timely bool, proof *protocol.Proof, ledgers []string) {
	s := n.seat(t.Committee)
	if s == nil || how != Lie && how != Equivocate {
		return
	}
	yes, no := tally.Observe(t, tally.Accepted, proof), tally.Observe(t, tally.Lapsed, nil)
	stories := [2]tally.Observation{yes, no}
	if how == Lie && timely {
		stories[0] = no
	} else if how == Lie {
		stories[1] = yes
	}
	for half, o := range stories {
		s.unsent[half] = append(s.unsent[half], o)
		verdict := o.Verdict(t.ID())
		seal := protocol.Seal{Committee: t.Committee, Height: s.latest.Seen + 1}
		seal.Votes = []protocol.Vote{{Member: s.latest.Member, Signature: n.config.Key.Sign(seal.Statement(verdict.Leaf()))}}
		for i := half; i < len(ledgers); i += 2 {
			n.out.Send(ledgers[i], &protocol.Verdicts{Seal: seal, Leaves: []protocol.Leaf{{Payment: verdict.Payment, Execute: verdict.Execute, Acceptance: o.Proof}}})
			n.will.Count("verdicts_forged")
		}
	}
}

func (n *crookedNotary) Ready(now protocol.Instant) node.Effects {
	effects, honest := n.core.Ready(now), n.honest()
	for _, e := range effects.Send {
		if m, ok := e.Message.(*tally.Entry); ok {
			n.learn(e.To, m)
		}
	}
	if honest {
		return effects
	}
	for _, s := range n.seats {
		for half, observations := range s.unsent {
			for some := range slices.Chunk(observations, 256) {
				latest := s.latest
				entry := n.sign(tally.Entry{Committee: latest.Committee, Member: latest.Member, Life: latest.Life, Seen: latest.Seen}, some)
				for i := half; i < len(s.peers); i += 2 {
					n.out.Send(s.peers[i], entry)
				}
				n.will.Count("entries_made_up")
			}
		}
		s.unsent = [2][]tally.Observation{}
	}
	send := slices.Clone(n.out.Take().Send)
	for _, e := range effects.Send {
		e.Message = n.rewrite(e)
		if e.Message != nil {
			send = append(send, e)
		}
	}
	effects.Send = send
	return effects
}

func (n *crookedNotary) learn(peer string, entry *tally.Entry) {
	s := n.seat(entry.Committee)
	if s == nil {
		s = new(seat)
		n.seats = append(n.seats, s)
	}
	s.latest = *entry
	if !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
}

func (n *crookedNotary) sign(e tally.Entry, observations []tally.Observation) *tally.Entry {
	e.Observations, e.Parts = observations, nil
	e.Signature = n.config.Key.Sign(e.Digest())
	return &e
}

// rewrite takes out of the core's message whatever it has learned from the log after all.
func (n *crookedNotary) rewrite(e node.Envelope) wire.Value {
	switch m := e.Message.(type) {
	case *tally.Entry:
		kept := slices.DeleteFunc(slices.Clone(m.Said()), func(o tally.Observation) bool {
			how := n.payments[o.Payment(m.Committee)]
			return how != "" && (how != Censor || o.Finding == tally.Accepted)
		})
		if len(kept) < len(m.Said()) {
			return n.sign(*m, kept)
		}
	case *protocol.Verdicts:
		kept := slices.DeleteFunc(slices.Clone(m.Leaves), func(p protocol.Leaf) bool {
			how := n.payments[p.Payment]
			return how != "" && how != Censor
		})
		if len(kept) < len(m.Leaves) {
			n.will.Count("deliveries_withheld")
		}
		if len(kept) == 0 {
			return nil
		}
		return &protocol.Verdicts{Seal: m.Seal, Leaves: kept}
	case *protocol.Votes:
		if !m.Fast { // Its endorsement of a page that others have decided.
			votes := *m
			if signature := n.endorse(e.To, m.Committee, m.Height, m.Signature); signature != nil {
				votes.Signature = *signature
				return &votes
			}
			return nil
		}
	case *deliver.Endorsement:
		endorsement := *m
		if signature := n.endorse(e.To, m.Committee, m.Height, m.Signature); signature != nil {
			endorsement.Signature = *signature
			return &endorsement
		}
		return nil
	}
	return e.Message
}

// endorse throws the dice for the pages of a whole height, since one signature covers many payments. It returns nil to withhold that.
func (n *crookedNotary) endorse(to string, committee protocol.CommitteeID, height uint64, signature protocol.Signature) *protocol.Signature {
	wants, s := n.will.Wants(), n.seat(committee)
	if len(wants) == 0 || s == nil {
		return &signature
	}
	page := protocol.Digest("relay/lab page", &committee, &height)
	switch how := wants[n.will.dice(protocol.PaymentID(page), "how", len(wants))]; {
	case how == Silent:
		n.will.Count("endorsements_withheld")
		return nil
	case how == Lie, how == Equivocate && slices.Index(s.peers, to)%2 != 0:
		n.will.Count("endorsements_spoiled")
		signature = n.config.Key.Sign(page)
	}
	return &signature
}
