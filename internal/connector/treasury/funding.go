package treasury

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file brings a payout's money to the treasury account, by what the ledger shows of the connector's own account.
//
// Its transfers have numbered keys that are made from the payout's, so the ledger makes each once, and they add up to no more than its limit.
// If the payout was never ordered, the next sweep takes that money back, and a repeat may claim it from that sweep. The claims on a sweep
// are numbered too, and add up to no more than it. So whatever the provider says, and however often payouts are repeated, it never has
// more than the sum of their limits.

// An Own is the connector's own side of its ledgers.
type Own interface {
	// Era returns a ledger's present one.
	Era(ctx context.Context, ledger string) (protocol.Era, error)
	// Spare is how much a transfer may take from the connector's account.
	Spare(ctx context.Context, ledger string) (protocol.Amount, error)
	// Ask sends a ledger a request that moves no money.
	Ask(ctx context.Context, ledger string, request wire.Value) (*protocol.Reply, error)
	// Move makes a transfer, once for its key.
	Move(ctx context.Context, t client.Transfer) error
	// Pairs has the present prices, and then those of the file.
	Pairs(ctx context.Context) ([]protocol.Pair, error)
}

// A funding is one payout's, in one era. A restore may give its money to another lost payout, so each era brings it anew.
type funding struct {
	own       Own
	account   string // The connector's.
	treasury  protocol.Address
	era       protocol.Era
	at        protocol.Instant // The time in the payout's key, if it has one.
	name      string
	reference string
	parts     []*protocol.Escrow // What had been brought when it was read, apart from claims.
	// ordered is set if an order may have been sent. Money that was brought only for a restored ledger does not mean that.
	ordered bool
}

// forRestore ends the reference of a transfer that no order follows.
const forRestore = ", if it was lost"

func (p *payout) readFunding(ctx context.Context) (*funding, error) {
	era, err := p.own.Era(ctx, p.From)
	if err != nil {
		return nil, err
	}
	name := p.keeper.Config().Principal().Name
	f := &funding{own: p.own, account: name, treasury: protocol.Address{Ledger: p.From, Account: name + client.TreasurySuffix}, era: era, reference: "for the payout " + p.Key}
	// Another limit is another order, and its caller allows that anew.
	f.at, f.name = protocol.SlotOf("", p.Key).Time, fmt.Sprintf("%x %d %d %s", era.ID[:], p.MaxCost, p.Send, p.Key)
	for {
		part, err := f.find(ctx, f.nextKey())
		if err != nil {
			return nil, err
		} else if part == nil {
			break
		}
		f.parts, f.ordered = append(f.parts, part), f.ordered || part.Reference() == f.reference
	}
	if len(f.parts) > 0 && !f.ordered {
		mark, err := f.find(ctx, f.markKey())
		if err != nil {
			return nil, err
		}
		f.ordered = mark != nil
	}
	return f, nil
}

func (f *funding) nextKey() string {
	return transferKey(f.at, fmt.Sprintf("payout %d %s", len(f.parts), f.name))
}

func (f *funding) markKey() string { return transferKey(f.at, "order "+f.name) }

// markOrdered comes before each order. A payout's first transfer is its own mark, unless that was for a restored ledger.
func (f *funding) markOrdered(ctx context.Context) error {
	if f.ordered || len(f.parts) == 0 {
		return nil
	}
	reply, err := f.own.Ask(ctx, f.treasury.Ledger, &protocol.Void{Slot: protocol.SlotOf(f.account, f.markKey())})
	if err == nil && reply.Refusal != protocol.OK {
		return f.unread(reply)
	}
	return err
}

// transferKey has a time if it is given one, so that the ledger can forget it. The desk's callers can give no key that is not UTF-8.
func transferKey(at protocol.Instant, name string) string {
	digest := protocol.KeyOf(name)
	if at == 0 {
		return "\xff" + digest.String()
	}
	return client.KeyAt(at.Time(), [10]byte(digest[:]))
}

// find returns nil if a key has made no transfer.
func (f *funding) find(ctx context.Context, key string) (*protocol.Escrow, error) {
	reply, err := f.own.Ask(ctx, f.treasury.Ledger, protocol.SlotOf(f.account, key).Find())
	if err != nil {
		return nil, err
	}
	if e, found := reply.Body.(*protocol.Escrow); found || reply.Refusal == protocol.NotFound {
		return e, nil
	}
	return nil, f.unread(reply)
}

func (f *funding) unread(reply *protocol.Reply) error {
	code := protocol.Unavailable
	if reply.Refusal == protocol.TooOld {
		code = protocol.TooOld
	}
	return refuse(code, "%s cannot show what was brought for this key, which may have paid: it says %s", f.treasury.Ledger, reply.Refusal)
}

// bring has the treasury account hold an amount for an order.
func (f *funding) bring(ctx context.Context, amount int64) error {
	return f.topUp(ctx, protocol.Amount(amount), protocol.MaxAmount, f.reference)
}

// bringBack is bring for a payment that may have been lost. That may have cost less than the amount, so it brings what it can.
func (f *funding) bringBack(ctx context.Context, amount int64) error {
	spare, err := f.own.Spare(ctx, f.treasury.Ledger)
	if err != nil {
		return err
	}
	return f.topUp(ctx, protocol.Amount(amount), max(spare, 1), f.reference+forRestore) // With none, the transfer's refusal says why.
}

// A source is a key under which up to some amount may be moved.
type source struct {
	key, reference string
	room           protocol.Amount
}

// topUp moves what is lacking of an amount, up to a most. It takes first what has come back, and then what has never been brought.
func (f *funding) topUp(ctx context.Context, amount, most protocol.Amount, reference string) error {
	out, sources, err := f.follow(ctx)
	if err != nil {
		return err
	}
	unbrought := amount
	for _, part := range f.parts {
		unbrought -= part.Amount
	}
	lacking := min(amount-out, most)
	for _, s := range append(sources, source{f.nextKey(), reference, unbrought}) {
		if moved := min(lacking, s.room); moved > 0 {
			if err := f.move(ctx, s, moved); err != nil {
				return err
			}
			lacking -= moved
		}
	}
	return nil
}

// follow returns how much of what was brought no sweep has followed, and the claims that may be made for the rest.
func (f *funding) follow(ctx context.Context) (out protocol.Amount, open []source, _ error) {
	brought := slices.Clone(f.parts)
	for len(brought) > 0 {
		slices.SortFunc(brought, func(a, b *protocol.Escrow) int { return cmp.Compare(a.Cursor, b.Cursor) })
		sweep, err := f.sweepAfter(ctx, brought[0].Cursor)
		if err != nil {
			return 0, nil, err
		} else if sweep == nil {
			break
		}
		swept := brought[0].Amount
		for brought = brought[1:]; len(brought) > 0 && brought[0].Cursor < sweep.Cursor; brought = brought[1:] {
			swept += brought[0].Amount
		}
		made, next, err := f.claimsOn(ctx, sweep, swept)
		if err != nil {
			return 0, nil, err
		}
		brought, open = append(brought, made...), append(open, next)
	}
	for _, e := range brought {
		out += e.Amount
	}
	return out, open, nil
}

// sweepAfter returns the first, or nil. A sweep takes all that is free, so no later one has that money.
func (f *funding) sweepAfter(ctx context.Context, cursor uint64) (*protocol.Escrow, error) {
	const pageSize = 1000
	sieve := &protocol.Sieve{Party: f.treasury, With: f.treasury.Account}
	for {
		reply, err := f.own.Ask(ctx, f.treasury.Ledger, &protocol.History{Account: f.account, From: cursor, Limit: pageSize, Only: sieve})
		if err != nil {
			return nil, err
		}
		page, ok := reply.Body.(*protocol.Page)
		if !ok {
			return nil, f.unread(reply)
		}
		for i, e := range page.Escrows {
			if e.Payer == f.treasury.Account && e.Payee == f.account && e.State == protocol.Executed && e.Terms.Mode == protocol.Plain {
				return &page.Escrows[i], nil
			}
		}
		if cursor = page.Next; !page.More {
			return nil, nil
		}
	}
}

// claimsOn returns this payout's claims on a sweep that has taken some of its money, and the next that it may make.
// Their keys have no time, since a payout may be repeated when the sweep is beyond the ledger's horizon.
func (f *funding) claimsOn(ctx context.Context, sweep *protocol.Escrow, swept protocol.Amount) (made []*protocol.Escrow, next source, _ error) {
	for n, left := 0, sweep.Amount; left > 0 && swept > 0; n++ {
		key := transferKey(0, fmt.Sprintf("claim %x %d", sweep.ID[:], n))
		claim, err := f.find(ctx, key)
		if claim == nil {
			return made, source{key, f.reference, min(swept, left)}, err
		}
		if left -= claim.Amount; claim.Reference() == f.reference {
			made, swept = append(made, claim), swept-claim.Amount
		}
	}
	return made, source{}, nil
}

func (f *funding) move(ctx context.Context, from source, amount protocol.Amount) error {
	err := f.own.Move(ctx, client.Transfer{Key: from.key, To: f.treasury.String(), Amount: int64(amount), Reference: from.reference})
	if refused(err, protocol.KeyReused) { // One that had timed out has landed since we looked.
		return refuse(protocol.Unavailable, "an earlier try was still moving money")
	}
	return err
}
