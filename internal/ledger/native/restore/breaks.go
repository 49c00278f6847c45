package restore

import (
	"iter"
	"maps"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// maxBreaks bounds those that one member has reported. Each takes up to a few KB of memory.
const maxBreaks = 1 << 17

// An Item is a break as the ledger keeps it.
type Item struct {
	protocol.Break
	// Waiting is the command of a Blocked break, or of one that HoldsKey, until that is closed, and Owner is who gave it.
	// A closed break that still has it is never tried again, and Blocks its key for good.
	Waiting *protocol.Reinstate
	Owner   protocol.PublicKey
	// Repays says that the payee has had its money from the suspense account, and must give that back if the hop is paid after all.
	Repays bool

	id protocol.Hash
}

func (i *Item) Code(c *wire.Coder) {
	c.Fields(&i.Break, wire.Optional(&i.Waiting), &i.Owner, &i.Repays)
}

// Unproven reports whether it is a hop that could not be held again, of a payment that is still under way.
func (i *Item) Unproven() bool { return i.Waiting != nil && i.Waiting.Proof == nil }

// HoldsKey reports whether it is a lost first hop whose later ones are in doubt.
func (i *Item) HoldsKey() bool { return i.Waiting != nil && i.Kind == protocol.InDoubt }

// Witnessed reports whether anybody but the member that pays its hop has vouched for that, by a report from the Other ledger or by an advance.
func (i *Item) Witnessed(member string) bool {
	return i.Other != "" && (i.Kind == protocol.Blocked || i.By != member || i.Advanced > 0)
}

// A List has a ledger's breaks. One that mends itself is removed. One that the operator
// has closed stays, so that a connector which has lost its memory cannot have it paid again.
type List struct {
	byID      map[protocol.Hash]*Item
	byEscrow  map[protocol.EscrowID][]*Item
	byAccount map[string][]*Item // Those that are waiting, under each account whose change may free them, in order of ID.
	byKey     map[payerKey]int   // Counts those too.
	owed      map[string]int     // Counts the open ones, by payee.
	unpaid    map[string]int     // Counts the Unpaid ones, by payer.
	reported  map[string]int
	heldKeys  int
	unsaved   map[protocol.Hash]bool

	// These last for one entry of the log.
	stirred []string
	paid    []*Item
}

type payerKey struct {
	payer string
	key   protocol.Hash
}

// NewList returns an empty one.
func NewList() *List {
	return &List{
		byID: map[protocol.Hash]*Item{}, byEscrow: map[protocol.EscrowID][]*Item{}, byAccount: map[string][]*Item{},
		byKey: map[payerKey]int{}, owed: map[string]int{}, unpaid: map[string]int{}, reported: map[string]int{}, unsaved: map[protocol.Hash]bool{},
	}
}

// Get returns nil if there is no such break. Change a copy, and Put that.
func (l *List) Get(id protocol.Hash) *Item { return l.byID[id] }

// HasRoomFor reports whether a member may list another.
func (l *List) HasRoomFor(member string) bool { return l.reported[member] < maxBreaks }

func byID(i *Item, id protocol.Hash) int { return i.id.Compare(id) }

// accounts are those whose change may let a waiting command through: the payer's for its money, and one that is yet to be opened.
func (i *Item) accounts() []string {
	switch {
	case i.Waiting == nil, i.Closed:
		return nil
	case i.Cause == protocol.UnknownAccount && i.Payee != i.Payer:
		return []string{i.Payer, i.Payee}
	}
	return []string{i.Payer}
}

// Put adds a break, or replaces the one with its ID.
func (l *List) Put(item Item) {
	item.id = item.ID()
	l.Remove(item.id)
	l.byID[item.id], l.byEscrow[item.Escrow] = &item, append(l.byEscrow[item.Escrow], &item)
	l.count(&item, 1)
	l.unsaved[item.id] = true
	for _, account := range item.accounts() {
		at, _ := slices.BinarySearchFunc(l.byAccount[account], item.id, byID)
		l.byAccount[account] = slices.Insert(l.byAccount[account], at, &item)
	}
}

// Remove does nothing if there is no such break.
func (l *List) Remove(id protocol.Hash) {
	item := l.byID[id]
	if item == nil {
		return
	}
	delete(l.byID, id)
	l.count(item, -1)
	l.unsaved[id] = true
	if l.byEscrow[item.Escrow] = slices.DeleteFunc(l.byEscrow[item.Escrow], func(other *Item) bool { return other == item }); len(l.byEscrow[item.Escrow]) == 0 {
		delete(l.byEscrow, item.Escrow)
	}
	for _, account := range item.accounts() {
		at, _ := slices.BinarySearchFunc(l.byAccount[account], id, byID)
		if l.byAccount[account] = slices.Delete(l.byAccount[account], at, at+1); len(l.byAccount[account]) == 0 {
			delete(l.byAccount, account)
		}
	}
}

func (l *List) count(item *Item, n int) {
	l.reported[item.By] += n
	if !item.Closed {
		if l.owed[item.Payee] += n; l.owed[item.Payee] == 0 {
			delete(l.owed, item.Payee)
		}
	}
	if item.Kind == protocol.Unpaid {
		if l.unpaid[item.Payer] += n; l.unpaid[item.Payer] == 0 {
			delete(l.unpaid, item.Payer)
		}
	}
	if item.HoldsKey() {
		l.heldKeys += n
	}
	if item.Waiting != nil {
		key := payerKey{item.Payer, item.Waiting.Key}
		if l.byKey[key] += n; l.byKey[key] == 0 {
			delete(l.byKey, key)
		}
	}
}

// OfEscrow returns a slot's breaks. The caller must not change them.
func (l *List) OfEscrow(id protocol.EscrowID) []*Item { return l.byEscrow[id] }

// HoldsKeys reports whether any break HoldsKey.
func (l *List) HoldsKeys() bool { return l.heldKeys > 0 }

// HeldKey returns the command of a slot's break that does, or nil. The caller must not change it.
func (l *List) HeldKey(id protocol.EscrowID) *protocol.Reinstate {
	if i := slices.IndexFunc(l.byEscrow[id], (*Item).HoldsKey); i >= 0 {
		return l.byEscrow[id][i].Waiting
	}
	return nil
}

// WaitingOn returns the waiting breaks that an account must pay, or for which it must be opened. The caller must not change them.
func (l *List) WaitingOn(account string) []*Item { return l.byAccount[account] }

// MayPay reports whether an open break has an account as its payee.
func (l *List) MayPay(account string) bool { return l.owed[account] > 0 }

// Blocks reports whether a payment under a payer's key is waiting to be put back.
func (l *List) Blocks(payer string, key protocol.Hash) bool {
	return len(l.byKey) > 0 && l.byKey[payerKey{payer, key}] > 0
}

// PaidOut reports whether a connector has said that it paid onward for some attempt under a slot's key, and that slot is still empty.
// It knows only the escrow's ID, and no payer if it locked early. The operator's closing of the break changes nothing.
func (l *List) PaidOut(ledger string, s protocol.Slot, empty func(protocol.EscrowID) bool) bool {
	if l.unpaid[s.Payer]+l.unpaid[""] == 0 {
		return false
	}
	for s.Attempt = range protocol.MaxAttempts {
		if slices.ContainsFunc(l.byEscrow[s.On(ledger)], func(i *Item) bool { return i.Kind == protocol.Unpaid && empty(i.Escrow) }) {
			return true
		}
	}
	return false
}

// UnknownKeys stands among the members that a shut ledger awaits while its list HidesKeys, and is waived as they are. No member can have this name.
const UnknownKeys = "(unknown keys)"

// HidesKey reports whether a break may be a customer's payment that has reached its receiver. Nothing names its key, so a repeat would pay again.
// The caller knows whether an Unpaid one is a customer's, whose slot is empty.
func HidesKey(b *protocol.Break, vacated func(*protocol.Break) bool) bool {
	return !b.Closed && (b.Kind == protocol.Untraced && b.Payee != "" || b.Kind == protocol.Unpaid && vacated(b))
}

// HidesKeys reports whether any break does.
func (l *List) HidesKeys(vacated func(*protocol.Break) bool) bool {
	for _, item := range l.byID {
		if HidesKey(&item.Break, vacated) {
			return true
		}
	}
	return false
}

// Vouched reports whether a break rests on the word of the ledger's own wallet. Any other member
// can make one up with a receiver's help, and can even point to a true payout, so the operator must check each of those.
func Vouched(b *protocol.Break, wallet string) bool {
	return b.Kind == protocol.Blocked && b.By == wallet && !Distrusted(b) && b.Cause != protocol.HolderChanged
}

// Distrusted reports whether a Blocked break met the operator's freeze, or came after reconciling had ended. The operator must name it to settle it.
func Distrusted(b *protocol.Break) bool {
	return b.Cause == protocol.AccountFrozen || b.Cause == protocol.NotAuthorized
}

// DropUnproven removes the Unproven breaks, but for those that wait for the operator.
func (l *List) DropUnproven() {
	for id, item := range l.byID {
		if item.Unproven() && !item.HoldsKey() {
			l.Remove(id)
		}
	}
}

// Stir takes note that an account has changed.
func (l *List) Stir(account string) {
	if len(l.byAccount) > 0 && l.byAccount[account] != nil && !slices.Contains(l.stirred, account) {
		l.stirred = append(l.stirred, account)
	}
}

// StirAll is Stir for every account that a break waits for.
func (l *List) StirAll() {
	for _, account := range slices.Sorted(maps.Keys(l.byAccount)) {
		l.Stir(account)
	}
}

// Stirred returns the waiting breaks of the next account that has changed, and whether there was one.
func (l *List) Stirred() ([]*Item, bool) {
	if len(l.stirred) == 0 {
		return nil, false
	}
	account := l.stirred[0]
	l.stirred = l.stirred[1:]
	return slices.Clone(l.byAccount[account]), true
}

// Changed takes note of the break that an escrow mends, if any.
func (l *List) Changed(e *protocol.Escrow) {
	if len(l.byEscrow) == 0 || e.State != protocol.Executed {
		return
	}
	for _, item := range l.byEscrow[e.ID] {
		if item.Payee == e.Payee && item.Amount <= e.Amount && item.Payment == e.Terms.ID() {
			l.paid = append(l.paid, item)
		}
	}
}

// Mended returns the IDs of those, once.
func (l *List) Mended() (ids []protocol.Hash) {
	for _, item := range l.paid {
		ids = append(ids, item.id)
	}
	l.paid = nil
	return ids
}

// Open counts the breaks that are not closed.
func (l *List) Open() (n int) {
	for _, item := range l.byID {
		if !item.Closed {
			n++
		}
	}
	return n
}

// All returns them in order of ID. The caller must not change them.
func (l *List) All() []*Item {
	return slices.SortedFunc(maps.Values(l.byID), func(x, y *Item) int { return byID(x, y.id) })
}

// Len counts them all.
func (l *List) Len() int { return len(l.byID) }

// Page returns up to limit breaks beyond an ID, and whether there are more. They are those that one member has
// reported, and the blocked ones that pay it. If that is empty they are all, with the frozen escrows' among them.
func (l *List) Page(by string, frozen iter.Seq[protocol.Break], after protocol.Hash, limit int) (page []protocol.Break, more bool) {
	var items []*Item
	for id, item := range l.byID {
		if id.Compare(after) > 0 && (by == "" || item.By == by || item.Payee == by && item.Kind == protocol.Blocked) {
			items = append(items, item)
		}
	}
	if by == "" {
		for b := range frozen {
			if id := b.ID(); id.Compare(after) > 0 {
				items = append(items, &Item{Break: b, id: id})
			}
		}
	}
	slices.SortFunc(items, func(x, y *Item) int { return byID(x, y.id) })
	for _, item := range items[:min(len(items), limit)] {
		page = append(page, item.Break)
	}
	return page, len(items) > limit
}

// Save yields each break that has changed since it was last called, in order of ID. The item is nil if it has been removed.
func (l *List) Save(each func(protocol.Hash, *Item)) {
	for _, id := range slices.SortedFunc(maps.Keys(l.unsaved), protocol.Hash.Compare) {
		each(id, l.byID[id])
	}
	clear(l.unsaved)
}

// Load is Put for a break that is saved already.
func (l *List) Load(item Item) {
	l.Put(item)
	delete(l.unsaved, item.ID())
}
