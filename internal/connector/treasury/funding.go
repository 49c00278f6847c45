package treasury

import (
	"context"
	"fmt"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file brings a payout's money to the treasury account, by what the ledger shows of the connector's own account.
//
// The first transfer has a key that is made from the payout's, so the ledger makes it once. If the payout was never ordered, the next
// sweep takes that money back, and a repeat may claim it from that sweep. The claims on a sweep have numbered keys, and add up to no
// more than it. So whatever the provider says, and however often payouts are repeated, it never has more than the sum of their limits.

// An Own is the connector's own side of its ledgers.
type Own interface {
	// Era returns a ledger's present one.
	Era(ctx context.Context, ledger string) (protocol.Era, error)
	// Ask reads from a ledger.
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
	key       string
	reference string
	first     *protocol.Escrow // Nil if nothing had been brought when it was read.
}

func (p *payout) readFunding(ctx context.Context) (*funding, error) {
	era, err := p.own.Era(ctx, p.From)
	if err != nil {
		return nil, err
	}
	name := p.keeper.Config().Principal().Name
	f := &funding{own: p.own, account: name, treasury: protocol.Address{Ledger: p.From, Account: name + client.TreasurySuffix}, era: era, reference: "for the payout " + p.Key}
	// Another limit is another order, and its caller allows that anew.
	f.key = transferKey(protocol.SlotOf("", p.Key).Time, fmt.Sprintf("payout %x %d %d %s", era.ID[:], p.MaxCost, p.Send, p.Key))
	f.first, err = f.find(ctx, f.key)
	return f, err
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

// bring moves an amount the first time. Later it moves only what has come back of that.
func (f *funding) bring(ctx context.Context, amount int64) error {
	if f.first == nil {
		return f.move(ctx, f.key, amount)
	}
	for latest := f.first; latest != nil; {
		sweep, err := f.sweepAfter(ctx, latest.Cursor)
		if err != nil || sweep == nil {
			return err
		}
		if latest, err = f.claim(ctx, sweep, latest.Amount); err != nil {
			return err
		}
	}
	return nil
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

// claim brings up to an amount out of a sweep. If an earlier try has done so, it returns that transfer instead.
func (f *funding) claim(ctx context.Context, sweep *protocol.Escrow, amount protocol.Amount) (*protocol.Escrow, error) {
	for n, left := 0, sweep.Amount; left > 0; n++ {
		key := transferKey(sweep.SettledAt, fmt.Sprintf("claim %x %d", sweep.ID[:], n))
		switch claim, err := f.find(ctx, key); {
		case err != nil:
			return nil, err
		case claim == nil:
			return nil, f.move(ctx, key, int64(min(amount, left)))
		case claim.Reference() == f.reference:
			return claim, nil
		default:
			left -= claim.Amount
		}
	}
	return nil, nil
}

func (f *funding) move(ctx context.Context, key string, amount int64) error {
	err := f.own.Move(ctx, client.Transfer{Key: key, To: f.treasury.String(), Amount: amount, Reference: f.reference})
	if refused(err, protocol.KeyReused) { // One that had timed out has landed since we looked.
		return refuse(protocol.Unavailable, "an earlier try was still moving money")
	}
	return err
}
