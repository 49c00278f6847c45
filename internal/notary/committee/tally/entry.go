package tally

import (
	"errors"
	"log/slog"
	"slices"
	"sync"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Entry](114)
	wire.Stored[Entry]("notary log entry", 2)
	wire.Stored[Count]("notary checkpoint", 2)
}

// A Finding is what a member observed of a payment. Only Accepted is a yes.
type Finding uint8

const (
	Lapsed   Finding = iota // The deadline passed with nothing from the receiver.
	Accepted                // The receiver's acceptance came in time.
	Declined                // The receiver's refusal came first.
)

// An Observation is a payment's terms with a finding. The mode and the committee
// are implied, so there is no way to put another committee's payment to this one.
type Observation struct {
	Deadline protocol.Instant
	Receiver protocol.Key
	Details  protocol.Hash
	Options  *Options // Nil if they are all zero, which halves a lapse in the log.
	Finding  Finding
	Proof    *protocol.Proof // The receiver's, unless Lapsed.
}

func (o *Observation) Code(c *wire.Coder) {
	c.Fields(&o.Deadline, &o.Receiver, &o.Details, wire.Optional(&o.Options), &o.Finding, wire.Optional(&o.Proof))
}

// Options are the terms that many payments do not use.
type Options struct {
	Parties, Consents protocol.Hash
	Prompt            bool
}

func (o *Options) Code(c *wire.Coder) { c.Fields(&o.Parties, &o.Consents, &o.Prompt) }
func (f *Finding) Code(c *wire.Coder) { wire.Enum(c, f, Declined) }

// Observe pairs terms with a finding.
func Observe(t *protocol.Terms, finding Finding, proof *protocol.Proof) Observation {
	return Observation{t.Deadline, t.Receiver, t.Details, optionsOf(t.Parties, t.Consents, t.Prompt), finding, proof}
}

// Line is the observation of an answer in a batch, as yet without its proof.
func Line(b *batch.Batch, line int) Observation {
	a := &b.Answers[line]
	return Observation{a.Deadline, b.Receiver, a.Details, optionsOf(a.Options()), findingOf(a.Accept), nil}
}

func findingOf(accept bool) Finding {
	if accept {
		return Accepted
	}
	return Declined
}

// onlyPrompt is shared, since most payments have it and nothing changes it.
var onlyPrompt = &Options{Prompt: true}

func optionsOf(parties, consents protocol.Hash, prompt bool) *Options {
	switch options := (Options{parties, consents, prompt}); options {
	case Options{}:
		return nil
	case *onlyPrompt:
		return onlyPrompt
	default:
		return new(options)
	}
}

// Payment names the payment that was observed.
func (o *Observation) Payment(committee protocol.CommitteeID) protocol.PaymentID {
	terms := o.terms(committee)
	return terms.ID()
}

func (o *Observation) terms(committee protocol.CommitteeID) protocol.Terms {
	terms := protocol.Terms{Mode: protocol.Atomic, Committee: committee, Deadline: o.Deadline, Receiver: o.Receiver, Details: o.Details}
	if o.Options != nil {
		terms.Parties, terms.Consents, terms.Prompt = o.Options.Parties, o.Options.Consents, o.Options.Prompt
	}
	return terms
}

// Checks returns the signatures that would let a member observe the same answer, unless no signatures could.
func (o *Observation) Checks(committee protocol.CommitteeID, consents []protocol.Consent) (checks []protocol.Check, ok bool) {
	terms := o.terms(committee)
	if o.Finding == Lapsed || !o.wellFormed() || !terms.Valid() {
		return nil, false
	}
	ok = len(consents) == 0
	if o.Finding == Accepted {
		checks, ok = terms.ConsentChecks(consents)
	}
	return append(checks, o.check(terms.ID())), ok
}

// Verdict is the verdict that the observation argues for.
func (o *Observation) Verdict(id protocol.PaymentID) protocol.Verdict {
	return protocol.Verdict{Payment: id, Execute: o.Finding == Accepted}
}

// AsLapsed returns the same terms with nothing from the receiver.
func (o Observation) AsLapsed() Observation {
	o.Finding, o.Proof = Lapsed, nil
	return o
}

// wellFormed reports whether the observation has a proof just if it needs one, and no longer than a Submit could give.
func (o *Observation) wellFormed() bool {
	if o.Finding == Lapsed {
		return o.Proof == nil
	}
	return o.Proof != nil && len(o.Proof.Path) <= protocol.MaxAnswerPath
}

// check returns the receiver's signature in a well-formed observation that has one.
func (o *Observation) check(id protocol.PaymentID) protocol.Check {
	check, _ := o.Verdict(id).Answered(o.Receiver.Value, o.Proof)
	return check
}

// An Entry is what one member puts into the log. It goes to every member, so
// that whichever of them proposes next can include it.
type Entry struct {
	Committee protocol.CommitteeID
	Member    int
	// Life counts the member's starts. An entry with a Nonce begins the next
	// life, and no entry of an earlier one counts after that.
	Life  uint64
	Nonce protocol.Hash
	// Seen is the author's height, and History the digest of its log up to there. The entry counts
	// only in a log that began so. The digest of an empty log is zero, and every log began with that.
	Seen    uint64
	History protocol.Hash

	Renew        protocol.Instant // How far the member would have the charter reach.
	Flushed      uint64           // The log has counted all that the member had observed when this epoch began.
	Observations []Observation
	Sealed       []Sealed     // Only an earlier release has any.
	Parts        []batch.Part // More observations, by the batch.
	Carried      Carried
	Stance       *Stance // On closing the past.

	Signature protocol.Signature
}

func (e *Entry) Code(c *wire.Coder) {
	c.Fields((*unsigned)(e), wire.List(&e.Parts), &e.Carried, wire.Optional(&e.Stance), &e.Signature)
}

// Digest is what the entry's author signs.
func (e *Entry) Digest() protocol.Hash {
	digest := protocol.Digest("log entry", (*unsigned)(e))
	if e.plain() {
		return digest
	}
	return protocol.LongDigest("log entry with batches", &digest, wire.List(&e.Parts), &e.Carried, wire.Optional(&e.Stance))
}

// plain reports whether the entry has only what the earlier release knew of.
func (e *Entry) plain() bool {
	return len(e.Parts)+len(e.Carried.Batches)+len(e.Carried.Votes) == 0 && e.Stance == nil
}

// Said lists the author's observations, each by itself.
func (e *Entry) Said() []Observation {
	said := slices.Clone(e.Observations)
	for _, part := range e.Parts {
		if part.Dense() {
			part.Batch.Open(e.Committee)
			for line := range part.Lines.Each() {
				said = append(said, (&testimony{part: &part, line: line}).observation())
			}
		}
	}
	return said
}

type unsigned Entry

func (e *unsigned) Code(c *wire.Coder) {
	c.Fields(&e.Committee, &e.Member, &e.Life, &e.Nonce, &e.Seen, &e.History, &e.Renew, &e.Flushed, wire.List(&e.Observations), wire.List(&e.Sealed))
}

var warnOfVersion sync.Once

// Decode reads an entry of the log. It does not stop at an entry that is too new, or one faulty member could stop all the others.
func Decode(data []byte, e *Entry) bool {
	err := wire.Decode(current(data), e)
	if errors.Is(err, wire.ErrTooNew) {
		warnOfVersion.Do(func() { slog.Warn("skipping entries in a committee's log: unless a member is faulty, " + err.Error()) })
	}
	return err == nil
}
