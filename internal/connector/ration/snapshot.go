package ration

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"example.com/relay/internal/wire"
)

// A Snapshot is a copy of a pool's lasting records. Any goroutine may encode it.
type Snapshot struct{ credit, debt []sheet }

func (s *Snapshot) Code(c *wire.Coder) { c.Fields(wire.List(&s.credit), wire.List(&s.debt)) }

// A sheet is one origin's part of a tally.
type sheet struct {
	origin
	lines []line
}

func (s *sheet) Code(c *wire.Coder) {
	wire.Enum(c, &s.kind, Receiver)
	c.Fields(&s.name, wire.List(&s.lines))
}

type line struct {
	pseudonym uint64
	entry
}

func (l *line) Code(c *wire.Coder) {
	value := math.Float64bits(l.value)
	c.Fields(&l.pseudonym, &value, &l.at)
	l.value = math.Float64frombits(value)
}

// Snapshot returns nil if no payment has ended since the last one.
func (p *Pool) Snapshot() *Snapshot {
	if !p.changed {
		return nil
	}
	p.changed = false
	return &Snapshot{p.credit.sheets(), p.debt.sheets()}
}

func (t *tally) sheets() (sheets []sheet) {
	for o, entries := range t.origins {
		lines := make([]line, 0, len(entries))
		for pseudonym, e := range entries {
			lines = append(lines, line{pseudonym, e})
		}
		sheets = append(sheets, sheet{o, lines})
	}
	return sheets
}

// Encode returns the records in order, followed by their checksum.
func (s *Snapshot) Encode() []byte {
	for _, sheets := range [][]sheet{s.credit, s.debt} {
		slices.SortFunc(sheets, func(a, b sheet) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.kind, b.kind)) })
		for _, sheet := range sheets {
			slices.SortFunc(sheet.lines, func(a, b line) int { return cmp.Compare(a.pseudonym, b.pseudonym) })
		}
	}
	data := wire.Encode(s)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// Restore takes up encoded records, or none of them if they are damaged.
func (p *Pool) Restore(data []byte) error {
	end := max(len(data)-sha256.Size, 0)
	if sum := sha256.Sum256(data[:end]); !bytes.Equal(sum[:], data[end:]) {
		return errors.New("the checksum is wrong")
	}
	var s Snapshot
	if err := wire.Decode(data[:end], &s); err != nil {
		return err
	}
	p.credit.restore(s.credit)
	p.debt.restore(s.debt)
	return nil
}

func (t *tally) restore(sheets []sheet) {
	for _, s := range sheets {
		for _, l := range s.lines {
			t.set(s.origin, l.pseudonym, l.entry)
		}
	}
}
