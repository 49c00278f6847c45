// Package restore is what a restored ledger keeps while it gets back the hops that it lost: which payments are in doubt,
// how far each connector has come, and the list of breaks. It is part of the book, and so the same on every replica.
// The book has the rules that move money.
package restore

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// clockSlack is far more than two ledgers' times differ by.
	clockSlack = time.Minute
	// longestDeadline is as far ahead as a wallet puts one.
	longestDeadline = time.Hour
)

// A Window is the loss that is being made good. The zero value is that of a ledger which has never been restored.
type Window struct {
	Era                protocol.EraID
	Since, Kept, Began protocol.Instant // As in protocol.Reconcile.
	// First is the Since of the ledger's first restore. A hop from that one's window may have been put back at any time, and lost again.
	First protocol.Instant
	// An escrow that was closed after the cursor Floor may have executed before the restore. So may a universal one that is held up to Frozen.
	Floor, Frozen uint64
	Opened        protocol.Instant // When every connector had reported or was waived. Zero until then.
	Lapsed        bool             // A log from before format 4.3 has refunded all that was frozen.
	Finished      bool             // None has anything left to look at.
	Recalls       uint64           // Counts the times that any was told to look again,
	Alarms        uint64           // and that all were.
	Connectors    []Progress
}

func (w *Window) Code(c *wire.Coder) {
	c.Fields(&w.Era, &w.Since, &w.Kept, &w.Began, &w.Floor, &w.Frozen, &w.Opened, &w.Lapsed, &w.Finished, &w.Recalls, &w.Alarms, wire.List(&w.Connectors), &w.First)
}

// Progress is one connector's or wallet's.
type Progress struct {
	Name     string
	Excused  bool   // It has reported or is waived, so it does not keep the ledger shut.
	Due      uint64 // The cursor of the latest reinstated escrow that pays it. For the ledger's own wallet it is a count.
	Finished bool
	Round    uint64 // In which it finished.
	Heard    bool   // It has reported, if only provisionally.
	// Since is how far back a wallet must check, if not to First. It covers every loss that the wallet has yet to finish with.
	Since protocol.Instant
}

func (p *Progress) Code(c *wire.Coder) {
	c.Fields(&p.Name, &p.Excused, &p.Due, &p.Finished, &p.Round, &p.Since, &p.Heard)
}

// Begin shuts the ledger for a new era. The book's time and its oldest held universal escrow are as the backup left them.
func (w *Window) Begin(e *protocol.Era, now, oldestHeld protocol.Instant) {
	next := Window{
		Era: e.ID, Kept: e.Kept.Time, Began: max(e.Began, now), Floor: min(e.Last, e.Kept.Cursor), Frozen: e.Last,
		Since: max(min(e.Kept.Time, oldestHeld).Add(-clockSlack), 1),
	}
	if w.Restored() && !w.Finished { // What was reinstated since the backup is lost again, and is older than this window.
		next.Since, next.Kept, next.Floor = min(next.Since, w.Since), min(next.Kept, w.Kept), min(next.Floor, w.Floor)
	}
	next.First = min(next.Since, cmp.Or(w.First, next.Since))
	for _, p := range w.Connectors {
		if p.Finished {
			p.Since = next.Since
		}
		next.Connectors = append(next.Connectors, Progress{Name: p.Name, Since: min(p.Since, next.Since)})
	}
	*w = next
}

// Restored reports whether the ledger ever was.
func (w *Window) Restored() bool { return w.Began != 0 }

// Shut reports whether new payments must wait. A repeat of a lost order would otherwise take its slot, and pay twice.
func (w *Window) Shut() bool { return w.Restored() && w.Opened == 0 }

// Covers reports whether a payment could have had a hop in a lost window.
func (w *Window) Covers(t *protocol.Terms) bool {
	return w.Restored() && w.First <= t.Deadline && t.Deadline <= w.Began.Add(longestDeadline+clockSlack)
}

// Dates returns the time at which a reinstated escrow counts as prepared: the earliest at which it can have been.
func (w *Window) Dates(t *protocol.Terms) protocol.Instant {
	return min(max(w.Kept, t.Deadline.Add(-longestDeadline)), w.Began)
}

// Earliest is no later than any ledger's time when a payment was made.
func Earliest(t *protocol.Terms) protocol.Instant {
	return t.Deadline.Add(-longestDeadline - clockSlack)
}

// SinceFor is no later than any payment that a member may yet report.
func (w *Window) SinceFor(member string) protocol.Instant {
	return cmp.Or(w.progress(member).Since, w.First)
}

// Freezes reports whether an escrow waits for its payer's word, or the operator's. Before the restore it may have been
// executed, or refunded with the hops before it, so neither its expiry nor its payee's claim can be let decide.
func (w *Window) Freezes(e *protocol.Escrow) bool {
	return w.Restored() && !w.Lapsed && e.State == protocol.Prepared && e.Terms.Mode == protocol.Universal && e.Cursor <= w.Frozen
}

// Doubts reports whether what is in a slot may hide that a payment executed there before the restore.
func (w *Window) Doubts(e *protocol.Escrow, payment protocol.PaymentID) bool {
	switch {
	case e.State == protocol.Prepared:
		return w.Freezes(e)
	case !w.Restored() || e.State == protocol.Executed || e.Cursor <= w.Floor:
		return false
	case e.State == protocol.Voided || e.Terms.ID() != payment:
		return true
	}
	// A connector may have prepared its lost hop anew, and had it back. Any other refund of this era's is final.
	return e.Terms.Mode == protocol.Universal && (e.PreparedAt <= w.Began || e.HasTrail() && w.Covers(&e.Terms))
}

func (w *Window) place(connector string) (int, bool) {
	return slices.BinarySearchFunc(w.Connectors, connector, func(p Progress, name string) int { return strings.Compare(p.Name, name) })
}

func (w *Window) progress(connector string) Progress {
	if i, found := w.place(connector); found {
		return w.Connectors[i]
	}
	return Progress{}
}

func (w *Window) change(connector string) *Progress {
	i, found := w.place(connector)
	if !found {
		w.Connectors = slices.Insert(w.Connectors, i, Progress{Name: connector})
	}
	return &w.Connectors[i]
}

// Excused reports whether a member has reported in full, or is waived.
func (w *Window) Excused(name string) bool { return w.progress(name).Excused }

// Awaits reports whether a connector keeps the ledger shut.
func (w *Window) Awaits(connector string) bool { return w.Shut() && !w.progress(connector).Excused }

// Unheard reports whether it does, and has not even reported provisionally.
func (w *Window) Unheard(connector string) bool {
	return w.Awaits(connector) && !w.progress(connector).Heard
}

// Away reports whether the ledger has opened without a connector, which has still not reported.
func (w *Window) Away(connector string) bool { return !w.Shut() && !w.progress(connector).Heard }

// MayHideKeys reports whether a connector was waived and has not reported, unless the operator has taken that risk too.
func (w *Window) MayHideKeys(connector string) bool {
	return w.Silent(connector) && !w.progress(UnknownKeys).Excused
}

// Silent reports whether a connector was waived and has not reported.
func (w *Window) Silent(connector string) bool {
	p := w.progress(connector)
	return p.Excused && !p.Heard
}

// StubsOf is the name under which a wallet reports that it has replayed its customers' receipts. With no wallet, it marks that they are wanted.
func StubsOf(wallet string) string { return "(stubs) " + wallet }

// WantStubs follows a waiver of UnknownKeys, which then holds only once the other ledgers' wallets have given theirs.
func (w *Window) WantStubs(m *protocol.Waive) {
	if w.Restored() && m.Era == w.Era && m.Connector == UnknownKeys && !w.Excused(UnknownKeys) {
		w.change(StubsOf("")).Excused = true
	}
}

// AwaitsStubs reports whether a wallet has yet to give them.
func (w *Window) AwaitsStubs(wallet string) bool {
	return w.Excused(StubsOf("")) && !w.Excused(StubsOf(wallet))
}

// Ask returns what to send a connector or the ledger's own wallet, or nil if it has finished. One that the ledger hears of late is asked too.
func (w *Window) Ask(connector string) *protocol.Reconcile {
	p := w.progress(connector)
	round := p.Due + w.Alarms
	if !w.Restored() || p.Finished && p.Round == round {
		return nil
	}
	return &protocol.Reconcile{Era: w.Era, Since: w.Since, Kept: w.Kept, Began: w.Began, Round: round, Open: !w.Shut()}
}

// AskWallet is Ask for another ledger's wallet. Its turn comes when the connectors have had theirs, and nothing waits for it.
func (w *Window) AskWallet(wallet string) *protocol.Reconcile {
	p := w.progress(wallet)
	if !w.Restored() || p.Finished {
		return nil
	}
	return &protocol.Reconcile{Era: w.Era, Since: w.SinceFor(wallet), Kept: w.Kept, Began: w.Began, Open: !w.Shut()}
}

// Report takes a connector's word of how far it has come.
func (w *Window) Report(m *protocol.Reconciled) protocol.Refusal {
	if !w.Restored() || m.Era != w.Era {
		return protocol.Expired
	}
	p := w.change(m.Connector)
	p.Heard, p.Excused = true, p.Excused || !m.Provisional
	p.Finished, p.Round = m.Finished && !m.Provisional, m.Round
	return protocol.OK
}

// Waive stops waiting for a connector. It is still asked, and can still reinstate.
func (w *Window) Waive(m *protocol.Waive) protocol.Refusal {
	if !w.Restored() || m.Era != w.Era {
		return protocol.Expired
	}
	w.change(m.Connector).Excused = true
	return protocol.OK
}

// waiverOf is the name under which a connector's waiver is kept among the Connectors, since its report excuses it too. No member can have such a name.
func waiverOf(connector string) string { return "(waived) " + connector }

// Release has a waiver count for the escrows in doubt too, even if its connector has reported and then gone silent.
func (w *Window) Release(m *protocol.Waive) {
	if w.Restored() && m.Era == w.Era {
		w.change(waiverOf(m.Connector)).Excused = true
	}
}

// Waived reports whether the operator has given up waiting for a connector.
func (w *Window) Waived(connector string) bool { return w.progress(waiverOf(connector)).Excused }

// Impatient reports whether the operator has waived a member that has not finished.
func (w *Window) Impatient() bool {
	return slices.ContainsFunc(w.Connectors, func(p Progress) bool {
		member, waiver := strings.CutPrefix(p.Name, waiverOf(""))
		return waiver && p.Excused && w.Ask(member) != nil
	})
}

// Over reports whether the connectors have finished, and so has every member that was waived in this era or an earlier one.
func (w *Window) Over() bool {
	return w.Finished && !slices.ContainsFunc(w.Connectors, func(p Progress) bool {
		member, waiver := strings.CutPrefix(p.Name, waiverOf(""))
		return waiver && member != UnknownKeys && !w.progress(member).Finished
	})
}

// MayProve reports whether such a member may yet bring the proof of an escrow in doubt, and is still waited for.
func (w *Window) MayProve(connector string) bool {
	return w.Ask(connector) != nil && !w.Waived(connector)
}

// ForgetProvisional discounts a connector's report if that is only provisional. Such a one may still have the only trace of a key, so once it is waived it must count as away.
func (w *Window) ForgetProvisional(era protocol.EraID, connector string) {
	if p := w.progress(connector); era == w.Era && p.Heard && !p.Excused {
		w.change(connector).Heard = false
	}
}

// Recall has a connector look again, since an escrow that pays it has appeared at a cursor. It may owe the next hop.
func (w *Window) Recall(connector string, cursor uint64) {
	if p := w.change(connector); cursor > p.Due {
		p.Due, w.Finished = cursor, false
		w.Recalls++
	}
}

// AskAgain has the ledger's own wallet look again, since another of its customers' hops is in doubt.
func (w *Window) AskAgain(wallet string) { w.change(wallet).Due++ }

// RecallAll is for a connector that is unpaid, and need not know who owes it.
func (w *Window) RecallAll() {
	w.Alarms++
	w.Recalls++
	w.Finished = false
}

// ended is the name under which NoteEnd keeps its mark among the Connectors. No member can have it.
const ended = "(ended)"

// NoteEnd remembers that all have finished, if they have. Any payer can have a connector recalled, and so undo Finished.
func (w *Window) NoteEnd() {
	if w.Finished {
		w.change(ended).Excused = true
	}
}

// Ended reports whether all have been Finished at some time in this era.
func (w *Window) Ended() bool { return w.Finished || w.progress(ended).Excused }

// Conclusion is what a leader should log, given the connectors in its directory, or nil.
func (w *Window) Conclusion(connectors []string) *protocol.Conclude {
	if !w.Restored() || w.Finished || slices.ContainsFunc(connectors, w.Awaits) {
		return nil
	}
	finished := !slices.ContainsFunc(connectors, func(name string) bool { return w.Ask(name) != nil })
	if !w.Shut() && !finished {
		return nil
	}
	return &protocol.Conclude{Era: w.Era, Finished: finished, Recalls: w.Recalls}
}

// Conclude opens the ledger.
func (w *Window) Conclude(now protocol.Instant, m *protocol.Conclude) {
	if m.Era == w.Era {
		w.Opened, w.Finished = cmp.Or(w.Opened, now), m.Finished && m.Recalls == w.Recalls
	}
}
