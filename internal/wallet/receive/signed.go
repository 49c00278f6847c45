package receive

import (
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A customer hears that a universal payment is paid when only our ledger has the signature. If that ledger is destroyed before
// the connectors have passed the signature on, we have the last copy. We may die with the ledger, so each origin gets a spare at once.
// An origin may forget those, so it can ask again, and whenever we lose the ledger it gets the latest ones unasked.

const (
	// signedFor is how long after its last hop's expiry a signature is sent unasked. By then only a restored origin can use it.
	signedFor = time.Minute
	// maxSigned is over a second of the busiest wallet's payments.
	maxSigned = 1 << 14
	// signedSize holds as many on the disk.
	signedSize = 400 * maxSigned
)

type signature struct {
	protocol.PaymentSignature
	origin string // Empty in the record of a refund.
	until  protocol.Instant
	escrow protocol.EscrowID
}

func init() { wire.Stored[signature]("signature of a received payment", 1) }

func (s *signature) Code(c *wire.Coder) {
	c.Fields(&s.PaymentSignature, &s.origin, &s.until, &s.escrow)
}

type signatures struct {
	file    localcopy.Jotter
	reading bool
	unread  [][]byte        // Its records that we have yet to recall.
	asked   map[string]bool // The origins that have asked for one that may be among those.
	saving  signature
	buf     []byte

	kept  flow.Ring[signature]
	fresh []signature // Of this round.
	// Each has a serial. These are those of the oldest that is kept, and of the first since we last lost the ledger.
	serials        map[protocol.PaymentID]int
	oldest, unsent int

	// The ledger's latest word, its tree, and the place of each leaf.
	payouts *protocol.Payouts
	tree    protocol.Tree
	places  map[protocol.Hash]int
}

// keepSignature takes the end of an offer, among the changes that we are being shown.
func (r *Receiver) keepSignature(o *offer, settled *protocol.Escrow) {
	s, shown := &r.signatures, r.display.changes
	if o.signature == nil || shown == nil || shown.Payouts == nil {
		return
	}
	payout, ok := s.prove(shown.Payouts, protocol.PayoutLeaf(settled.ID, o.id))
	if !ok {
		return
	}
	signed := signature{
		protocol.PaymentSignature{Payment: o.id, Signature: *o.signature, Replica: shown.Payouts.Replica, Payout: payout},
		o.origin(), settled.Expiry.Add(signedFor), settled.ID,
	}
	s.keep(signed)
	s.fresh = append(s.fresh, signed)
	s.save(signed)
}

func (s *signatures) save(signed signature) {
	s.saving = signed
	s.buf = wire.Append(s.buf[:0], &s.saving)
	s.file.Add(s.buf)
}

// RecallSignatures reads those that earlier runs kept, and has ours saved from now on.
func (r *Receiver) RecallSignatures(disk vfs.FS) {
	s := &r.signatures
	s.file.Open(disk, disk.PathJoin(r.config.Resolve(r.config.Data), "signatures-received"), signedSize)
	s.reading, s.asked = true, map[string]bool{}
	s.file.Read(func([]byte) bool { return true }, func(records [][]byte) { s.reading, s.unread = false, records[max(len(records)-maxSigned, 0):] })
}

// recallSome takes few in a round, since a wallet that has just started has deadlines to meet.
func (s *signatures) recallSome() {
	some := s.unread[:min(len(s.unread), protocol.MaxSigned)]
	for _, record := range some {
		var signed signature
		err := wire.Decode(record, &signed)
		switch _, known := s.serials[signed.Payment]; {
		case err != nil: // A later release wrote it.
		case signed.origin == "":
			s.forget(signed.escrow, signed.Payment)
		case !known:
			s.keep(signed)
		}
	}
	if s.unread = s.unread[len(some):]; len(s.unread) == 0 {
		s.unread = nil
	}
}

func (s *signatures) keep(signed signature) {
	for s.kept.Len() >= maxSigned {
		delete(s.serials, s.kept.Pop().Payment)
		s.oldest++
	}
	if s.serials == nil {
		s.serials = map[protocol.PaymentID]int{}
	}
	s.serials[signed.Payment] = s.oldest + s.kept.Len()
	s.kept.Push(signed)
}

func (r *Receiver) spareAgain(origin string, id protocol.PaymentID) {
	s := &r.signatures
	if serial, ok := s.serials[id]; ok && s.kept.At(serial-s.oldest).origin == origin {
		signed := *s.kept.At(serial - s.oldest)
		signed.until = r.now.Add(signedFor)
		s.fresh = append(s.fresh, signed)
	} else if s.reading || s.unread != nil {
		s.asked[origin] = true
	} else {
		r.out.Send(origin, &protocol.Signed{Payments: []protocol.PaymentSignature{{Payment: id}}, Spare: true})
	}
}

// forgetSignature follows a refund. If a restore has brought that about, the sender may now pay some other way.
func (r *Receiver) forgetSignature(refunded protocol.EscrowID, id protocol.PaymentID) {
	if r.signatures.forget(refunded, id) {
		r.signatures.save(signature{PaymentSignature: protocol.PaymentSignature{Payment: id}, escrow: refunded})
	}
}

func (s *signatures) forget(refunded protocol.EscrowID, id protocol.PaymentID) (known bool) {
	serial, known := s.serials[id]
	if known = known && s.kept.At(serial-s.oldest).escrow == refunded; known {
		delete(s.serials, id)
	}
	return known
}

func (s *signatures) prove(payouts *protocol.Payouts, leaf protocol.Hash) (protocol.Proof, bool) {
	if s.payouts != payouts {
		s.payouts, s.tree, s.places = payouts, protocol.TreeOf(payouts.Leaves), make(map[protocol.Hash]int, len(payouts.Leaves))
		for i, leaf := range payouts.Leaves {
			s.places[leaf] = i
		}
	}
	i, ok := s.places[leaf]
	if !ok {
		return protocol.Proof{}, false
	}
	return protocol.Proof{Path: s.tree.Path(i), Signature: payouts.Signature}, true
}

func (r *Receiver) shareSignatures() {
	s := &r.signatures
	if s.file.Ready(r.now, r.out); s.unread != nil {
		s.recallSome()
		r.out.WakeAt(r.now)
	}
	if len(s.asked) > 0 && !s.reading && s.unread == nil { // They may not ask again in time.
		for i := range s.kept.Len() {
			if signed := s.kept.At(i); s.asked[signed.origin] {
				r.spareAgain(signed.origin, signed.Payment)
			}
		}
		clear(s.asked)
	}
	due, spare := s.fresh, r.home.Live()
	if !spare && s.unread == nil {
		for s.unsent = max(s.unsent, s.oldest); s.unsent < s.oldest+s.kept.Len(); s.unsent++ {
			due = append(due, *s.kept.At(s.unsent - s.oldest))
		}
	}
	if len(due) == 0 {
		return
	}
	byOrigin := map[string][]protocol.PaymentSignature{}
	for _, signed := range due {
		if r.now < signed.until {
			byOrigin[signed.origin] = append(byOrigin[signed.origin], signed.PaymentSignature)
		}
	}
	s.fresh = s.fresh[:0]
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		for some := range slices.Chunk(byOrigin[origin], protocol.MaxSigned) {
			r.out.Send(origin, &protocol.Signed{Payments: some, Spare: spare})
		}
	}
}
