package send

import (
	"maps"
	"slices"

	"example.com/relay/protocol"
)

// A receiver's wallet tells its customer of a universal payment once we have said that its signature is kept.
// We say so when the first hop has ended, and our disk has synced what we saw of that.

// maxKept bounds the answers that one wallet may have waiting for our disk. It asks again for any that are dropped.
const maxKept = 1 << 15

type assurances struct {
	due     map[string][]protocol.PaymentID // By wallet.
	syncing bool
}

func (s *Sender) wantKept(from string, payments []protocol.PaymentID) {
	if s.started == 0 { // We do not know yet which first hops are held.
		return
	}
	for _, id := range payments[:min(len(payments), protocol.MaxSigned)] {
		if p := s.attempts[id]; p == nil || p.stage != preparing && p.stage != held {
			s.assurances.add(from, id)
		} else if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil && receiver.Name == from {
			p.wantsKept = true
		}
	}
}

// firstHopEnded answers the question that was waiting for that, if there is one.
func (s *Sender) firstHopEnded(p *payment) {
	if !p.wantsKept {
		return
	}
	p.wantsKept = false
	if receiver := s.market.WalletOf(p.Order.Receiver.Ledger); receiver != nil {
		s.assurances.add(receiver.Name, p.id)
	}
}

func (k *assurances) add(wallet string, id protocol.PaymentID) {
	if k.due == nil {
		k.due = map[string][]protocol.PaymentID{}
	}
	if len(k.due[wallet]) < maxKept {
		k.due[wallet] = append(k.due[wallet], id)
	}
}

// tellKept ends a round. All that fall due during one sync share the next.
func (s *Sender) tellKept() {
	due := s.assurances.due
	if len(due) == 0 || s.assurances.syncing {
		return
	}
	s.assurances = assurances{syncing: true}
	s.WhenSynced(func() {
		s.assurances.syncing = false
		for _, wallet := range slices.Sorted(maps.Keys(due)) {
			for some := range slices.Chunk(due[wallet], protocol.MaxSigned) {
				s.out.Send(wallet, &protocol.Kept{Payments: some})
			}
		}
	})
}
