package cheats

import (
	"cmp"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Notary makes a notary's core cheat. The core is kept from hearing of a
// payment, and whatever is said of it is made up here and signed with the
// notary's key. The core goes on taking part in the log, unless Consensus sees to that.
func Notary(core node.Core, c *config.Node, will Will) node.Core {
	return &crookedNotary{core: core, config: c, will: will, payments: map[protocol.PaymentID]How{}, leaders: map[string]string{}}
}

type crookedNotary struct {
	core   node.Core
	config *config.Node
	will   Will
	out    node.Outbox

	payments map[protocol.PaymentID]How // Those that it cheats on.
	leaders  map[string]string          // By ledger.
	seats    []*seat
}

// A seat is what the core's own entries give away about its place on a committee.
type seat struct {
	latest    notary.Entry
	peers     []string
	unsent    [2][]notary.Observation // For each half of the peers.
	collector *collector              // Nil unless the place is the first.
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
		how := n.how(now, m.Terms.ID())
		if how == "" {
			break
		}
		var ledgers []string
		for _, id := range m.Ledgers {
			if leader := n.leaders[id]; leader != "" {
				ledgers = append(ledgers, leader)
			}
		}
		n.will.Count("answers_ignored")
		timely := m.Accept && now <= m.Terms.Deadline
		n.testify(how, &m.Terms, timely, m.Signature, ledgers)
		if s := n.seat(m.Terms.Committee); s == nil || s.collector == nil || !s.collector.take(now, how, answer{m, timely, ledgers}) {
			return nil
		}
	case *notary.Countersignature:
		if s := n.seat(m.Committee); s != nil && s.collector != nil {
			s.collector.count(n.place(s, from), len(s.peers)+1, m)
		}
	case *protocol.Ask:
		return &protocol.Ask{Payments: slices.DeleteFunc(slices.Clone(m.Payments), func(t protocol.Terms) bool {
			how := n.how(now, t.ID())
			if how == "" || how == Censor {
				return false
			}
			n.testify(how, &t, false, n.config.Key.Sign(t.ID().Acceptance()), []string{from})
			return true
		})}
	case *notary.Batch:
		return n.countersign(now, from, *m)
	case *notary.Entry:
		// What never reaches its log is missing from the blocks that it proposes.
		if slices.ContainsFunc(m.Observations, func(o notary.Observation) bool {
			return o.Finding == notary.Accepted && n.how(now, o.Payment(m.Committee)) == Censor
		}) {
			n.will.Count("entries_censored")
			return nil
		}
	}
	return input
}

// place is a peer's on a committee whose first member this notary is. Members are in the order of their keys.
func (n *crookedNotary) place(s *seat, peer string) int {
	place, key := 1, n.config.Network.Member(peer).Identity()
	for _, other := range s.peers {
		if n.config.Network.Member(other).Identity().Compare(key) < 0 {
			place++
		}
	}
	return place
}

// countersign answers the collector as the batch's first cheat says, and returns
// the rest of the batch for the core. The one that equivocates does sign, and so
// helps to seal what it tells half of the members that it is against.
func (n *crookedNotary) countersign(now protocol.Instant, collector string, m notary.Batch) *notary.Batch {
	var first How
	var verdicts []protocol.Verdict
	m.Items = slices.DeleteFunc(slices.Clone(m.Items), func(item notary.Item) bool {
		id := item.Payment(m.Committee)
		how := n.how(now, id)
		first, verdicts = cmp.Or(first, how), append(verdicts, item.Verdict(id))
		return how != ""
	})
	if first == Lie || first == Equivocate {
		seal := protocol.Seal{
			Committee: m.Committee, Unanimous: first == Equivocate, Height: m.Epoch, Root: protocol.NewTree(verdicts, m.History).Root(),
		}
		n.out.Send(collector, &notary.Countersignature{
			Within: m.Within, Root: seal.Root, Signed: true, Signature: n.config.Key.Sign(seal.Statement()),
		})
		n.will.Count("batches_signed_falsely")
	}
	return &m
}

// testify makes up observations for the other members, and verdicts for some ledgers' leaders.
func (n *crookedNotary) testify(how How, t *protocol.Terms, timely bool, signature protocol.Signature, ledgers []string) {
	s := n.seat(t.Committee)
	if s == nil || how != Lie && how != Equivocate {
		return
	}
	yes, no := notary.Observe(t, notary.Accepted, signature), notary.Observe(t, notary.Lapsed, protocol.Signature{})
	stories := [2]notary.Observation{yes, no}
	if how == Lie && timely {
		stories[0] = no
	} else if how == Lie {
		stories[1] = yes
	}
	for half, o := range stories {
		s.unsent[half] = append(s.unsent[half], o)
		verdict := o.Verdict(t.ID())
		seal := protocol.Seal{Committee: t.Committee, Height: s.latest.Seen + 1, Root: verdict.Leaf()}
		seal.Votes = []protocol.Vote{{Member: s.latest.Member, Signature: n.config.Key.Sign(seal.Statement())}}
		for i := half; i < len(ledgers); i += 2 {
			n.out.Send(ledgers[i], &protocol.Verdicts{Seal: seal, Proven: []protocol.Proven{{Verdict: verdict}}})
			n.will.Count("verdicts_forged")
		}
	}
}

func (n *crookedNotary) Ready(now protocol.Instant) node.Effects {
	effects, honest := n.core.Ready(now), n.honest()
	for _, e := range effects.Send {
		switch m := e.Message.(type) {
		case *notary.Entry:
			n.learn(e.To, m)
		case *notary.Batch:
			if s := n.seat(m.Committee); s != nil {
				s.collector.model = m
			}
		}
	}
	if honest {
		return effects
	}
	for _, s := range n.seats {
		for half, observations := range s.unsent {
			for some := range slices.Chunk(observations, 256) {
				latest := s.latest
				entry := n.sign(notary.Entry{Within: latest.Within, Member: latest.Member, Life: latest.Life, Seen: latest.Seen}, some)
				for i := half; i < len(s.peers); i += 2 {
					n.out.Send(s.peers[i], entry)
				}
				n.will.Count("entries_made_up")
			}
		}
		s.unsent = [2][]notary.Observation{}
		if s.collector != nil {
			s.collector.flush(now, s.peers)
		}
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

func (n *crookedNotary) learn(peer string, entry *notary.Entry) {
	s := n.seat(entry.Committee)
	if s == nil {
		s = new(seat)
		n.seats = append(n.seats, s)
		if entry.Member == 0 {
			s.collector = &collector{key: n.config.Key, will: &n.will, out: &n.out}
		}
	}
	s.latest = *entry
	if !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
}

func (n *crookedNotary) sign(e notary.Entry, observations []notary.Observation) *notary.Entry {
	e.Observations = observations
	e.Signature = n.config.Key.Sign(e.Digest())
	return &e
}

// rewrite takes out of the core's message whatever it has learned from the log after all.
func (n *crookedNotary) rewrite(e node.Envelope) wire.Value {
	switch m := e.Message.(type) {
	case *notary.Entry:
		kept := slices.DeleteFunc(slices.Clone(m.Observations), func(o notary.Observation) bool {
			how := n.payments[o.Payment(m.Committee)]
			return how != "" && (how != Censor || o.Finding == notary.Accepted)
		})
		if len(kept) < len(m.Observations) {
			return n.sign(*m, kept)
		}
	case *protocol.Verdicts:
		kept := slices.DeleteFunc(slices.Clone(m.Proven), func(p protocol.Proven) bool {
			how := n.payments[p.Verdict.Payment]
			return how != "" && how != Censor
		})
		if len(kept) < len(m.Proven) {
			n.will.Count("deliveries_withheld")
		}
		if len(kept) == 0 {
			return nil
		}
		return &protocol.Verdicts{Seal: m.Seal, Proven: kept}
	case *notary.Batch:
		if slices.ContainsFunc(m.Items, func(item notary.Item) bool { return n.payments[item.Payment(m.Committee)] != "" }) {
			return nil // It was only wanted as a model.
		}
	case *notary.Endorsement:
		return n.endorse(e.To, *m)
	}
	return e.Message
}

// endorse throws the dice for a whole page, since one signature covers all its payments.
func (n *crookedNotary) endorse(to string, m notary.Endorsement) wire.Value {
	wants, s := n.will.Wants(), n.seat(m.Committee)
	if len(wants) == 0 || s == nil {
		return &m
	}
	page := protocol.Digest("relay/lab page", &m.Committee, &m.Page)
	switch how := wants[n.will.dice(protocol.PaymentID(page), "how", len(wants))]; {
	case how == Silent:
		n.will.Count("endorsements_withheld")
		return nil
	case how == Lie, how == Equivocate && slices.Index(s.peers, to)%2 == 1:
		n.will.Count("endorsements_spoiled")
		m.Signature = n.config.Key.Sign(page)
	}
	return &m
}
