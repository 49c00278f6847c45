package sim

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/ballot"
	"example.com/relay/protocol"
)

// A poll is a receiver's batch, and the votes that have been sent for it. The audit adds them
// up as an eavesdropper could, since a certificate binds its committee even if no ledger ever makes it.
type poll struct {
	verdicts []protocol.Verdict
	epochs   map[protocol.Hash][]*ballot.Ballot
}

func (a *audit) submitted(from *machine, m *protocol.Submit) {
	if from.Role != config.Wallet || len(m.Lines) == 0 {
		return
	}
	verdicts := m.Verdicts()
	for _, v := range verdicts {
		if f := a.facts(v.Payment); v.Execute {
			a.signed(from, f)
		} else {
			f.declined = true
		}
	}
	if a.polls == nil {
		a.polls = map[protocol.Hash]*poll{}
	}
	if root := protocol.NewTree(verdicts).Root(); m.Fast && a.polls[root] == nil {
		a.polls[root] = &poll{verdicts, map[protocol.Hash][]*ballot.Ballot{}}
	}
}

func (a *audit) voted(m *protocol.Votes) {
	c := a.committees[m.Committee]
	if c == nil || !m.Fast || !m.Valid() || m.Member < 0 || m.Member >= len(c.Members) {
		return
	}
	cast := ballot.New(m)
	for _, root := range m.Roots {
		p := a.polls[root]
		if p == nil {
			continue
		}
		if p.epochs[m.Epoch] == nil {
			p.epochs[m.Epoch] = make([]*ballot.Ballot, len(c.Members))
		}
		p.epochs[m.Epoch][m.Member] = cast
		if seal, _ := ballot.Seal(c, root, p.epochs[m.Epoch], &a.verified); seal != nil {
			delete(a.polls, root)
			for _, v := range p.verdicts {
				a.decided(a.facts(v.Payment), v.Execute)
			}
		}
	}
}
