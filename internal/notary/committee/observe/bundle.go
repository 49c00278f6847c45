package observe

import (
	"time"

	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file keeps the observations of one round in one row, a bundle, which goes when the log has decided them all.
// A bundle never changes. Whatever needs an observation's own row first has its bundle untied into such rows.

// bundleLife is when a bundle is untied anyway, so that one undecided payment cannot keep hundreds that are not charged for.
const bundleLife = 8 * time.Second

func init() { wire.Stored[bundle]("notary bundle of observations", 1) }

type bundle struct {
	Number  uint64 // Within one life, since Recall unties them all.
	Batches []bundled

	left int // How many of its payments are not filed. With none, the row has gone.
	made protocol.Instant
}

func (b *bundle) Code(c *wire.Coder) { c.Fields(&b.Number, wire.List(&b.Batches)) }

// A bundled is the lines of one batch that the member observed as they stand.
type bundled struct {
	Part     batch.Part
	Signed   batch.Lines
	Consents []consents // Of each line whose terms need any.

	payments []*Payment // Of the lines. Nil if it was read from the disk.
}

func (b *bundled) Code(c *wire.Coder) { c.Fields(&b.Part, &b.Signed, wire.List(&b.Consents)) }

type consents struct{ Given []protocol.Consent }

func (g *consents) Code(c *wire.Coder) { c.Fields(wire.List(&g.Given)) }

// tie returns the rows of some new observations.
func (o *Observer) tie(now protocol.Instant, payments []*Payment) (changes []store.Change) {
	o.bundled++
	row := &bundle{Number: o.bundled, made: now}
	for len(payments) > 0 {
		b := nextBundled(payments)
		payments = payments[len(b.payments):]
		dense := b.Part.Dense()
		if dense {
			row.Batches, row.left = append(row.Batches, b), row.left+len(b.payments)
		}
		for _, p := range b.payments {
			if dense {
				p.bundle = row
			} else {
				p.detach()
				changes = append(changes, o.row(store.Observations, p, p.encode()))
			}
		}
	}
	if row.left == 0 {
		return changes
	}
	o.bundles = append(o.bundles, row)
	value := wire.Append(make([]byte, 0, 48*row.left+180*len(row.Batches)), row)
	return append(changes, store.Change{Key: store.Bundles.Key(o.member.Committee, row.Number), Value: value})
}

// nextBundled takes the first of some payments, and those that follow it in the same batch.
func nextBundled(payments []*Payment) bundled {
	from := payments[0].batch
	if from == nil {
		return bundled{payments: payments[:1]}
	}
	b := bundled{Part: batch.Part{Batch: *from}}
	for i, p := range payments {
		if p.batch != from || i > 0 && p.line < payments[i-1].line {
			break
		}
		b.payments = payments[:i+1]
		b.Part.Lines.Add(int(p.line))
		if p.signed {
			b.Signed.Add(int(p.line))
		}
		if from.Answers[p.line].Consents != nil {
			b.Consents = append(b.Consents, consents{p.consents()})
		}
	}
	return b
}

// untie replaces a bundle with a row for each observation that is still needed, in one write.
func (o *Observer) untie(row *bundle) {
	var changes []store.Change
	for _, b := range row.Batches {
		from, i := &b.Part.Batch, 0
		from.Open(o.member.Committee)
		for line := range b.Part.Lines.Each() {
			saved := &Payment{id: from.Verdicts()[line].Payment, deadline: from.Answers[line].Deadline, batch: from, line: uint8(line), signed: b.Signed.Has(line)}
			if from.Answers[line].Consents != nil {
				saved.own().consents, b.Consents = b.Consents[0].Given, b.Consents[1:]
			}
			if b.payments == nil || b.payments[i].bundle == row {
				changes = append(changes, o.row(store.Observations, saved, saved.encode()))
			}
			i++
		}
		for _, p := range b.payments {
			if p.bundle = nil; p.stage != Filed {
				p.detach()
			}
		}
	}
	o.member.Disk.Write(append(changes, o.drop(row))...)
}

func (o *Observer) drop(row *bundle) store.Change {
	row.left, row.Batches = 0, nil
	return store.Change{Key: store.Bundles.Key(o.member.Committee, row.Number)}
}

// untieUpTo unties the bundles that were made by some time.
func (o *Observer) untieUpTo(made protocol.Instant) {
	for ; len(o.bundles) > 0 && (o.bundles[0].left == 0 || o.bundles[0].made <= made); o.bundles = o.bundles[1:] {
		if o.bundles[0].left > 0 {
			o.untie(o.bundles[0])
		}
	}
}

// untieEarlier unties the bundles that an earlier life has left.
func (o *Observer) untieEarlier() {
	o.member.Disk.Scan(store.Bundles.Key(o.member.Committee), func(data []byte) {
		row := new(bundle)
		if err := wire.Decode(data, row); err != nil {
			panic(err) // The member stored it itself, under the store's checksums.
		}
		o.untie(row)
	})
}

// rewrite returns the change that saves a stored observation as it now is.
func (o *Observer) rewrite(p *Payment) store.Change {
	if p.bundle != nil {
		o.untie(p.bundle)
	}
	return o.row(store.Observations, p, p.encode())
}
