package receive

import (
	"encoding/hex"
	"fmt"
	"sync/atomic"

	"example.com/relay/client"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/receive/answers"
	"example.com/relay/internal/wallet/receive/letter"
	"example.com/relay/protocol"
)

// A stage is how far an offer has come. Most pass through gathering, verifying, complete, unshown, listed, answered and gone.
type stage uint8

const (
	unjudged stage = iota

	// Its sender has withdrawn it before its escrow came.
	barring     // Our ledger has yet to bar it.
	forestalled // We decline it, and remember that until the bar is lifted.

	// Its escrow is held, and nobody may accept it.
	gathering   // Some consents have yet to come.
	verifying   // All have, and wait for their turn.
	spoiled     // One is forged, and we cannot bar the payment.
	withdrawing // It is to be barred, and then declined.

	// It can execute, and has no answer.
	complete // We have yet to learn what its receiver has chosen.
	vetting  // Its receiver's bank has yet to agree.
	unasked  // We are to answer for its receiver, in its turn.
	unshown  // It waits for its filing, or there was no time left to show it.
	listed

	answered
	ending // Its escrow has settled, and that is told once it has a record.
	gone
)

const (
	incomplete = 1<<gathering | 1<<verifying | 1<<spoiled
	answerable = 1<<complete | 1<<vetting | 1<<unasked | 1<<unshown | 1<<listed
	held       = incomplete | 1<<withdrawing | answerable | 1<<answered
	over       = 1<<ending | 1<<gone
)

// successors has the stages that may follow each.
var successors = [...]uint16{
	unjudged:    1<<barring | 1<<gathering | 1<<complete,
	barring:     1<<forestalled | 1<<gone,
	forestalled: 1 << gone,
	gathering:   1<<verifying | 1<<complete | 1<<withdrawing | over,
	verifying:   1<<spoiled | 1<<complete | 1<<withdrawing | over,
	spoiled:     1<<verifying | 1<<complete | 1<<withdrawing | over,
	withdrawing: 1<<answered | over,
	complete:    1<<vetting | 1<<unasked | 1<<unshown | 1<<answered | over,
	vetting:     1<<unasked | 1<<unshown | 1<<answered | over,
	unasked:     1<<unshown | 1<<answered | over,
	unshown:     1<<listed | 1<<answered | over,
	listed:      1<<answered | over,
	answered:    over,
	ending:      1 << gone,
	gone:        0,
}

// An answer is what we say of a payment, for good.
type answer uint8

const (
	unanswered answer = iota
	accepted
	declined
	withdrawn // Declined at its sender's wish, and never offered.
)

// An offer is an incoming payment.
type offer struct {
	stage  stage
	answer answer
	chores uint8 // A bit for each kind that is waiting for its turn.
	// repeat says that we have lately had its terms before.
	repeat bool
	// first says that our ledger had no record of its terms when it showed us this escrow.
	first bool
	// stale says that its escrow was shown before the stream was live, perhaps by a deposed leader that knew of no bar.
	stale bool

	id     protocol.PaymentID
	escrow protocol.Escrow // Only its terms and origin, until that has come.
	letter.Letter

	gathered
	filing
	showing
	submitting
	berth  berth
	saving answers.Entry
	rescue atomic.Uint32
	// signature is the one with which we have claimed a universal offer.
	signature *protocol.Signature

	wake, timer protocol.Instant // When it is next due a reminder, and when its earliest timer fires.
}

func (o *offer) in(stages uint16) bool  { return stages&(1<<o.stage) != 0 }
func (o *offer) origin() string         { return o.escrow.Route.Origin }
func (o *offer) sender() string         { return o.Details.Sender.Account }
func (o *offer) terms() *protocol.Terms { return &o.escrow.Terms }

// party is whose turn an offer's requests to our ledger take.
func (o *offer) party() ledgerclient.Party {
	return ledgerclient.Party{Member: o.origin(), Account: o.sender()}
}

// enter is the one way to change an offer's stage.
func (r *Receiver) enter(o *offer, next stage) {
	if successors[o.stage]&(1<<next) == 0 {
		panic(fmt.Sprintf("receive: offer %s goes from stage %d to %d", o.id, o.stage, next))
	}
	if o.stage == listed {
		r.unlist(o)
	}
	o.stage = next
}

// view is the offer as its receiver sees it. Its three names are made once, as one string.
func (o *offer) view() client.Payment {
	d := &o.Details
	if o.names == "" {
		o.names = namesOf(o.id, d)
	}
	return viewOf(&o.escrow, d, o.names)
}

func namesOf(id protocol.PaymentID, d *protocol.Details) string {
	text := hex.AppendEncode(make([]byte, 0, 128), id[:])
	for _, a := range [...]*protocol.Address{&d.Sender, &d.Receiver} {
		text = append(append(append(text, a.Ledger...), ':'), a.Account...)
	}
	return string(text)
}

func viewOf(e *protocol.Escrow, d *protocol.Details, names string) client.Payment {
	const sender = 2 * len(protocol.PaymentID{})
	receiver := sender + len(d.Sender.Ledger) + 1 + len(d.Sender.Account)
	states := [...]client.State{protocol.Prepared: client.Offered, protocol.Executed: client.Paid, protocol.Refunded: client.Refunded}
	return client.Payment{
		ID: names[:sender], Incoming: true, State: states[e.State],
		Sender: names[sender:receiver], Receiver: names[receiver:], Amount: int64(d.Amount), Memo: d.Memo, Returns: customer.IDText(d.Returns),
		Mode: client.Mode(e.Terms.Mode.String()), Deadline: e.Terms.Deadline.Time(), Updated: customer.Updated(e),
		OrderTag: customer.TagIn(&d.Nonce), Prepared: int64(e.PreparedAt),
	}
}
