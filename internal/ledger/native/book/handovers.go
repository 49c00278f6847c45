package book

import (
	"encoding/binary"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// A waived member may bring a lost payment at any time, and that names only an account. So the book remembers each account that is closed
// while it has such a member. An earlier payment then neither pays nor charges that account: it is a break, whose money goes to the provider.

// handovers has the time of each such account's last closing.
type handovers map[string]protocol.Instant

func (b *Book) noteHandover(name string) {
	if b.needsWitnesses() && b.window.Impatient() {
		b.handovers[name] = b.now
		b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{handoverKey}, name...), Value: binary.BigEndian.AppendUint64(nil, uint64(b.now))})
	}
}

func (b *Book) loadHandover(name string, value []byte) bool {
	if len(value) != 8 {
		return false
	}
	b.handovers[name] = protocol.Instant(binary.BigEndian.Uint64(value))
	return true
}

func (b *Book) closedSince(name string, t protocol.Instant) bool {
	closed, ever := b.handovers[name]
	return ever && closed >= t
}

// changedHands reports whether either account of a hop may have had another holder when it was paid.
func (b *Book) changedHands(m *protocol.Reinstate) bool {
	made := restore.Earliest(&m.Terms)
	return b.closedSince(m.Payer, made) || b.closedSince(m.Payee, made)
}

// creditor names the account that is paid in place of a break's hop.
func (b *Book) creditor(item *restore.Item) string {
	made := b.window.SinceFor(item.By)
	if item.Waiting != nil {
		made = restore.Earliest(&item.Waiting.Terms)
	}
	if b.closedSince(item.Payee, made) {
		return protocol.Float
	}
	return item.Payee
}
