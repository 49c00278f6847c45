// Package trades reads a connector's trades from its ledgers' histories. Nothing is kept
// for it, so the trades agree with the ledgers after any restart, takeover or restore.
package trades

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/connector/trail"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	pageSize = 1024
	// margin is how much of the history before a period is read, so that few of its escrows' other halves must be asked for.
	margin = time.Minute
	// maxUnmatched bounds the escrows that wait for their other halves, at about 150 bytes each.
	maxUnmatched = 1 << 20
)

// A Kind says how money moved.
type Kind string

const (
	Traded   Kind = "trade"    // We paid out, and were paid.
	Owed     Kind = "owed"     // We paid out, and the escrow that pays us is still held.
	Lost     Kind = "lost"     // We paid out, and that escrow was refunded or is gone.
	Untraced Kind = "untraced" // Nothing is left that shows the other half of an escrow.
	Kept     Kind = "kept"     // We were paid, and did not pay out.
	In       Kind = "in"       // A plain transfer to us,
	Out      Kind = "out"      // and one from us.
)

// A Movement has a side for each ledger on which money moved, or was to. Its time is the payout's, if it has one.
type Movement struct {
	Kind    Kind
	At      protocol.Instant
	ID      protocol.Hash // The payment's, or a plain transfer's own.
	In, Out Side

	Reference string // Of a plain transfer.
}

// A Side is one escrow. It is zero if there is none.
type Side struct {
	Ledger       string
	Counterparty string
	Amount       protocol.Amount
}

// A Reader reads one connector's movements. It is for one goroutine.
type Reader struct {
	Account string
	Ledgers []string
	Trails  *trail.Sealer
	Ask     func(ctx context.Context, ledger string, request wire.Value) (*protocol.Reply, error)

	// Others are the rest of the directory's ledgers. One is read only if a trade leads to it, as when a lost disk had the last word of a pair.
	Others []string
	// Onward names the ledger to which an incoming escrow's letter has it forwarded, or is empty.
	Onward func(in *protocol.Escrow) string
}

// An unread is one of the Others, on which an escrow's other half is.
type unread string

func (u unread) Error() string { return string(u) + " has not been read" }

// A half is an executed escrow whose other half has not been seen.
type half struct {
	Side
	at     protocol.Instant
	escrow protocol.EscrowID
	pays   bool // Us.
}

// A link is what the two halves of a trade have in common.
type link struct {
	payment  protocol.PaymentID
	deadline protocol.Instant
	onward   protocol.Hash // The key of the payout's slot.
}

// Read passes on each movement from one time until another, roughly the newest first. It reads all that has happened since the first.
func (r *Reader) Read(ctx context.Context, from, until protocol.Instant, take func(Movement)) error {
	within := func(m Movement) {
		if from <= m.At && m.At < until {
			take(m)
		}
	}
	unmatched := map[link]half{}
	meet := func(l link, h half) {
		switch other, seen := unmatched[l]; {
		case !seen || other.pays == h.pays:
			unmatched[l] = h
		case h.pays:
			delete(unmatched, l)
			within(Movement{Traded, other.at, protocol.Hash(l.payment), h.Side, other.Side, ""})
		default:
			delete(unmatched, l)
			within(Movement{Traded, h.at, protocol.Hash(l.payment), other.Side, h.Side, ""})
		}
	}
	match := func(ledger string, e *protocol.Escrow) error {
		in, out := Side{ledger, e.Payer, e.Amount}, Side{ledger, e.Payee, e.Amount}
		plain := e.Terms.Mode == protocol.Plain
		if e.Payee == r.Account && plain {
			within(Movement{Kind: In, At: e.SettledAt, ID: protocol.Hash(e.ID), In: in, Reference: e.Reference()})
		} else if e.Payee == r.Account {
			meet(link{e.Terms.ID(), e.Terms.Deadline, e.Terms.Onward(e.ID, e.Payee).Key}, half{in, e.SettledAt, e.ID, true})
		}
		if e.Payer == r.Account && plain {
			within(Movement{Kind: Out, At: e.SettledAt, ID: protocol.Hash(e.ID), Out: out, Reference: e.Reference()})
		} else if e.Payer == r.Account {
			meet(link{e.Terms.ID(), e.Terms.Deadline, e.Key}, half{out, e.SettledAt, e.ID, false})
		}
		if len(unmatched) > maxUnmatched {
			return refusal(protocol.OverLimit, "over %d escrows have no other half, most lately on %s", maxUnmatched, ledger)
		}
		return nil
	}
	for ledgers := r.Ledgers; ; {
		err := r.executed(ctx, ledgers, from.Add(-margin), match)
		if err == nil {
			err = r.explain(ctx, unmatched, from, until, take)
		}
		ledger, more := errors.AsType[unread](err)
		if !more {
			return err
		}
		ledgers = []string{string(ledger)}
		r.Ledgers = append(slices.Clip(r.Ledgers), ledgers...)
	}
}

// explain passes on, and removes, the escrows of a period whose other halves the histories have not shown.
func (r *Reader) explain(ctx context.Context, unmatched map[link]half, from, until protocol.Instant, take func(Movement)) error {
	newest := func(a, b link) int {
		return cmp.Or(cmp.Compare(unmatched[b].at, unmatched[a].at), a.onward.Compare(b.onward))
	}
	for _, l := range slices.SortedFunc(maps.Keys(unmatched), newest) {
		if at := unmatched[l].at; at < from || until <= at {
			continue
		}
		explain := r.explainPayout
		if unmatched[l].pays {
			explain = r.explainIncome
		}
		if err := explain(ctx, l, unmatched[l], take); err != nil {
			return err
		}
		delete(unmatched, l)
	}
	return nil
}

// reads reports whether a ledger is among ours. If not, but it can be read, the error says so.
func (r *Reader) reads(ledger string) (bool, error) {
	if ours := slices.Contains(r.Ledgers, ledger); ours || !slices.Contains(r.Others, ledger) {
		return ours, nil
	}
	return false, unread(ledger)
}

// executed passes on the escrows that have moved our money since a time, on some ledgers, the newest first.
func (r *Reader) executed(ctx context.Context, ledgers []string, since protocol.Instant, take func(ledger string, e *protocol.Escrow) error) error {
	pages := make([]protocol.Page, len(ledgers))
	for i := range pages {
		pages[i] = protocol.Page{Next: protocol.Present, More: true}
	}
	for {
		newest := -1
		for i, ledger := range ledgers {
			for len(pages[i].Escrows) == 0 && pages[i].More {
				next, err := ask[protocol.Page](ctx, r, ledger, &protocol.History{Account: r.Account, From: pages[i].Next, Backward: true, Limit: pageSize, Since: since})
				if err != nil {
					return err
				}
				pages[i] = *next
			}
			if len(pages[i].Escrows) > 0 && (newest < 0 || pages[i].Escrows[0].SettledAt > pages[newest].Escrows[0].SettledAt) {
				newest = i
			}
		}
		if newest < 0 || pages[newest].Escrows[0].SettledAt < since {
			return nil
		}
		e := &pages[newest].Escrows[0]
		if pages[newest].Escrows = pages[newest].Escrows[1:]; e.State != protocol.Executed {
			continue
		}
		if err := take(ledgers[newest], e); err != nil {
			return err
		}
	}
}

// explainPayout finds what became of the escrow that was to pay for one.
func (r *Reader) explainPayout(ctx context.Context, l link, out half, take func(Movement)) error {
	m := Movement{Kind: Untraced, At: out.at, ID: protocol.Hash(l.payment), Out: out.Side}
	e, err := r.find(ctx, []string{out.Ledger}, l, func(string) protocol.EscrowID { return out.escrow })
	if err != nil {
		return err
	}
	ledgers, id := r.Ledgers, protocol.EscrowID(l.onward)
	if e != nil {
		if before := r.Trails.Open(&e.Escrow); before != nil {
			if ours, err := r.reads(before.Ledger); err != nil {
				return err
			} else if ours { // Otherwise it has left, and nobody can say whether it paid.
				m.Kind, m.In = Lost, Side{before.Ledger, before.Payer, before.Amount}
				ledgers, id = []string{before.Ledger}, before.Escrow
			}
		}
	}
	in, err := r.find(ctx, ledgers, l, func(string) protocol.EscrowID { return id })
	if err != nil {
		return err
	}
	if in != nil {
		m.Kind, m.In = cmp.Or(map[protocol.State]Kind{protocol.Executed: Traded, protocol.Prepared: Owed}[in.State], Lost), Side{in.ledger, in.Payer, in.Amount}
	}
	take(m)
	return nil
}

// explainIncome passes over an escrow whose payout is of another period, or is yet to settle.
func (r *Reader) explainIncome(ctx context.Context, l link, in half, take func(Movement)) error {
	out, err := r.find(ctx, r.Ledgers, l, protocol.Slot{Payer: r.Account, Key: l.onward}.On)
	if err != nil || out != nil && (out.State == protocol.Executed || out.State == protocol.Prepared) {
		return err
	}
	m := Movement{Kind: Kept, At: in.at, ID: protocol.Hash(l.payment), In: in.Side}
	if out == nil {
		e, err := r.find(ctx, []string{in.Ledger}, l, func(string) protocol.EscrowID { return in.escrow })
		if err != nil {
			return err
		}
		var onward string
		if e != nil {
			onward = r.Onward(&e.Escrow)
		}
		if ours, err := r.reads(onward); err != nil {
			return err
		} else if !ours {
			m.Kind = Untraced
		}
	}
	take(m)
	return nil
}

type found struct {
	protocol.Escrow
	ledger string
}

// find returns nil unless one of the ledgers has that escrow of a payment's.
func (r *Reader) find(ctx context.Context, ledgers []string, l link, id func(ledger string) protocol.EscrowID) (*found, error) {
	for _, ledger := range ledgers {
		page, err := ask[protocol.Hops](ctx, r, ledger, &protocol.ReadHops{Account: r.Account, Escrow: new(id(ledger)), Since: l.deadline})
		if err != nil {
			return nil, err
		}
		if len(page.Hops) > 0 && page.Hops[0].Terms.ID() == l.payment {
			return &found{page.Hops[0].Escrow, ledger}, nil
		}
	}
	return nil, nil
}

// ask gives an empty answer if we have no account on the ledger.
func ask[T any](ctx context.Context, r *Reader, ledger string, request wire.Value) (*T, error) {
	reply, err := r.Ask(ctx, ledger, request)
	if err != nil {
		return nil, err
	}
	if answer, ok := any(reply.Body).(*T); ok && reply.Refusal == protocol.OK {
		return answer, nil
	}
	if reply.Refusal == protocol.UnknownAccount {
		return new(T), nil
	}
	return nil, refusal(cmp.Or(reply.Refusal, protocol.Malformed), "%s will not show all of those days: ask for later ones, or ask its operator", ledger)
}

func refusal(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}
