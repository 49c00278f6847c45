// Package fees is what a provider charges its customers. Its tariffs are one of the wallet's rows.
package fees

import (
	"bytes"
	"log/slog"
	"sort"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Whole is a hundred percent, in basis points.
const Whole = 10_000

// A Tariff is the fee for payments to one ledger. The zero value charges nothing.
type Tariff struct {
	Fixed       protocol.Amount
	BasisPoints uint64
	Most        protocol.Amount // Unless zero.
}

func (t *Tariff) Code(c *wire.Coder) { c.Fields(&t.Fixed, &t.BasisPoints, &t.Most) }

// On returns the fee that goes with a sender's escrow for some amount.
func (t Tariff) On(amount protocol.Amount) protocol.Amount {
	share, _ := amount.ScaleUp(t.BasisPoints, Whole) // It is no more than the amount.
	if t.Most != 0 {
		return min(t.Fixed+share, t.Most)
	}
	return t.Fixed + share
}

// Leaves returns the largest amount that comes to no more than a total with its fee, or zero.
func (t Tariff) Leaves(total protocol.Amount) protocol.Amount {
	if t == (Tariff{}) {
		return total
	}
	return protocol.Amount(sort.Search(int(total), func(less int) bool {
		amount := protocol.Amount(less + 1)
		return amount+t.On(amount) > total
	}))
}

// A Rule gives the tariff for one receiver's ledger, or for all the others if it names none.
type Rule struct {
	To string
	Tariff
}

func (r *Rule) Code(c *wire.Coder) { c.Fields(&r.To, &r.Tariff) }

// A Schedule is all of a provider's rules. The zero value has none.
type Schedule struct {
	Rules     []Rule
	row       []byte // From which they were read.
	suspended bool   // It may be a thief's, so there are none.
}

const rowKey = "fees"

func init() { wire.Stored[Schedule]("wallet's fees", 1) }

func (s *Schedule) Code(c *wire.Coder) { c.Fields(wire.List(&s.Rules)) }

// Save replaces the one in the rows.
func (s *Schedule) Save(t *state.Tx) error {
	t.Vital()
	t.Set(state.Row{Key: rowKey, Value: wire.Encode(s)})
	return nil
}

// Follow brings the schedule up to date with the rows. It has no rule that a thief of the wallet's key may have written.
func (s *Schedule) Follow(rows state.View) error {
	if row, _ := rows.Get(rowKey); !row.Withheld {
		return s.read(row.Value)
	}
	if !s.suspended && len(Suspended(rows)) > 0 {
		slog.Warn("the wallet's key was stolen or lost, so no fee is charged until the provider confirms its fees: see relay suspended")
	}
	*s = Schedule{suspended: true}
	return nil
}

// Suspended returns the rules that a thief may have written, unless it has spoilt them.
func Suspended(rows state.View) []Rule {
	var s Schedule
	if row, _ := rows.Get(rowKey); !row.Withheld || s.read(row.Stated()) != nil {
		return nil
	}
	return s.Rules
}

func (s *Schedule) read(value []byte) error {
	if bytes.Equal(value, s.row) {
		return nil
	}
	next := Schedule{row: value}
	if len(value) > 0 {
		if err := wire.Decode(value, &next); err != nil {
			return err
		}
	}
	*s = next
	return nil
}

// To returns the tariff for payments to a ledger.
func (s *Schedule) To(ledger string) (t Tariff) {
	for _, r := range s.Rules {
		switch r.To {
		case ledger:
			return r.Tariff
		case "":
			t = r.Tariff
		}
	}
	return t
}
