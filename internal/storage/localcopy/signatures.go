package localcopy

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// signaturesSize holds some 600,000.
const signaturesSize = 64 << 20

// Signatures are the acceptances of a node's latest universal payments. Each record is a payment's ID, and then its signature, or nothing if that is void.
type Signatures struct {
	Jotter
	sought []search
	record []byte
}

type search struct {
	payment protocol.PaymentID
	done    func(*protocol.Signature)
}

// Open comes before the first step.
func (s *Signatures) Open(disk vfs.FS, path string) { s.Jotter.Open(disk, path, signaturesSize) }

// Keep adds a payment's.
func (s *Signatures) Keep(payment protocol.PaymentID, signature *protocol.Signature) {
	s.record = append(append(s.record[:0], payment[:]...), signature[:]...)
	s.Add(s.record)
}

// Void has it found no more.
func (s *Signatures) Void(payment protocol.PaymentID) { s.Add(payment[:]) }

// Seek gives nil if there is none.
func (s *Signatures) Seek(payment protocol.PaymentID, done func(*protocol.Signature)) {
	if s.disk == nil {
		done(nil)
		return
	}
	s.sought = append(s.sought, search{payment, done})
}

// Ready ends a round. All that are sought share one reading.
func (s *Signatures) Ready(now protocol.Instant, out *node.Outbox) {
	if len(s.sought) > 0 && !s.Busy() {
		s.find(s.sought)
		s.sought = nil
	}
	s.Jotter.Ready(now, out)
}

func (s *Signatures) find(sought []search) {
	const idSize = len(protocol.PaymentID{})
	wanted := map[protocol.PaymentID]bool{}
	for _, q := range sought {
		wanted[q.payment] = true
	}
	s.Read(func(r []byte) bool { return len(r) >= idSize && wanted[protocol.PaymentID(r)] }, func(records [][]byte) {
		latest := map[protocol.PaymentID][]byte{}
		for _, r := range records {
			latest[protocol.PaymentID(r)] = r[idSize:]
		}
		for _, q := range sought {
			if signature := latest[q.payment]; len(signature) == len(protocol.Signature{}) {
				q.done((*protocol.Signature)(signature))
			} else {
				q.done(nil)
			}
		}
	})
}
