package ration

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"slices"

	"example.com/relay/internal/wire"
)

// A Snapshot is a copy of a pool's lasting records. Any goroutine may encode it.
type Snapshot struct{ credit, debt map[key]entry }

// Snapshot returns nil if no payment has ended since the last one.
func (p *Pool) Snapshot() *Snapshot {
	if !p.changed {
		return nil
	}
	p.changed = false
	return &Snapshot{maps.Clone(p.credit.entries), maps.Clone(p.debt.entries)}
}

type line struct {
	key
	entry
}

func (l *line) Code(c *wire.Coder) {
	value := math.Float64bits(l.value)
	wire.Enum(c, &l.kind, Receiver)
	c.Fields(&l.name, &l.pseudonym, &value, &l.at)
	l.value = math.Float64frombits(value)
}

type file struct{ credit, debt []line }

func (f *file) Code(c *wire.Coder) { c.Fields(wire.List(&f.credit), wire.List(&f.debt)) }

// Encode returns the records in order, followed by their checksum.
func (s *Snapshot) Encode() []byte {
	list := func(entries map[key]entry) (lines []line) {
		for k, e := range entries {
			lines = append(lines, line{k, e})
		}
		slices.SortFunc(lines, func(a, b line) int {
			return cmp.Or(cmp.Compare(a.pseudonym, b.pseudonym), cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name))
		})
		return lines
	}
	data := wire.Encode(&file{list(s.credit), list(s.debt)})
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// Restore takes up encoded records, or none of them if they are damaged.
func (p *Pool) Restore(data []byte) error {
	end := max(len(data)-sha256.Size, 0)
	if sum := sha256.Sum256(data[:end]); !bytes.Equal(sum[:], data[end:]) {
		return errors.New("the checksum is wrong")
	}
	var f file
	if err := wire.Decode(data[:end], &f); err != nil {
		return err
	}
	for _, l := range f.credit {
		p.credit.entries[l.key] = l.entry
	}
	for _, l := range f.debt {
		p.debt.entries[l.key] = l.entry
	}
	return nil
}
