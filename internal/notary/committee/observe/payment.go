package observe

import (
	"fmt"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Stage is how far a member's one observation of a payment has got.
type Stage uint8

// The stages, in order.
const (
	Waiting Stage = iota // For the receiver or the deadline.
	Held                 // Made, but only in memory.
	Written              // On its way to the disk.
	Saved                // Durable, and so safe to show.
	Counted              // In the log's tally.
	Filed                // The log has the verdict.
)

// A Source is a party on whose account work is done for a payment, and which of its queues that takes.
type Source struct{ Name, Lane string }

// The lanes of a caller.
const (
	Answers   = flow.Urgent // Submits.
	Questions = "questions"
	Bulk      = "bulk" // Questions that say so, and observations that already have a seal.
)

// A Payment is one that this member is working on, or lately was. Other packages can only read it, but for its Progress.
// Nearly every one is a line of a batch, and shares all that it can with the other lines.
type Payment struct {
	id       protocol.PaymentID
	deadline protocol.Instant
	batch    *batch.Batch // If set, the observation is a line of this, which has its proof.
	line     uint8
	finding  tally.Finding
	stage    Stage

	owed      bool // It counts as the member's backlog.
	stood     bool // It was saved or counted before the payment was filed.
	signed    bool // The member may vote for a batch on the strength of it, so a flush must cover it.
	stored    bool // The observation has a row.
	overruled bool // The log has another word of this member's than that row.
	forgotten bool // It has left memory.
	held      bool // It has a row among the held acceptances.
	submitted bool // The receiver's wallet has been heard from.
	repeated  bool // It has been so again, since the verdict.
	gathered  bool // It came in a gathered batch, so the ledgers need no endorsement from this member.
	credited  bool // Its ledger had counted the payment.

	verdict   deliver.Place        // Where it is, once there is one.
	bundle    *bundle              // The row that it shares, if any.
	berth     *berth               // Nil unless a caller holds room for it.
	audiences *[]protocol.Audience // Of its batch, unless it has a list of ledgers to itself.
	sources   []Source             // The callers that want its verdict. With none, it is a rumour.
	rare      *rare                // Nil until it needs any of that.

	Progress
}

// rare is what few payments have.
type rare struct {
	observation tally.Observation  // Unless it is a line. While waiting, just the terms.
	consents    []protocol.Consent // Of an acceptance, until it is filed.
	ledgers     []string
	listeners   []string // Replicas of those that have had some votes, and no certificate.
}

// own returns what a payment has to itself, for changing.
func (p *Payment) own() *rare {
	if p.rare == nil {
		p.rare = &rare{observation: tally.Observation{Deadline: p.deadline}}
	}
	return p.rare
}

// Progress is how far an observation has got on the way to the log. It belongs to package publish.
type Progress struct {
	Due       protocol.Instant // When to publish the observation. Zero for never.
	Deferred  protocol.Instant // When it was first put off as a spare.
	Spared    protocol.Instant // It has a seal, which the log is given until then to take instead.
	Tellers   uint64           // The set of members that have spoken of it.
	Publisher *string          // Who holds room for it among the published,
	Promisee  *string          // and among those voted for.
	Urgent    bool             // It is not to be put off, unless it gets a seal.
	Queued    bool             // It is waiting for its turn in an entry.
	Flushing  bool             // A flush is waiting for it.
}

// ID is the payment's.
func (p *Payment) ID() protocol.PaymentID { return p.id }

// Observation is the member's, or just the terms while the payment is Waiting.
func (p *Payment) Observation() tally.Observation {
	o := p.terms()
	if p.batch != nil {
		o.Proof = p.batch.Proof(int(p.line))
	}
	return o
}

// terms is the observation, which may lack its proof.
func (p *Payment) terms() tally.Observation {
	if p.batch != nil {
		return tally.Line(p.batch, int(p.line))
	}
	return p.own().observation
}

// set gives the payment an observation that is no line of a batch.
func (p *Payment) set(o tally.Observation) {
	p.own().ledgers = p.ledgers()
	p.rare.observation, p.finding, p.batch, p.audiences = o, o.Finding, nil, nil
}

// ledgers are those that its Submits have named.
func (p *Payment) ledgers() []string {
	switch {
	case p.audiences != nil:
		return ledgersOf(*p.audiences, int(p.line))
	case p.rare != nil:
		return p.rare.ledgers
	}
	return nil
}

func ledgersOf(audiences []protocol.Audience, line int) (ledgers []string) {
	for i := range audiences {
		if audiences[i].Has(line) {
			ledgers = remember(ledgers, deliver.MaxLedgers, audiences[i].Ledger)
		}
	}
	return ledgers
}

func (p *Payment) consents() []protocol.Consent {
	if p.rare == nil {
		return nil
	}
	return p.rare.consents
}

// Finding is that of the observation.
func (p *Payment) Finding() tally.Finding { return p.finding }

// Line returns the answer that the observation was made from, for as long as its batch is kept.
func (p *Payment) Line() (b *batch.Batch, line int) { return p.batch, int(p.line) }

// detach lets go of the batch.
func (p *Payment) detach() {
	if p.batch != nil {
		p.set(p.Observation())
	}
}

// enter moves the payment to a later stage.
func (p *Payment) enter(stage Stage) {
	if stage <= p.stage || stage == Held && p.stage != Waiting || stage == Written && p.stage != Held || stage == Saved && p.stage != Written {
		panic(fmt.Sprintf("payment %s cannot go from stage %d to %d", p.id, p.stage, stage))
	}
	p.stage = stage
}

// Stage is how far the observation has got.
func (p *Payment) Stage() Stage { return p.stage }

// Sources are the callers that want the verdict. With none, the payment is a rumour.
func (p *Payment) Sources() []Source { return p.sources }

// Decided reports whether it has a verdict, from the log or from a seal.
func (p *Payment) Decided() bool { return p.verdict.Known() }

// Gathered reports whether one member is to take its verdict to the ledgers.
func (p *Payment) Gathered() bool { return p.gathered }

// Credited reports whether its ledger had counted it.
func (p *Payment) Credited() bool { return p.credited }

// Signed reports whether the member may vote on the strength of the observation, so that a flush must cover it.
func (p *Payment) Signed() bool { return p.signed }

func init() { wire.Stored[observationRow]("notary observation", 1) }

// An observationRow is what the disk holds of a payment.
type observationRow struct {
	observation tally.Observation
	signed      bool
	consents    []protocol.Consent
}

func (p *observationRow) Code(c *wire.Coder) {
	c.Fields(&p.observation, &p.signed, wire.List(&p.consents))
}

func (p *Payment) encode() []byte {
	return wire.Encode(&observationRow{p.Observation(), p.signed, p.consents()})
}
