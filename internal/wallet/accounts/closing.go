package accounts

import (
	"context"
	"slices"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file makes a closing safe to repeat, even after a restore. A core gives a pooled account to its next holder without a word
// to us, so such a closing also names that holder: by its key, or else by a number that the core remembers.

// A Witness is a bank's core, which no restore of the ledger takes back.
type Witness interface {
	// Keeps reports whether it says that it has an account. If it cannot know, the provider's word is all that there is.
	Keeps(ctx context.Context, account string) (bool, error)
	// Remember returns once it will know some tenures for good.
	Remember(ctx context.Context, all []holders.Tenure) error
	// Recall reports which of some it knows.
	Recall(ctx context.Context, all []holders.Tenure) ([]bool, error)
}

// closingSlot has no time, so the ledger keeps it for good. No key of a customer's own, or of cash, can fill it.
func closingSlot(account, key string) protocol.Slot {
	return protocol.Slot{Payer: client.Float, Key: protocol.Digest("account closing", &account, &key)}
}

// findClosings finds the accounts that have had a closing with their key.
func (o *Office) findClosings(ctx context.Context, all []*target) error {
	all = those(all, func(t *target) bool { return t.key != "" })
	var reads []wire.Value
	for _, t := range all {
		slot := closingSlot(t.account, t.key)
		reads = append(reads, slot.Find())
	}
	replies, err := o.wallet.AskAll(ctx, reads...)
	for i, r := range replies {
		if all[i].repeat = r.Refusal == protocol.OK; !all[i].repeat && r.Refusal != protocol.NotFound && r.Refusal != protocol.UnknownAccount {
			all[i].refusal = explain(r.Refusal)
		}
	}
	return err
}

// judgePooled refuses to close a pooled account that its bank's core still has, or has again.
// During the halt after a restore the provider may say that it repeats lost closings, and the core may have given those names away since.
func (o *Office) judgePooled(ctx context.Context, all []*target) error {
	for _, t := range all {
		if !t.pooled || t.lost {
			continue
		}
		switch kept, err := o.Witness.Keeps(ctx, t.account); {
		case err != nil:
			return err
		case kept:
			t.refusal = wallet.Refuse(protocol.Unsupported,
				"%s is kept in the bank's own core: remove it there, and then close it here before anybody else has its name", o.address(t.account))
		}
	}
	return nil
}

// handOverPooled hands the pooled accounts over at a closing.
func (o *Office) handOverPooled(ctx context.Context, all []*target) error {
	all = those(all, func(t *target) bool { return t.pooled })
	if err := o.namePooled(ctx, all); err != nil {
		return err
	}
	if all = those(live(all), func(t *target) bool { return !t.kept }); len(all) == 0 {
		return nil
	}
	return o.handOver(ctx, all, func(ctx context.Context, some []*target) error {
		leaving := those(some, func(t *target) bool { return !t.lost && t.next != o.present(t) })
		if err := o.Witness.Remember(ctx, ends(leaving, o.present)); err != nil {
			return err
		}
		return o.Witness.Remember(ctx, tenures(those(some, witnessed), successor))
	})
}

func (o *Office) present(t *target) holders.Number { return holders.Of(o.rows.Peek(), t.account) }

func successor(t *target) holders.Number { return t.next }

// earlierRelease begins the key that a provider gives to a lost closing from before closings had any. It tells one from another, and names no holder.
const earlierRelease = "earlier-release:"

func keyless(t *target) bool {
	return t.key == "" || t.lost && strings.HasPrefix(t.key, earlierRelease)
}

// witnessed leaves out a lost closing. The core knows its number already, or else nobody does, and ours is only a count.
func witnessed(t *target) bool { return keyless(t) && !t.lost }

func tenures(all []*target, holder func(*target) holders.Number) (list []holders.Tenure) {
	for _, t := range all {
		list = append(list, holders.Tenure{Account: t.account, Holder: holder(t)})
	}
	return list
}

func ends(all []*target, holder func(*target) holders.Number) []holders.Tenure {
	list := tenures(all, holder)
	for i := range list {
		list[i].Ended = true
	}
	return list
}

// findOvertaken finds the closings whose keys name holders who have left, while the present ones have not.
// Such a one was lost, and is repeated after a later one.
func (o *Office) findOvertaken(ctx context.Context, all []*target) error {
	left, err := o.Witness.Recall(ctx, ends(all, successor))
	if err != nil {
		return err
	}
	presentLeft, err := o.Witness.Recall(ctx, ends(all, o.present))
	if err != nil {
		return err
	}
	for i, t := range all {
		if t.kept = left[i] && !presentLeft[i]; t.kept {
			t.next = o.present(t)
		}
	}
	return nil
}

// namePooled gives a closing with no key the last number that the core knows and the rows have lost. However often the closing
// was made and is repeated, that is the number with which the core's present holder has marked its payments.
func (o *Office) namePooled(ctx context.Context, all []*target) error {
	rows := o.rows.Peek()
	for _, t := range all {
		if t.next = holders.Named(t.key); keyless(t) {
			t.next = holders.Of(rows, t.account)
		}
	}
	if err := o.findOvertaken(ctx, those(all, func(t *target) bool { return rows.Restored() && !keyless(t) })); err != nil {
		return err
	}
	all = those(all, keyless)
	for asked := all; len(asked) > 0 && rows.Restored(); {
		known, err := o.Witness.Recall(ctx, tenures(asked, func(t *target) holders.Number { return t.next.Next() }))
		if err != nil {
			return err
		}
		var further []*target
		for i, t := range asked {
			if known[i] {
				t.next, further = t.next.Next(), append(further, t)
			}
		}
		asked = further
	}
	all = those(all, func(t *target) bool { return t.next == holders.Of(rows, t.account) })
	err := o.findKept(ctx, rows, all)
	for _, t := range all {
		if !t.kept {
			t.next = t.next.Next()
		}
	}
	return err
}

// findKept finds the lost closings that have been repeated already. If only a count gave the present holder its number, this may be
// the next of several. It is refused, since too high a number refuses a holder its own returns, and too low pays it another's.
func (o *Office) findKept(ctx context.Context, rows state.View, all []*target) error {
	eras, err := o.wallet.Eras(ctx)
	if err != nil {
		return err
	}
	all = those(all, func(t *target) bool {
		return t.lost && t.key == "" && t.next != 0 && holders.Since(rows, t.account) >= eras.Current().Cursor
	})
	known, err := o.Witness.Recall(ctx, tenures(all, successor))
	if err != nil {
		return err
	}
	for i, t := range all {
		if t.kept = known[i] || t.next.Keyed(); !t.kept {
			t.refusal = wallet.Refuse(protocol.AccountExists,
				"a lost closing of %s has been repeated already: if this is another, give it a key of its own that begins with %q", o.address(t.account), earlierRelease)
		}
	}
	return nil
}

// listPutBack finds the payments that reconciling has put back on some accounts, or the suspense account has made good, since the provider last ended a halt.
// They count as the holder's who is leaving, and only the provider can know which were the next one's.
func (o *Office) listPutBack(ctx context.Context, all []*target) (map[int][]client.Payment, error) {
	eras, err := o.wallet.Eras(ctx)
	if err != nil {
		return nil, err
	}
	first := len(eras)
	for first > 0 && eras[first-1].Restored() && !halt.Ended(o.rows.Peek(), eras[first-1].ID) {
		first--
	}
	found := map[int][]client.Payment{}
	for i, t := range all {
		if t.refusal != nil || first == len(eras) {
			continue
		}
		for page := (wallet.Page{Next: eras[first].Cursor, More: true}); page.More; {
			if page, err = o.wallet.History(ctx, o.address(t.account), page.Next, false); err != nil {
				return nil, err
			}
			for _, event := range page.Events {
				putBack := func(e protocol.Escrow) bool { return e.Cursor == event.Cursor && holders.PutBack(eras[first:], &e) }
				p := event.Payment
				if standsFor, _ := customer.Settles(o.ledger.ID, &p); standsFor != "" && p.Incoming {
					found[i] = append(found[i], p)
				} else if p.State == client.Paid && slices.ContainsFunc(page.Escrows, putBack) {
					found[i] = append(slices.DeleteFunc(found[i], o.inPlaceOf(p.ID)), p)
				}
			}
		}
	}
	return found, nil
}

// inPlaceOf finds the suspense account's transfer for a payment. That is repaid when the payment itself is put back.
func (o *Office) inPlaceOf(payment string) func(client.Payment) bool {
	return func(p client.Payment) bool {
		standsFor, _ := customer.Settles(o.ledger.ID, &p)
		return standsFor == payment
	}
}
