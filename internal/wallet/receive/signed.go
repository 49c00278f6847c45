package receive

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A customer hears that a universal payment is paid when only our ledger has the signature. If that ledger is destroyed before
// the connectors have passed the signature on, we have the last copy. So whenever we lose the ledger, the origins get the latest ones.

const (
	// signedFor is how long after its last hop's expiry a signature is kept. By then no origin can use it.
	signedFor = time.Minute
	// maxSigned is over a second of the busiest wallet's payments, in 2 MB.
	maxSigned = 1 << 14
)

type signature struct {
	protocol.PaymentSignature
	origin string
	until  protocol.Instant
}

type signatures struct{ flow.Ring[signature] }

func (s *signatures) keep(now protocol.Instant, o *offer, settled *protocol.Escrow) {
	if o.signature == nil || settled.State != protocol.Executed {
		return
	}
	for s.Len() >= maxSigned || s.Len() > 0 && s.At(0).until <= now {
		s.Pop()
	}
	signed := protocol.PaymentSignature{Payment: o.id, Signature: *o.signature}
	s.Push(signature{signed, o.origin(), settled.Expiry.Add(signedFor)})
}

func (r *Receiver) shareSignatures() {
	if r.signatures.Len() == 0 || r.home.Live() {
		return
	}
	byOrigin := map[string][]protocol.PaymentSignature{}
	for r.signatures.Len() > 0 {
		if s := r.signatures.Pop(); r.now < s.until {
			byOrigin[s.origin] = append(byOrigin[s.origin], s.PaymentSignature)
		}
	}
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		for some := range slices.Chunk(byOrigin[origin], protocol.MaxSigned) {
			r.out.Send(origin, &protocol.Signed{Payments: some})
		}
	}
}
