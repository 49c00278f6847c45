package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// books are what the ledgers have when a disaster has ended.
type books struct {
	executed map[protocol.PaymentID][]*entry
	all      []*entry // The latest record of each slot.
	byID     map[protocol.EscrowID]*entry
	breaks   map[string][]protocol.Break // By ledger.
}

func (d *disaster) told(o *order, answer client.Payment) {
	d.say("%s is told that %s is %s, as %.8s", o.Sender, o.Key, answer.State, answer.ID)
	if answer.State.Final() {
		o.answer = &answer
		d.heard(o, answer)
	}
	if answer.State != client.Paid {
		return
	}
	var r protocol.Receipt
	if err := json.Unmarshal(answer.Receipt, &r); err != nil || r.Terms.ID().String() != answer.ID || r.Details.Memo != o.Memo {
		d.breach("a paid sender has a receipt", "%s has %s (%v)", o.Key, answer.Receipt, err)
	}
	if refusal := r.Verify(d.walletFor(o.Receiver).Identity(), d.walletFor(o.Sender).config.Trust.Keys()); refusal != protocol.OK {
		d.breach("a paid sender has a receipt", "%s: %q", o.Key, refusal)
	}
	d.paidBefore[r.Terms.ID()] = d.paidBefore[r.Terms.ID()] || !d.struck
	if slices.ContainsFunc(d.confirmed[o], func(p client.Payment) bool { return p.ID == answer.ID && p.Cost != answer.Cost }) {
		d.breach("a fee goes with its payment", "%s has come back at a cost of %d", o.Key, answer.Cost)
	}
	if !slices.ContainsFunc(d.confirmed[o], func(p client.Payment) bool { return p.ID == answer.ID }) {
		d.confirmed[o] = append(d.confirmed[o], answer)
	}
}

// finish waits for reconciling to end, checks what it has left, settles the breaks, and repeats every key.
func (d *disaster) finish() {
	b := d.awaitBooks()
	d.countBreaks(b)
	d.checkLeft(b) // No operator has acted yet, so whatever had a proof is paid by itself.
	b = d.endDoubts(b)
	d.checkLeft(b)
	d.settleBreaks(b)
	for _, o := range d.orders {
		o.answer = nil
		d.order(o)
	}
	b = d.awaitBooks()
	d.checkHops(b)
	d.checkDoubts(b)
	d.checkAnswers(b)
	d.checkAccounts(b)
	d.checkFees(b.all)
}

func (d *disaster) checkLeft(b *books) {
	d.checkBreaks(b)
	d.checkHops(b)
	d.checkDoubts(b)
}

func (d *disaster) countBreaks(b *books) {
	for _, l := range d.spec.ledgers {
		for _, x := range b.breaks[l.id] {
			d.counts["breaks, "+x.Kind.String()+" "+string(x.Cause)]++
		}
	}
}

// awaitBooks waits until all that is left waits for an operator.
func (d *disaster) awaitBooks() *books {
	limit := d.now.Add(2 * time.Minute)
	for {
		d.runUntil(d.now.Add(time.Second))
		open := d.underWay()
		if open == "" {
			b := d.readBooks()
			unlisted := func(e *entry) bool {
				return e.State == protocol.Prepared && !b.lists(func(x protocol.Break) bool {
					return x.Escrow == e.ID && (x.Frozen() || x.Kind == protocol.Blocked && !x.Closed && x.Payment == e.Terms.ID())
				})
			}
			if i := slices.IndexFunc(b.all, unlisted); i >= 0 {
				open = b.all[i].ledger + " still holds " + describe(&b.all[i].Escrow)
			} else if open = d.underWay(); open == "" {
				return b
			}
		}
		if d.now > limit {
			d.breach("reconciling ends", "%s", open)
		}
	}
}

// firstCheck is for a wallet that never finishes, since a connector is gone. It is asked once the ledger is open, and then makes one pass.
const firstCheck = 15 * time.Second

func (d *disaster) underWay() string {
	var unchecked []string
	blocked := map[protocol.EscrowID]bool{}
	mayCharge := map[string]bool{}
	for _, l := range d.spec.ledgers {
		r := d.do(l.id, &protocol.GetBreaks{}).Body.(*protocol.Breaks)
		absent := len(r.Unfinished) > 0
		unfinished := slices.DeleteFunc(r.Unfinished, func(name string) bool { return d.named[name] == d.gone })
		if !r.Open || len(unfinished) > 0 {
			d.reconciled = 0
			return fmt.Sprintf("%s waits for %v and %v", l.id, r.Awaited, unfinished)
		}
		// A wallet goes on checking for as long as its own ledger may charge a customer.
		mayCharge[l.id+"/wallet"] = absent || slices.ContainsFunc(r.Breaks, func(x protocol.Break) bool {
			return !x.Closed && x.By == l.id+"/wallet" || x.Frozen() && d.named[x.Payer] == nil
		})
		unchecked = append(unchecked, r.Unchecked...)
		for _, x := range r.Breaks {
			blocked[x.Escrow] = blocked[x.Escrow] || (x.Kind == protocol.Blocked || x.Kind == protocol.InDoubt && x.Other == l.id) && !x.Closed || x.Frozen()
		}
	}
	for _, o := range d.orders {
		if o.waiting > 0 && !o.hasSlotAmong(blocked) { // Such an order waits until the operator has settled its break.
			return o.Key + " has no final answer"
		}
	}
	if i := slices.IndexFunc(unchecked, func(wallet string) bool { return !mayCharge[wallet] }); i >= 0 {
		return unchecked[i] + " has not checked its deliveries"
	}
	if d.reconciled = cmp.Or(d.reconciled, d.now); len(unchecked) > 0 && d.gone != nil && d.now.Sub(d.reconciled) < firstCheck {
		return unchecked[0] + " has not had the time to check its deliveries"
	}
	return ""
}

func (o *order) hasSlotAmong(escrows map[protocol.EscrowID]bool) bool {
	sender, _ := protocol.ParseAddress(o.Sender)
	for slot := protocol.SlotOf(sender.Account, o.Key); slot.Attempt < protocol.MaxAttempts; slot.Attempt++ {
		if escrows[slot.On(sender.Ledger)] {
			return true
		}
	}
	return false
}

func (d *disaster) readBooks() *books {
	b := &books{executed: map[protocol.PaymentID][]*entry{}, byID: map[protocol.EscrowID]*entry{}, breaks: map[string][]protocol.Break{}}
	for _, l := range d.spec.ledgers {
		for page := (&protocol.Page{More: true}); page.More; {
			page = readFrom[*protocol.Page](d, d.leader(l.id), &protocol.Export{After: page.Next})
			for _, e := range page.Escrows {
				if was := b.byID[e.ID]; was == nil {
					b.byID[e.ID] = &entry{Escrow: e, ledger: l.id}
					b.all = append(b.all, b.byID[e.ID])
				} else if was.State == protocol.Executed {
					d.breach("a slot pays once", "%s has %s, and then %s", l.id, describe(&was.Escrow), describe(&e))
				} else {
					was.Escrow = e
				}
			}
		}
		b.breaks[l.id] = d.do(l.id, &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks
	}
	for _, e := range b.all {
		if e.State == protocol.Executed && e.Terms.Mode != protocol.Plain {
			b.executed[e.Terms.ID()] = append(b.executed[e.Terms.ID()], e)
		}
	}
	return b
}

func readFrom[T wire.Value](d *disaster, replica *machine, question wire.Value) (answer T) {
	answered := false
	ask(replica, question, func(m T) bool {
		answer, answered = m, true
		return true
	})
	if !d.await(recovery, func() bool { return answered }) {
		d.breach("a restored ledger serves", "%s does not answer a %T", replica.Name, question)
	}
	return answer
}

// paidFor reports whether a connector's executed escrow has an incoming one that executed.
func (b *books) paidFor(out *entry) bool {
	return slices.ContainsFunc(b.executed[out.Terms.ID()], func(in *entry) bool {
		return in.Payee == out.Payer && in.Terms.Onward(in.ID, in.Payee) == out.Slot
	})
}

func (b *books) passedOn(in *entry) bool {
	return slices.ContainsFunc(b.executed[in.Terms.ID()], func(out *entry) bool { return out.Slot == in.Terms.Onward(in.ID, in.Payee) })
}

// listed returns the breaks of a payment by which a connector is owed money.
func (b *books) listed(ledgers []ledgerSpec, payment protocol.PaymentID, connector string) (found []protocol.Break) {
	for _, l := range ledgers {
		for _, x := range b.breaks[l.id] {
			if x.Payment == payment && x.Payee == connector && x.Kind != protocol.InDoubt {
				found = append(found, x)
			}
		}
	}
	return found
}

// checkBreaks expects one for each payout that a connector has not been paid for, with the amount that it lacks, and no others.
func (d *disaster) checkBreaks(b *books) {
	explained := map[protocol.Hash]bool{}
	for _, out := range b.all {
		c := d.named[out.Payer]
		if c == nil || c.Role != config.Connector || out.State != protocol.Executed || out.Terms.Mode == protocol.Plain || b.paidFor(out) {
			continue
		}
		found := slices.DeleteFunc(b.listed(d.spec.ledgers, out.Terms.ID(), c.Name), func(x protocol.Break) bool {
			return x.Kind == protocol.Blocked && out.Terms.Onward(x.Escrow, c.Name) != out.Slot // It is on the route twice.
		})
		for _, x := range found {
			explained[x.ID()] = true
		}
		switch {
		case len(found) == 0 && d.waived && out.Terms.Mode == protocol.Universal && d.expiredUnclaimed(b, out):
			d.counts["losses of a connector that was away"]++
		case c == d.gone:
		case len(found) != 1:
			d.breach("the breaks equal the accounts", "%s paid %s for nothing, and has the breaks %+v", c.Name, describe(&out.Escrow), found)
		case found[0].Kind == protocol.Stranded && found[0].Amount != out.Amount, found[0].Kind != protocol.Stranded && found[0].Amount != price(c, out):
			d.breach("the breaks equal the accounts", "%s paid %s, and has the break %+v", c.Name, describe(&out.Escrow), found[0])
		}
	}
	for _, l := range d.spec.ledgers {
		for _, x := range b.breaks[l.id] {
			charged := slices.ContainsFunc(b.executed[x.Payment], func(e *entry) bool {
				return d.named[e.Payer] == nil && slices.ContainsFunc(d.orders, func(o *order) bool {
					return e.Key == protocol.KeyOf(o.Key) && o.meets(o.Amount, int64(x.Amount)) && o.Receiver == l.id+":"+x.Payee
				})
			})
			if x.Kind == protocol.Undelivered && charged && !slices.Contains(b.executed[x.Payment], b.byID[x.Escrow]) {
				explained[x.ID()] = true
			}
		}
	}
	for loss := range d.audit.reported {
		// Otherwise a break may have mended since its loss was logged, when a connector or a second ledger came back.
		if !d.waived && len(d.restored) == 1 && len(b.listed(d.spec.ledgers, loss.payment, loss.node)) == 0 {
			d.breach("a loss is reported", "%s lost nothing on %.8s", loss.node, loss.payment)
		}
	}
	for _, l := range d.spec.ledgers {
		for _, x := range b.breaks[l.id] {
			// A connector that lacks the money to pay a hop again owes that to the next, who has not yet paid in turn.
			owed := x.Kind == protocol.Blocked && !slices.Contains(b.executed[x.Payment], b.byID[x.Escrow])
			kept := x.Kind == protocol.Surplus && b.byID[x.Escrow].State == protocol.Executed && b.byID[x.Escrow].Amount == x.Amount && !b.passedOn(b.byID[x.Escrow])
			doubted := x.Kind == protocol.InDoubt && slices.Contains(d.restored, l.id) && (d.mayDoubt(b, x.Payment) || d.lostAfterReplay(b, l.id, x))
			if !explained[x.ID()] && !owed && !kept && !doubted {
				d.breach("the breaks equal the accounts", "%s lists %+v, and its payee lacks nothing", l.id, x)
			}
		}
	}
}

// expiredUnclaimed reports whether an outgoing universal escrow's incoming one simply expired, which is the risk of a connector that is down.
func (d *disaster) expiredUnclaimed(b *books, out *entry) bool {
	in := b.byID[protocol.EscrowID(out.Key)]
	return in != nil && in.State == protocol.Refunded && in.Terms == out.Terms && in.SettledAt >= in.Expiry
}

// checkHops expects every hop of a confirmed payment to be paid, or none, unless a break or an absent connector stands in the way.
func (d *disaster) checkHops(b *books) {
	excused := func(id protocol.PaymentID) bool {
		for _, l := range d.spec.ledgers {
			if slices.ContainsFunc(b.breaks[l.id], func(x protocol.Break) bool {
				return x.Payment == id && x.Kind != protocol.InDoubt && (d.waived || x.Kind == protocol.Blocked && !x.Closed || x.Kind == protocol.Surplus && !d.paidBefore[id])
			}) {
				return true
			}
		}
		return d.gone != nil && slices.ContainsFunc(b.executed[id], func(e *entry) bool { return e.Payee == d.gone.Name || e.Payer == d.gone.Name })
	}
	for _, o := range d.orders {
		for _, answer := range d.confirmed[o] {
			var id protocol.PaymentID
			_ = id.UnmarshalText([]byte(answer.ID))
			if n := len(b.executed[id]); n != 0 && n != len(answer.Hops) && !excused(id) {
				d.breach("a confirmed payment is paid on every hop", "%s, as %.8s, is paid on %d of %d", o.Key, id, n, len(answer.Hops))
			}
		}
	}
	for _, e := range b.all {
		id := e.Terms.ID()
		if e.State != protocol.Executed || e.Terms.Mode == protocol.Plain || excused(id) {
			continue
		}
		if d.named[e.Payee] != nil && !b.passedOn(e) {
			d.breach("no connector keeps a payment", "%s was paid %s", e.Payee, describe(&e.Escrow))
		}
		if d.named[e.Payer] != nil && e.Terms.Mode == protocol.Atomic && !b.paidFor(e) {
			d.breach("an atomic payment is paid on every hop", "%s paid %s for nothing", e.Payer, describe(&e.Escrow))
		}
	}
}

// settleBreaks does as the guide says, until none is open. A hop that is paid so may bring the next one's break to light.
func (d *disaster) settleBreaks(b *books) {
	for round := 0; ; round++ {
		settled := false
		for _, l := range d.spec.ledgers {
			for _, x := range b.breaks[l.id] {
				if x.Closed || x.Kind == protocol.InDoubt {
					continue
				}
				d.fundFor(l.id, x)
				// One that was blocked may have been mended by the last.
				if r := d.do(l.id, &protocol.Settle{Break: x.ID(), Dismiss: x.Kind == protocol.Surplus || x.Cause == protocol.Busy && d.gone != nil}); r.Refusal != protocol.OK && r.Refusal != protocol.NotFound || round > protocol.MaxHops {
					d.breach("a break can be settled", "%s answers %q for %+v", l.id, r.Refusal, x)
				}
				settled = true
			}
		}
		if !settled {
			return
		}
		b = d.endDoubts(d.awaitBooks())
	}
}

func (d *disaster) fundFor(ledger string, x protocol.Break) {
	d.do(ledger, &protocol.Open{Account: protocol.Suspense, Owner: d.named[operator].Identity()})
	d.do(ledger, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, x.ID().String()), Payee: protocol.Suspense, Amount: x.Amount})
}

// checkAnswers looks at the answer to each key's last repeat.
func (d *disaster) checkAnswers(b *books) {
	for _, o := range d.orders {
		var survivors []string
		for _, answer := range d.confirmed[o] {
			var id protocol.PaymentID
			_ = id.UnmarshalText([]byte(answer.ID))
			if len(b.executed[id]) > 0 {
				survivors = append(survivors, answer.ID)
			} else {
				d.counts["confirmed payments with no surviving hop"]++
			}
		}
		var charged []*entry
		for _, e := range b.all {
			if e.Key == protocol.KeyOf(o.Key) && e.State == protocol.Executed {
				charged = append(charged, e)
			}
		}
		switch paid := o.answer.State == client.Paid; {
		case len(charged) > 1, paid != (len(charged) == 1), paid && charged[0].Terms.ID().String() != o.answer.ID:
			d.breach("an answer is the ledger's", "%s is said to be %s, and %d of its slots have executed", o.Key, o.answer.State, len(charged))
		case len(survivors) > 1:
			d.breach("an order is paid once", "%s is paid as each of %v", o.Key, survivors)
		case d.waived:
		case len(survivors) == 1 && (!paid || o.answer.ID != survivors[0]):
			d.breach("a repeated key gets its first receipt", "%s was paid as %.8s, and is now %s as %.8s", o.Key, survivors[0], o.answer.State, o.answer.ID)
		}
		d.counts["orders, "+string(o.answer.State)]++
	}
}

// checkAccounts expects the balances that follow from the records, and each connector to have had from the suspense account what it lacked.
func (d *disaster) checkAccounts(b *books) {
	for _, l := range d.spec.ledgers {
		want := map[string]protocol.Amount{}
		for i := range customers {
			want[strconv.Itoa(i)] = customerBalance
		}
		for _, account := range d.replicas(l.id)[0].config.Ledger.Accounts {
			want[account.Name] = account.Balance
		}
		var advanced, spent protocol.Amount
		for _, e := range b.all {
			if e.ledger != l.id || e.State != protocol.Executed {
				continue
			}
			want[e.Payer] -= e.Amount
			want[e.Payee] += e.Amount
			if e.Payer == protocol.Suspense {
				spent += e.Amount
			} else if e.Payee == protocol.Suspense && e.Payer != protocol.Mint {
				spent -= e.Amount
			}
			if e.Terms.Mode != protocol.Plain && slices.Contains(d.restored, l.id) && e.SettledAt.Sub(e.PreparedAt) > 0 && e.PreparedAt == d.audit.ledgers.Of(l.id).Eras().Current().Kept.Time {
				d.counts["hops reinstated, "+e.Terms.Mode.String()]++
			}
		}
		for _, x := range b.breaks[l.id] {
			advanced += x.Advanced
			if !x.Closed || x.Kind <= protocol.Stranded && x.Advanced != x.Amount {
				d.breach("an honest connector is whole", "%s is left with %+v", l.id, x)
			}
		}
		if advanced != spent {
			d.breach("the breaks equal the accounts", "the suspense account of %s has paid %d, and its breaks say %d", l.id, spent, advanced)
		}
		for _, replica := range d.replicas(l.id) {
			var wrong string
			agrees := func() bool {
				wrong = ""
				for _, have := range readFrom[*protocol.Balances](d, replica, &protocol.ExportBalances{}).Accounts {
					if have.Available != want[have.Account] || have.Held != 0 {
						wrong = fmt.Sprintf("%s has %+v, and the escrows leave %d", replica.Name, have, want[have.Account])
					}
				}
				return wrong == ""
			}
			if !d.await(recovery, agrees) {
				d.breach("a ledger conserves money", "%s", wrong)
			}
		}
	}
}
