package replay

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/storage/localcopy"
	"example.com/relay/protocol"
)

// Signatures are those of the universal payments that our customers have made, on this node's disk. One is void if a restore has had its payment refunded.
type Signatures struct{ localcopy.Signatures }

// Open comes before the first step.
func (s *Signatures) Open(c *config.Node, disk vfs.FS) {
	s.Signatures.Open(disk, disk.PathJoin(c.Resolve(c.Data), "signatures-sent"))
}

// Note takes an escrow on our ledger, with the ID of its terms.
func (s *Signatures) Note(home *ledgerclient.Client, e *protocol.Escrow, payment protocol.PaymentID) {
	switch {
	case !isFirstHop(e):
	case e.State == protocol.Executed && e.Acceptance != nil:
		s.Keep(payment, &e.Acceptance.Signature)
	case e.State == protocol.Refunded && predatesRestore(home, e):
		s.Void(payment)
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
