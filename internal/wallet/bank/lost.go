package bank

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// This file finds the postings whose payments a restore has lost. See journal/settling-lost-postings.md.

const (
	// clockSlack is more than the core's clock differs from the ledger's, or it would refuse our signatures.
	clockSlack = 6 * time.Minute
	// postingLag is how long after a restore a wallet that has not heard of it is taken to go on posting.
	postingLag = time.Hour
)

var (
	errNoList    = wallet.Refuse(protocol.Unsupported, "the bank's core does not list its postings: have it serve POST /postings, or correct it by hand")
	errUnsettled = wallet.Refuse(protocol.Unavailable, "lost payments may still come back: wait until the ledger has reconciled, and the core has been told")
)

func silence(err error) error {
	return wallet.Refuse(protocol.Unavailable, "the bank's core does not answer: %v", err)
}

// do makes one request of calls.
func (d *Desk) do(ctx context.Context, calls ...banking.Call) ([]banking.Answer, error) {
	answers, err := try(ctx, d, longestPost, func(ctx context.Context) ([]banking.Answer, error) { return d.core.Do(ctx, calls) })
	if err != nil {
		return nil, silence(err)
	}
	return answers, nil
}

func (d *Desk) eras(ctx context.Context) (protocol.Lineage, error) {
	read := make(chan protocol.Lineage, 1)
	if err := d.wallet.InTurn(ctx, func() { read <- slices.Clone(d.Eras()) }); err != nil {
		return nil, err
	}
	select {
	case eras := <-read:
		return eras, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inWindows lists the core's postings of all lost windows. Some may have survived, or be on their way back.
func (d *Desk) inWindows(ctx context.Context, eras protocol.Lineage) (all []banking.Call, _ error) {
	pool, err := d.do(ctx, banking.Call{Do: banking.LookUp, Account: banking.Pool})
	if err != nil {
		return nil, err
	}
	core, ok := d.core.(banking.Lister)
	if !ok || !pool[0].Lists {
		return nil, errNoList
	}
	for _, era := range eras {
		w := banking.Window{
			First: era.Kept.Cursor + 1, Last: era.Cursor - 1,
			Since: time.UnixMicro(int64(era.Kept.Time)).Add(-clockSlack).UTC(), Until: time.UnixMicro(int64(era.Began)).Add(postingLag).UTC(),
		}
		for era.Restored() {
			some, err := try(ctx, d, longestPost, func(ctx context.Context) ([]banking.Call, error) { return core.Postings(ctx, w) })
			if err != nil {
				return nil, silence(err)
			} else if len(some) == 0 {
				break
			}
			all, w.After = append(all, some...), some[len(some)-1].ID
		}
	}
	all = slices.DeleteFunc(all, func(p banking.Call) bool { return strings.HasPrefix(p.ID, "check-") }) // Those of "relay bank check".
	slices.SortFunc(all, func(a, b banking.Call) int { return cmp.Or(cmp.Compare(a.Cursor, b.Cursor), cmp.Compare(a.ID, b.ID)) })
	return slices.CompactFunc(all, func(a, b banking.Call) bool { return a.ID == b.ID }), nil
}

type loss struct {
	banking.Call
	remedy client.Remedy
}

// LostPostings lists those that are yet to be settled, in the order in which they were paid, as far as that is known.
func (d *Desk) LostPostings(ctx context.Context) ([]client.LostPosting, error) {
	losses, err := d.losses(ctx)
	all := []client.LostPosting{}
	for _, l := range losses {
		all = append(all, client.LostPosting{
			ID: l.ID, Account: d.address(l.Account), Incoming: l.Incoming, Amount: l.Amount, Counterparty: l.Counterparty, Memo: l.Memo, Payment: l.Payment, Remedy: l.remedy,
		})
	}
	return all, err
}

func (d *Desk) address(account string) string { return d.ledger + ":" + account }

func (d *Desk) losses(ctx context.Context) (losses []loss, _ error) {
	progress, ok := read[*protocol.Breaks](ctx, d, new(protocol.GetBreaks)) // We may not have heard of the restore yet.
	eras, err := d.eras(ctx)
	switch {
	case err != nil, ok && progress.Began == 0:
		return nil, err
	case !ok, !slices.ContainsFunc(eras, func(era protocol.Era) bool { return era.ID == progress.Era }):
		return nil, errUnsettled
	}
	postings, err := d.leftBehind(ctx, eras)
	if err != nil {
		return nil, err
	}
	unmarked, err := d.unmarked(ctx, postings)
	if err != nil {
		return nil, err
	}
	ends := map[string]int{}
	for _, p := range postings {
		ends[p.Payment]++
	}
	for _, p := range postings {
		if ends[p.Payment] == 2 && d.withinPool(p) && p.Fee == 0 {
			continue
		}
		remedy := d.remedy(p, unmarked[p.ID])
		if !slices.ContainsFunc(eras, func(era protocol.Era) bool { return era.Restored() && era.Last < p.Cursor && p.Cursor < era.Cursor }) {
			if has, err := d.ledgerHas(ctx, p); has {
				continue
			} else if err != nil {
				remedy = client.NoRemedy
			}
		}
		losses = append(losses, loss{p, remedy})
	}
	return losses, ctx.Err()
}

func (d *Desk) withinPool(p banking.Call) bool {
	_, pooled := d.Account(p.Counterparty)
	return pooled
}

func (d *Desk) withinLedger(p banking.Call) bool {
	return strings.HasPrefix(p.Counterparty, d.ledger+":")
}

// remedy lets a posting stand if a repeat of its payment is refused, and takes it back if that would be paid.
func (d *Desk) remedy(p banking.Call, unmarked bool) client.Remedy {
	switch {
	case p.Incoming && d.withinPool(p): // Its debit is not listed, and only the key would show whether the core has that.
		return client.NoRemedy
	case unmarked, !p.Incoming && p.Key == "":
		return client.Reverse
	case d.withinLedger(p):
		return client.PutBack
	}
	return client.Carry
}

// leftBehind is inWindows without the payments that are on their way back. One goes from a break to an escrow
// to a commit with a new cursor, so they are read in that order.
func (d *Desk) leftBehind(ctx context.Context, eras protocol.Lineage) ([]banking.Call, error) {
	postings, err := d.inWindows(ctx, eras)
	if err != nil {
		return nil, err
	}
	coming, searched := map[string]bool{}, map[string]bool{}
	for next, more := new(protocol.GetBreaks), true; more; {
		page, ok := read[*protocol.Breaks](ctx, d, next)
		if !ok || !page.Open || len(page.Unfinished) > len(page.Away) {
			return nil, errUnsettled
		}
		for _, b := range page.Breaks {
			if next = (&protocol.GetBreaks{After: b.ID()}); !b.Closed {
				coming[b.Payment.String()] = true
			}
		}
		more = page.More
	}
	for _, p := range postings {
		for from := uint64(0); !searched[p.Account]; {
			page, ok := read[*protocol.Hops](ctx, d, &protocol.ReadHops{Account: p.Account, Held: true, From: from})
			if !ok {
				return nil, errUnsettled
			}
			for i := range page.Hops {
				coming[page.Hops[i].Terms.ID().String()] = true
			}
			from, searched[p.Account] = page.Next, !page.More
		}
	}
	if !d.postedAll(ctx) {
		return nil, errUnsettled
	}
	postings, err = d.inWindows(ctx, eras)
	return slices.DeleteFunc(postings, func(p banking.Call) bool { return coming[p.Payment] || !searched[p.Account] }), err
}

// unmarked returns the IDs of those credits whose orders the core would not know again.
func (d *Desk) unmarked(ctx context.Context, postings []banking.Call) (map[string]bool, error) {
	ids := map[string]bool{}
	for some := range slices.Chunk(slices.DeleteFunc(slices.Clone(postings), func(p banking.Call) bool { return !p.Incoming }), banking.MaxCalls) {
		var questions []banking.Call
		for _, p := range some {
			questions = append(questions, stateOf(p.Account, knownMark(p.Payment)))
		}
		answers, err := d.do(ctx, questions...)
		if err != nil {
			return nil, err
		}
		for i, p := range some {
			ids[p.ID] = answers[i].State != banking.Released
		}
	}
	return ids, nil
}

// ledgerHas looks for a posting's payment or transfer. It fails if it cannot tell.
func (d *Desk) ledgerHas(ctx context.Context, posting banking.Call) (bool, error) {
	var p client.Payment
	var err error
	switch address := d.address(posting.Account); {
	case posting.Incoming:
		p, err = d.wallet.Incoming(ctx, address, posting.Payment)
	case posting.ID == orderID(address, posting.Key):
		p, err = d.wallet.Payment(ctx, address, posting.Key, false)
	case posting.Key != "": // The core has not kept it exactly.
		err = protocol.Malformed
	}
	if p.State == client.Paid || err != nil && wallet.RefusalOf(err) != protocol.NotFound {
		return p.State == client.Paid, err
	}
	var transfer protocol.EscrowID
	if err := transfer.UnmarshalText([]byte(posting.Payment)); err != nil {
		return false, err
	}
	page, ok := read[*protocol.Hops](ctx, d, &protocol.ReadHops{Account: posting.Account, Escrow: &transfer, Since: 1})
	if !ok {
		return false, errUnsettled
	}
	return len(page.Hops) > 0, nil
}
