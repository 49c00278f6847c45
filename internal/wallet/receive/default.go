package receive

import (
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The default must not accept an offer that came while it was off. Most offers' records say so. For the rest, our disk
// says since when it has been on, but that disk may be old. So the default's changes are on the ledger too, as numbered
// slots of our anchor: an odd one turns it off, and an even one turns it on. A default that was always on has none.
type defaults struct {
	kept  bool             // See RememberDefault.
	since protocol.Instant // By our disk's word.

	changes uint64 // How many we have read,
	cursor  uint64 // and the cursor of the last.
	read    bool   // Those are all.
	busy    bool
	retry   protocol.Instant

	tried   bool     // We have read the changes and added ours, or the ledger has not let us.
	waiting []func() // For that.
}

// ledgerRetry is how long we leave a ledger alone that has refused a note of the wallet's own.
const ledgerRetry = time.Second

// RememberDefault takes the time since which our disk has the default as on, before the first step.
// The default's changes are then read from the ledger, and written there.
func (r *Receiver) RememberDefault(since protocol.Instant) {
	r.defaults.kept, r.defaults.since = true, since
}

// DefaultKey is that of the slot which a wallet voids at a change of its default, from 1.
func DefaultKey(number uint64) protocol.Hash { return protocol.Digest("default", &number) }

// blankRecord fills a slot whose place in history is all that it has to say.
func blankRecord(account string, key protocol.Hash) *protocol.Void {
	return &protocol.Void{Slot: protocol.Slot{Payer: account, Key: key}, Note: wire.Append([]byte{recordMark}, new(record))}
}

func (d *defaults) off() bool { return d.changes%2 == 1 }

// predatesDefault reports whether only the default would accept an escrow, and that may have been off when it came.
func (r *Receiver) predatesDefault(e *protocol.Escrow) bool {
	d := &r.defaults
	_, chosen := r.choices[e.Payee]
	return !chosen && !e.Terms.Prompt && r.mayBeInherited(e) && (e.PreparedAt < d.since || d.off() || e.Cursor < d.cursor)
}

// withDefault calls next once predatesDefault can be believed, and a later process could learn that the default is off.
func (r *Receiver) withDefault(next func()) {
	if d := &r.defaults; d.kept && !d.tried {
		d.waiting = append(d.waiting, next)
	} else {
		next()
	}
}

func (d *defaults) release() {
	waiting := d.waiting
	d.tried, d.waiting = true, nil
	for _, next := range waiting {
		next()
	}
}

// keepDefault takes the next step towards a ledger whose last change is to the default that we have.
func (r *Receiver) keepDefault() {
	d, account := &r.defaults, r.anchorAccount()
	switch {
	case !d.kept || d.busy || !r.rebuilt || account == "" && !r.anchor.searched:
	case account == "" || d.read && d.off() != r.config.Wallet.AutoAccept:
		d.release()
	case r.resting(d.retry):
	case d.read:
		r.askDefault(blankRecord(account, DefaultKey(d.changes+1)))
	default:
		r.askDefault(&protocol.Find{Payer: account, Key: DefaultKey(d.changes + 1)})
	}
}

// askDefault reads the next change, or makes it.
func (r *Receiver) askDefault(request wire.Value) {
	d := &r.defaults
	d.busy = true
	r.home.Do(r.now, request, func(reply *protocol.Reply) {
		d.busy = false
		switch e, found := reply.Body.(*protocol.Escrow); {
		case found:
			d.changes, d.cursor = d.changes+1, e.Cursor
		case reply.Refusal == protocol.NotFound && !d.read:
			d.read = true
		default:
			d.retry = r.now.Add(ledgerRetry)
			d.release() // Payments must still end, and our disk's word is all that we have.
		}
	})
}

// resting reports whether a retry is yet to fall due, and has us woken then. It is due if the clock has gone back.
func (r *Receiver) resting(until protocol.Instant) bool {
	rests := r.now < until && until <= r.now.Add(ledgerRetry)
	if rests {
		r.out.WakeAt(until)
	}
	return rests
}
