package sim

import (
	"encoding/json"
	"slices"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// This file is the audit of what senders are told.

// told checks an answer to a sender against what the ledgers have shown.
func (a *audit) told(o *order, answer client.Payment) {
	if was := o.answer; was != nil && (was.Amount != answer.Amount && (!o.spends || was.ID == answer.ID) ||
		was.State.Final() && answer.State.Final() && (was.State != answer.State || was.ID != answer.ID || was.Cost != answer.Cost)) {
		a.breach("an answer is final", "%s was %s for %d, and is now %s for %d", o.Key, was.State, was.Amount, answer.State, answer.Amount)
	}
	states := map[protocol.State]int{}
	for _, e := range o.slots {
		states[e.State]++
	}
	truth := client.Pending
	switch {
	case states[protocol.Executed] > 0:
		truth = client.Paid
	case states[protocol.Prepared] > 0 || states[protocol.Voided] == 0:
	case states[protocol.Refunded] > 0, o.locks:
		truth = client.Refunded
	case answer.State == client.Refunded && a.inDoubt(o):
		truth = client.Refunded
	default:
		truth = client.Refused
	}
	if len(states) == 0 || answer.State.Final() && answer.State != truth {
		a.breach("an answer is the ledger's", "%s is said to be %s, and its slots are %v", o.Key, answer.State, states)
	}
	if answer.State == client.Paid && (o.answer == nil || !slices.Equal(o.answer.Receipt, answer.Receipt)) {
		a.checkReceipt(o, answer)
	}
	if f := answer.Failure; f != nil && f.Code == string(protocol.Stalled) && !a.untimely {
		guilty := func(e *entry) bool { return e.order == o && a.deeds[deed{f.By, e.payment.id}] != "" }
		if !slices.ContainsFunc(a.shown, guilty) {
			a.breach("only a cheat is blamed", "%s blames %s", o.Key, f.By)
		}
	}
}

// A catchUp is the latest time at which a wallet, by its own clock, had read its ledger after a start.
type catchUp struct {
	life int
	at   protocol.Instant
	era  uint8 // That of its rows. Each theft of its key begins one.
}

func (a *audit) live(p *process) {
	if last := a.caughtUp[p.machine]; last.life != p.lives {
		a.caughtUp[p.machine] = catchUp{p.lives, max(last.at, p.clock()), last.era}
	}
}

// loaded counts the first reading of the rows after a theft as a start, since the thief may have run the wallet.
func (a *audit) loaded(p *process, rows *protocol.Rows) {
	stolen := func(key protocol.PrivateKey) bool { return p.Firm.Revoked(key.Public().Key()) }
	if last, era := a.caughtUp[p.machine], uint8(rows.Term); last.era != era && slices.ContainsFunc(p.config.Held(), stolen) {
		a.caughtUp[p.machine] = catchUp{last.life, max(last.at, p.clock()), era}
	}
}

// inDoubt reports whether a wallet that has restarted or been robbed cannot know that it sent no Lock for an order before.
// That is so only of one that could lock in parallel, and whose deadline an earlier process could have taken for its time.
func (a *audit) inDoubt(o *order) bool {
	wallet := a.walletFor(o.Sender)
	alone := wallet.lives == 1 && wallet.partner == nil && a.caughtUp[wallet].era == 0
	if alone || o.Mode == client.Universal || wallet == a.walletFor(o.Receiver) || o.Deadline.IsZero() {
		return false
	}
	return protocol.InstantOf(o.Deadline) <= max(a.caughtUp[wallet].at, a.caughtUp[wallet.partner].at).Add(config.DefaultBrief+3*a.spec.bounds.Skew)
}

func (a *audit) checkReceipt(o *order, answer client.Payment) {
	var r protocol.Receipt
	if err := json.Unmarshal(answer.Receipt, &r); err != nil {
		a.breach("a paid sender has a receipt", "%s: %v", o.Key, err)
	}
	refusal := r.Verify(a.walletFor(o.Receiver).Identity(), a.walletFor(o.Sender).config.Trust.Keys())
	if d := r.Details; refusal != protocol.OK || d.Memo != o.Memo || d.Receiver.String() != o.Receiver || int64(d.Amount) != answer.Amount {
		a.breach("a paid sender has a receipt", "%s: %q, of %+v", o.Key, refusal, d)
	}
}

// refused checks a wallet's refusal to take an order at all.
func (a *audit) refused(o *order, refusal *client.Error) {
	differs := func(other client.Order) bool { return other != o.asked[0] }
	reused := refusal.Code == string(protocol.KeyReused) && slices.ContainsFunc(o.asked, differs)
	// A wallet whose clock has been far out may leave a key free, and have the order sent again.
	misdated := a.walletFor(o.Sender).farOut && refusal.Code == string(protocol.Unavailable) && len(o.slots) == 0
	if !reused && !misdated && !o.dust {
		a.breach("an order is safe to repeat", "%s: %v", o.Key, refusal)
	}
}
