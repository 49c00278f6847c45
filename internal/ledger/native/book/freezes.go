package book

import (
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// This file is the operator's freeze. To a payment it is the provider's: the account's standing is Frozen. The book
// only remembers apart what the provider has said, so that neither of the two can lift the other's freeze.
//
// It is a record in the log, so a change of leader keeps it, and a repeat finds its slot filled and does nothing.
// A restore loses it with the rest of the lost window, and a ledger that is still shut takes it again.

// freezes has each account that the operator has frozen, with the standing that it will go back to.
type freezes map[string]protocol.Standing

// FrozenByOperator reports whether the operator has frozen an account, or the pool that a name draws on.
func (b *Book) FrozenByOperator(name string) bool {
	_, frozen := b.freezes[name]
	_, pooled := b.freezes[b.poolOf(name)]
	return frozen || pooled
}

// administerAsOperator fills a slot of the mint's, whose history is thus the operator's whole journal.
func (b *Book) administerAsOperator(c *Command, m *protocol.Administer) Result {
	id, slot := b.slot(c, m.Slot)
	holders, was := b.Holders(m.Account), b.Balance(m.Account).Standing
	switch {
	case slot != Result{}:
		return slot
	case m.Payer != protocol.Mint, m.Act != protocol.Freeze && m.Act != protocol.Unfreeze:
		return Result{Refusal: protocol.NotAuthorized}
	case holders == nil, was == protocol.Closed:
		return Result{Refusal: protocol.UnknownAccount}
	case b.poolOf(m.Account) != "": // It has no money of its own here.
		return Result{Refusal: protocol.Unsupported}
	}
	switch providers, frozen := b.freezes[m.Account]; {
	case m.Act == protocol.Freeze && !frozen:
		b.setFreeze(m.Account, was)
		b.setStanding(m.Account, protocol.Frozen)
	case m.Act == protocol.Unfreeze && frozen:
		delete(b.freezes, m.Account)
		b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{freezeKey}, m.Account...)})
		b.setStanding(m.Account, providers)
		if b.needsWitnesses() {
			b.breaks.StirAll() // A pool's are under its customers' names.
		}
	}
	if !b.forCustomers(holders.Owner) { // So that a connector's stream tells it at once. The reason is not for its eyes.
		notice := protocol.Slot{Payer: m.Account, Key: protocol.Hash(id), Attempt: protocol.LedgersAttempt}
		b.fill(notice.On(b.ledger), &protocol.Prepare{Slot: notice}, protocol.Voided)
	}
	return b.record(id, &protocol.Prepare{Slot: m.Slot, Note: m.Note}, protocol.Voided)
}

func (b *Book) setFreeze(name string, providers protocol.Standing) {
	if b.freezes == nil {
		b.freezes = freezes{}
	}
	b.freezes[name] = providers
	b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{freezeKey}, name...), Value: []byte{byte(providers)}})
}

func (b *Book) loadFreeze(name string, value []byte) bool {
	if b.Holders(name) == nil || len(value) != 1 || value[0] > byte(protocol.Frozen) {
		return false
	}
	if b.freezes == nil {
		b.freezes = freezes{}
	}
	b.freezes[name] = protocol.Standing(value[0])
	return true
}

// Statement is Balance for a reader who adds history to it, or who must say why the account is frozen.
func (b *Book) Statement(name string) protocol.Balance {
	balance := b.Balance(name)
	balance.Cursor, balance.ByOperator = b.cursor, balance.Standing == protocol.Frozen && b.FrozenByOperator(name)
	return balance
}
