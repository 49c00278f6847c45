// Package submit takes a wallet's atomic answers to their committees: in signed batches, and within what notaries allow.
package submit

import (
	"cmp"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/protocol"
)

const (
	// A notary allows us only so many answers. We keep within that, so that it is we who choose whose wait.
	// The burst is all the payments that may be in flight, since they may share a deadline.
	Rate  = 100_000
	Burst = 50_000
	// Its link also reads only so many bytes, and a sender chooses how long an answer's consents are.
	// These are half of the least that a link allows (link/pace.go).
	Bytes      = 8 << 20
	BytesBurst = 4 << 20
	// The first usualSize bytes of an answer count for less. Ordinary answers reach that limit only at a rate for which a notary needs several threads, and then it reads 64 MB a second.
	usualSize, usualDiscount = 1536, 7

	// A link loses nothing until it ends, so as a rule an answer that is overdue is only waiting for members that are behind.
	// Repeats would keep them so. Those that can wait go at this rate.
	repeatRate, repeatBurst = 16, 128

	// Members take turns of carrierTurn at being the carrier, which shares out the work.
	// All wallets name the same one, so that a ledger gets a beat's seals together.
	carrierTurn = 250 * time.Millisecond
)

// A Desk has the answers that have yet to leave.
type Desk struct {
	config *config.Node
	out    *node.Outbox
	market *market.Market

	answers, bytes flow.Limit
	repeats        flow.Limit
	batches        batches
	rations        rations
	read           map[string]*reader // By notary.
	furthest       uint64             // The most that any has.
}

// New returns an empty one.
func New(c *config.Node, out *node.Outbox, m *market.Market) *Desk {
	return &Desk{
		config: c, out: out, market: m, read: map[string]*reader{},
		answers: flow.Limit{PerSecond: Rate, Burst: Burst}, bytes: flow.Limit{PerSecond: Bytes, Burst: BytesBurst},
		repeats: flow.Limit{PerSecond: repeatRate, Burst: repeatBurst},
	}
}

// SetLeisure says whether the machine has CPU to spare.
func (d *Desk) SetLeisure(l node.Leisure) { d.batches.idle = l == 1 }

// Reload adopts a new configuration.
func (d *Desk) Reload(c *config.Node) { d.config = c }

// SetBeat says how long answers are gathered.
func (d *Desk) SetBeat(every time.Duration) { d.batches.beat.Every = every }

// Add puts an answer in the next batch for its committee, and returns its serial. It is a repeat if any member may have had an answer to its payment before.
func (d *Desk) Add(now protocol.Instant, answer *protocol.Response, repeat bool) (serial uint64) {
	const terms = 160
	size := terms + protocol.SizeOfConsents(answer.Consents)
	for _, ledger := range answer.Ledgers {
		size += 2 + len(ledger)
	}
	d.Charge(now, 1, max(size/usualDiscount, size-usualSize+usualSize/usualDiscount))
	if d.batches.add(now, answer, repeat) {
		d.flush(now)
	}
	return d.batches.added
}

// MayRepeat reports whether an answer that was last sent at some time may go again.
func (d *Desk) MayRepeat(now, sent protocol.Instant, pressing bool) bool {
	return d.market.NotaryNews() >= sent || d.repeats.Allow(now, "", 1) || pressing && !d.market.NotariesBehind()
}

// Charge counts some answers against the notaries' limits.
func (d *Desk) Charge(now protocol.Instant, answers, bytes int) {
	d.answers.Charge(now, "", answers)
	d.bytes.Charge(now, "", bytes)
}

// Wait is how long it will be until we are within the notaries' limits again.
func (d *Desk) Wait(now protocol.Instant) time.Duration {
	return max(d.answers.Wait(now, "", 0), d.bytes.Wait(now, "", 0))
}

// Ample reports whether we are so far within them that an answer which goes out of turn takes nothing from those that wait.
func (d *Desk) Ample(now protocol.Instant) bool {
	return max(d.answers.Wait(now, "", Burst/16), d.bytes.Wait(now, "", BytesBurst/16)) == 0
}

// Sent is news that some answers have left. The front end calls it once the round's messages are with their links.
type Sent func()

// WhenSent has sent notified with the round that sends the last of the answers added so far.
func (d *Desk) WhenSent(sent Sent) { d.batches.await(sent) }

// Ready ends a round.
func (d *Desk) Ready(now protocol.Instant) {
	d.out.WakeAt(d.flush(now))
	for _, w := range d.batches.passed() {
		d.out.Notify(w.sent)
	}
}

func (d *Desk) flush(now protocol.Instant) (wake protocol.Instant) {
	return d.batches.flush(now, func(answers []protocol.Response, fast bool) { d.send(now, answers, fast) })
}

// send signs some answers, and sends every member of their committee the same Submit.
func (d *Desk) send(now protocol.Instant, answers []protocol.Response, fast bool) {
	key, held := d.config.Holding(answers[0].Terms.Signer())
	if !held {
		return // Its operator has removed it since.
	}
	committee := d.Committee(answers[0].Terms.Committee)
	m := Sign(now, key, committee, answers)
	m.Fast = fast && d.market.Whole(committee)
	// A beat says that packets matter more than one message's delay, but not if that is between continents.
	m.Gather = fast && d.batches.beat.Every > 0 && d.market.Near(committee)
	for i := range committee.Members {
		if member := d.config.Network.Identified(committee.Members[i].Identity); member != nil {
			d.out.Send(member.Name, m)
		}
	}
}

// Sign makes one batch of some answers for a committee.
func Sign(now protocol.Instant, key protocol.PrivateKey, committee *protocol.Committee, answers []protocol.Response) *protocol.Submit {
	m := key.Submit(answers...)
	m.Carrier = int(now.Sub(0)/carrierTurn) % len(committee.Members)
	return m
}

// Committee returns that of an offer.
func (d *Desk) Committee(id protocol.CommitteeID) *protocol.Committee {
	return &d.charter(id).Committee
}

// charter returns that of a committee, which we may have ceased to trust, or nil.
func (d *Desk) charter(id protocol.CommitteeID) *protocol.Charter {
	return cmp.Or(d.market.Charter(id), d.market.Recorded(id))
}
