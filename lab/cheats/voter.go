package cheats

import (
	"slices"

	"example.com/relay/protocol"
)

// A poll is a receiver's batch that a notary cheats on, as a voter and perhaps as its carrier. It never puts the seal in the log.
type poll struct {
	*protocol.Submit
	verdicts []protocol.Verdict
	tree     protocol.Tree
	leaders  [][]string // Of each response's ledgers.
}

// takeTurn gives a batch's first payment, and so its vote, the next of the cheats. Carriers and mere voters cheat otherwise, so each has its own turns.
func (n *crookedNotary) takeTurn(now protocol.Instant, s *seat, p *poll) {
	first, carries := p.verdicts[0].Payment, p.Carrier == s.latest.Member
	if wants := n.will.Wants(); len(wants) > 0 && n.payments[first] == "" {
		n.payments[first] = wants[n.turns[carries]%len(wants)]
		n.turns[carries]++
		n.will.Decide(Deed{now, first, n.payments[first]})
	}
}

// vote does with a batch as a cheat says.
func (n *crookedNotary) vote(how How, s *seat, p *poll) {
	root, carries := p.tree.Root(), p.Carrier == s.latest.Member
	votes := protocol.Votes{Committee: p.Committee, Fast: true, Epoch: s.epoch, Roots: []protocol.Hash{root}, Member: s.latest.Member}
	seal := votes.Seal()
	votes.Signature = n.config.Key.Sign(seal.Statement(votes.Tree().Root()))
	spoiled := votes
	spoiled.Signature = n.config.Key.Sign(root)
	leaders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.leaders...))))
	switch {
	case how == Silent && carries: // Everyone has all the votes, and no ledger knows what they are for.
		n.tell(p, votes, s.peers, leaders)
		n.will.Count("leaves_withheld")
	case how == Silent: // The members have a seal, and so ask nothing of the log.
		n.tell(p, votes, s.peers, nil)
		n.will.Count("votes_withheld")
	case how == Lie && carries:
		n.carry(p, leaders, true)
		n.tell(p, votes, s.peers, leaders)
		n.will.Count("leaves_falsified")
	case how == Lie:
		n.tell(p, spoiled, s.peers, leaders)
		n.will.Count("votes_spoiled")
	case how == Equivocate: // One ledger alone gets a certificate, of what the log is told that this member is against.
		half, first := len(s.peers)/2, min(len(leaders), 1)
		n.carry(p, leaders[:first], false)
		n.tell(p, votes, s.peers[:half], leaders[:first])
		n.tell(p, spoiled, s.peers[half:], leaders[first:])
		n.will.Count("votes_leaked")
	}
}

func (n *crookedNotary) tell(p *poll, votes protocol.Votes, peers, leaders []string) {
	for _, peer := range peers {
		n.out.Send(peer, &votes)
	}
	for _, leader := range leaders {
		m := votes
		for i := range p.Lines {
			if slices.Contains(p.leaders[i], leader) {
				m.Payments = append(m.Payments, p.verdicts[i].Payment)
			}
		}
		n.out.Send(leader, &m)
	}
}

// carry sends some ledgers a batch's leaves. A lie turns each round, or gives it a false acceptance.
func (n *crookedNotary) carry(p *poll, leaders []string, lie bool) {
	m := &protocol.Leaves{Committee: p.Committee, Root: p.tree.Root()}
	for i, v := range p.verdicts {
		leaf := protocol.Leaf{Payment: v.Payment, Execute: v.Execute, Path: p.tree.Path(i)}
		leaf.Acceptance = &protocol.Proof{Path: leaf.Path, Signature: p.Signature}
		switch {
		case !lie:
		case v.Execute && n.will.dice(v.Payment, "leaf", 2) == 0:
			leaf.Acceptance.Signature = n.config.Key.Sign(protocol.Answers(m.Root))
		default:
			leaf.Execute = !leaf.Execute
		}
		m.Leaves = append(m.Leaves, leaf)
	}
	for _, leader := range leaders {
		n.out.Send(leader, m)
	}
}
