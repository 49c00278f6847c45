package book

import (
	"encoding/binary"
	"maps"
	"slices"

	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// A waived member may bring a lost payment at any time, and that names only an account. So the book remembers each account that is closed
// while it has such a member. An earlier payment then neither pays nor charges that account: it is a break, whose money goes to the provider.

// handovers has the time of each such account's last closing. Once no more of its earlier payments can come, it has only those that are listed, each under handoverOf.
type handovers map[string]protocol.Instant

func (b *Book) noteHandover(name string) {
	if b.needsWitnesses() && b.window.Impatient() {
		b.setHandover(name, b.now)
	}
}

// handoverOf is no account's name.
func handoverOf(account string, payment protocol.PaymentID) string {
	return account + " " + payment.String()
}

// setHandover forgets one if the time is zero.
func (b *Book) setHandover(name string, closed protocol.Instant) {
	pair := store.Pair{Key: append([]byte{handoverKey}, name...)}
	if closed == 0 {
		delete(b.handovers, name)
	} else {
		b.handovers[name], pair.Value = closed, binary.BigEndian.AppendUint64(nil, uint64(closed))
	}
	b.unsaved.provider = append(b.unsaved.provider, pair)
}

// narrowHandovers comes before a new window begins. If the last is over, all that this one brings is later than every closing that the
// backup has. A payment's terms cannot show that, since they date it only to within an hour.
func (b *Book) narrowHandovers() {
	if len(b.handovers) == 0 || !b.window.Over() {
		return
	}
	accounts := slices.DeleteFunc(slices.Sorted(maps.Keys(b.handovers)), func(name string) bool { return !protocol.ValidName(name) })
	for _, item := range b.breaks.All() {
		for _, account := range []string{item.Payer, item.Payee} {
			if b.closedSince(account, item.Payment, b.earliestOf(item)) {
				b.setHandover(handoverOf(account, item.Payment), b.now)
			}
		}
	}
	for _, account := range accounts {
		b.setHandover(account, 0)
	}
}

func (b *Book) loadHandover(name string, value []byte) bool {
	if len(value) != 8 {
		return false
	}
	b.handovers[name] = protocol.Instant(binary.BigEndian.Uint64(value))
	return true
}

func (b *Book) closedSince(account string, payment protocol.PaymentID, made protocol.Instant) bool {
	if len(b.handovers) == 0 {
		return false
	}
	closed, ever := b.handovers[account]
	return ever && closed >= made || b.handovers[handoverOf(account, payment)] != 0
}

// changedHands reports whether either account of a hop may have had another holder when it was paid.
func (b *Book) changedHands(m *protocol.Reinstate) bool {
	payment, made := m.Terms.ID(), restore.Earliest(&m.Terms)
	return b.closedSince(m.Payer, payment, made) || b.closedSince(m.Payee, payment, made)
}

// creditor names the account that is paid in place of a break's hop.
func (b *Book) creditor(item *restore.Item) string {
	if b.closedSince(item.Payee, item.Payment, b.earliestOf(item)) {
		return protocol.Float
	}
	return item.Payee
}

// earliestOf is no later than when a break's payment was made.
func (b *Book) earliestOf(item *restore.Item) protocol.Instant {
	if item.Waiting != nil {
		return restore.Earliest(&item.Waiting.Terms)
	}
	return b.window.SinceFor(item.By)
}
