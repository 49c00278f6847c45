package notary

import (
	"slices"
	"time"

	"example.com/relay/protocol"
)

// A collector that is far from most members is likely far from wallets and ledgers
// too, and a verdict then crosses that distance four times. So it names a deputy
// among the many, who also gets every countersignature and delivers the seal: two crossings.

const (
	// farTrip is how much later than its own the collector must get a majority's signatures,
	// farBatches times in a row, to take itself for far away. A busy machine is not so steady.
	farTrip    = 120 * time.Millisecond
	farBatches = 4
)

type deputising struct {
	deputy  int // As last named. The collector's own place means nobody.
	streak  int
	deputed map[protocol.Hash]votes // By root. They may overtake their batch.
}

// gauge is told of each signature that the collector gets.
func (s *seat) gauge(b *batch, from int) {
	switch signed := len(b.votes.list()); {
	case from == s.me:
		b.signed = s.clock
	case signed != len(s.names)/2+1:
	case b.signed == 0 || s.clock.Sub(b.signed) < farTrip:
		s.deputy, s.streak = collector, 0
	default:
		if s.streak++; s.streak == farBatches {
			s.deputy = from
		}
	}
}

// depute gives a batch's deputy a copy of this member's countersignature.
func (s *seat) depute(b *batch, m *Countersignature) {
	switch {
	case b.deputy == collector || !m.Signed:
	case b.deputy == s.me:
		s.deputise(s.me, m)
	default:
		s.out.Send(s.names[b.deputy], m)
	}
}

func (s *seat) deputise(from int, m *Countersignature) {
	if s.deputed == nil || len(s.deputed) >= maxBatches {
		s.deputed = map[protocol.Hash]votes{}
	}
	if s.deputed[m.Root] == nil {
		s.deputed[m.Root] = make(votes, len(s.names))
	}
	signatures := s.deputed[m.Root]
	signatures[from] = &m.Signature
	if b := s.openBatch(m.Root); b != nil && !slices.Contains(signatures, nil) {
		delete(s.deputed, m.Root)
		seal := b.Seal
		seal.Votes = signatures.list()
		s.sealed(b, seal) // If it is not good, the collector will say so.
	}
}
