package replay

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/jotter"
	"example.com/relay/protocol"
)

// signaturesSize holds some 600,000.
const signaturesSize = 64 << 20

// Signatures are those of the universal payments that our customers have made, on this node's disk.
// Each record is a payment's ID, and then its signature, or nothing if a restore has had it refunded.
type Signatures struct {
	jotter.Jotter
	sought map[protocol.PaymentID]func(protocol.Signature)
}

// Open comes before the first step.
func (s *Signatures) Open(c *config.Node, disk vfs.FS) {
	s.Jotter.Open(disk, disk.PathJoin(c.Resolve(c.Data), "signatures-sent"), signaturesSize)
}

// Note takes an escrow on our ledger, with the ID of its terms.
func (s *Signatures) Note(home *ledgerclient.Client, e *protocol.Escrow, payment protocol.PaymentID) {
	switch {
	case !isFirstHop(e):
	case e.State == protocol.Executed && e.Acceptance != nil:
		s.Add(append(payment[:], e.Acceptance.Signature[:]...))
	case e.State == protocol.Refunded && predatesRestore(home, e):
		s.Add(payment[:])
	}
}

// isFirstHop is for universal payments. We are shown only our customers' notes.
func isFirstHop(e *protocol.Escrow) bool {
	return e.Terms.Mode == protocol.Universal && len(e.Note) > 0
}

func predatesRestore(home *ledgerclient.Client, e *protocol.Escrow) bool {
	era := home.Eras().Current()
	return era.Restored() && e.PreparedAt <= era.Began
}

// seek calls found only if there is a signature.
func (s *Signatures) seek(payment protocol.PaymentID, found func(protocol.Signature)) {
	if s.sought == nil {
		s.sought = map[protocol.PaymentID]func(protocol.Signature){}
	}
	s.sought[payment] = found
}

// Ready ends a round. All that are sought share one reading.
func (s *Signatures) Ready(now protocol.Instant, out *node.Outbox) {
	const idSize = len(protocol.PaymentID{})
	if sought := s.sought; len(sought) > 0 && !s.Busy() {
		s.sought = nil
		s.Read(func(r []byte) bool { return len(r) >= idSize && sought[protocol.PaymentID(r)] != nil }, func(records [][]byte) {
			latest := map[protocol.PaymentID]int{}
			for i, r := range records {
				latest[protocol.PaymentID(r)] = i
			}
			for i, r := range records {
				if payment := protocol.PaymentID(r); latest[payment] == i && len(r) == idSize+len(protocol.Signature{}) {
					sought[payment](protocol.Signature(r[idSize:]))
				}
			}
		})
	}
	s.Jotter.Ready(now, out)
}
