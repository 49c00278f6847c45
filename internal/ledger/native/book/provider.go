package book

import (
	"slices"
	"strconv"
	"strings"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// This file has what a ledger's wallet does to its customers' accounts. freezes.go has what the operator may.

// maxAccounts bounds the named accounts, beyond which only the operator can open more. Each is in memory.
const maxAccounts = 1 << 24

func walletMayOwn(name string) bool { return validAccount(name) && name != protocol.Suspense }

func (b *Book) administer(c *Command, m *protocol.Administer) Result {
	if c.Operator {
		return b.administerAsOperator(c, m)
	}
	holders := b.Holders(m.Account)
	opening := holders == nil && m.Act == protocol.OpenAccount
	id, slot := b.slot(c, m.Slot)
	if opening && m.Payer == m.Account { // The first entry of its own history.
		id, slot = m.On(b.ledger), Result{}
	}
	was := b.Balance(m.Account)
	leavesPool := m.Act == protocol.CloseAccount && b.needsWitnesses() && b.poolOf(m.Account) != "" && !b.isPool(m.Account)
	switch {
	case slot != Result{}:
		return slot
	case opening && b.mistakable(m.Account):
		return Result{Refusal: protocol.Lookalike}
	case opening && b.names.Len() >= maxAccounts:
		return Result{Refusal: protocol.OverLimit}
	case opening:
	case holders == nil:
		return Result{Refusal: protocol.UnknownAccount}
	case holders.Owner != c.Caller:
		return Result{Refusal: protocol.NotAuthorized}
	case leavesPool:
	case b.poolOf(m.Account) != "" || b.isPool(m.Account), m.Act == protocol.CloseAccount && m.Account == protocol.Fees:
		return Result{Refusal: protocol.Unsupported}
	case was.Standing == protocol.Closed && (m.Act == protocol.Freeze || m.Act == protocol.Unfreeze):
		return Result{Refusal: protocol.UnknownAccount}
	case m.Act == protocol.Unfreeze && b.FrozenByOperator(m.Account):
		return Result{Refusal: protocol.AccountFrozen}
	case m.Act == protocol.CloseAccount && was.Standing == protocol.Frozen: // To reopen it would lift the freeze.
		return Result{Refusal: protocol.AccountFrozen}
	case m.Act == protocol.CloseAccount && (was.Available+was.Held > 0 || b.escrows.pays(m.Account)):
		return Result{Refusal: protocol.NotEmpty}
	case m.Act == protocol.CloseAccount && was.Standing != protocol.Closed && b.strict() && len(b.breaks.WaitingOn(m.Account)) > 0:
		return Result{Refusal: protocol.NotEmpty} // Its next holder's money would pay the break.
	case m.Act == protocol.CloseAccount && was.Standing != protocol.Closed && b.byProof() && b.breaks.MayPay(m.Account):
		return Result{Refusal: protocol.NotEmpty} // The break would pay its next holder.
	}
	switch {
	case opening:
		b.addAccount(m.Account, Holders{Owner: c.Caller})
		b.adjust(m.Account, 0, 0)
	case leavesPool:
		b.noteHandover(m.Account)
	case m.Act == protocol.Freeze && b.FrozenByOperator(m.Account):
		b.setFreeze(m.Account, protocol.Frozen)
	case m.Act == protocol.Freeze:
		b.setStanding(m.Account, protocol.Frozen)
	case m.Act == protocol.CloseAccount:
		b.setStanding(m.Account, protocol.Closed)
		b.noteHandover(m.Account)
	case m.Act == protocol.Unfreeze, was.Standing == protocol.Closed:
		b.setStanding(m.Account, protocol.Active)
	}
	return b.record(id, &protocol.Prepare{Slot: m.Slot, Note: m.Note}, protocol.Voided)
}

func (b *Book) setStanding(name string, to protocol.Standing) {
	if b.awaitsReopening(name) {
		b.breaks.StirAll()
	}
	b.use(name).standing = to
	b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{standingKey}, name...), Value: []byte{byte(to)}})
}

// awaitsReopening reports whether reconciling must put no money in an account. If the backup has it as closed, its reopening is lost too.
func (b *Book) awaitsReopening(name string) bool {
	return b.strict() && b.Balance(name).Standing == protocol.Closed
}

// hindrance says why two accounts' standings keep new money from going from one to the other, or is OK.
func hindrance(payer, payee protocol.Standing) protocol.Refusal {
	switch {
	case payer == protocol.Frozen:
		return protocol.AccountFrozen
	case payer == protocol.Closed, payee == protocol.Closed:
		return protocol.UnknownAccount
	}
	return protocol.OK
}

func (b *Book) pool(c *Command, m *protocol.Pool) protocol.Refusal {
	holders := b.Holders(m.Account)
	switch {
	case holders != nil && (holders.Owner != c.Caller || !b.isPool(m.Account)):
		return protocol.AccountExists
	case slices.Contains(b.pools, *m):
		return protocol.OK
	case b.anyBegins(m.Prefix):
		return protocol.AccountExists
	case len(b.pools) >= protocol.MaxPrefixes:
		return protocol.OverLimit
	}
	b.pools = append(b.pools, *m)
	if holders == nil {
		b.addAccount(m.Account, Holders{Owner: c.Caller})
		b.adjust(m.Account, 0, 0)
	}
	b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{poolKey}, m.Prefix...), Value: []byte(m.Account)})
	return protocol.OK
}

// anyBegins reports whether a name that is taken, or kept for the ledger's own use, begins with a prefix.
func (b *Book) anyBegins(prefix string) (taken bool) {
	for name := range b.names.From(prefix) {
		taken = strings.HasPrefix(string(name), prefix)
		break
	}
	within := func(p protocol.Pool) bool { return strings.HasPrefix(p.Prefix, prefix) }
	// If a customer's number begins with it, it is a customer's number itself.
	return taken || b.Holders(prefix) != nil || slices.ContainsFunc(b.pools, within) ||
		strings.HasPrefix(protocol.Mint, prefix) || strings.HasPrefix(protocol.Suspense, prefix)
}

// poolOf names the account whose money a name draws on, or is empty if it is in no pool.
func (b *Book) poolOf(name string) string {
	for i := range b.pools {
		if strings.HasPrefix(name, b.pools[i].Prefix) {
			return b.pools[i].Account
		}
	}
	return ""
}

func (b *Book) isPool(name string) bool {
	return slices.ContainsFunc(b.pools, func(p protocol.Pool) bool { return p.Account == name })
}

// named returns the account that has a name's money, or nil. It knows nothing of the numbered customers.
func (b *Book) named(name string) *funds {
	if a := b.account(name); a != nil || len(b.pools) == 0 {
		return a
	}
	return b.account(b.poolOf(name))
}

// Owned returns up to limit of an owner's accounts, or of everybody's if it is zero, in the order of protocol.ListAccounts.
func (b *Book) Owned(owner protocol.PublicKey, after string, limit int) *protocol.Balances {
	page, all := &protocol.Balances{Cursor: b.cursor}, owner == protocol.PublicKey{}
	if all {
		page.Pools = slices.Clone(b.pools)
	}
	add := func(name string) bool {
		if page.More = len(page.Accounts) == limit; !page.More {
			page.Accounts = append(page.Accounts, b.Statement(name))
		}
		return !page.More
	}
	if n, numbered := b.customer(after); numbered || after == "" {
		if numbered {
			n++
		}
		for after = ""; (all || b.customers.Owner == owner) && n < b.genesis.Customers; n++ {
			if !add(strconv.Itoa(n)) {
				return page
			}
		}
	}
	for name, n := range b.names.From(after) {
		if string(name) != after && (all || b.holders[b.numbered(n).holders].Owner == owner) && !add(string(name)) {
			break
		}
	}
	return page
}
