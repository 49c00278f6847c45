package book

import (
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is an account's row in a checkpoint.

type savedAccount struct {
	Holders         *Holders // Nil for a customer. From roster.ShortAccounts, also for an account that the wallet owns and nobody watches.
	Available, Held protocol.Amount
}

func (a *savedAccount) Code(c *wire.Coder) {
	c.Fields(wire.Optional(&a.Holders), &a.Available, &a.Held)
}
func (h *Holders) Code(c *wire.Coder) { c.Fields(&h.Owner, &h.Watcher) }

// shortHolders is the place of the holders that a row may leave out, besides the customers'. The wallet is named only once.
func (b *Book) shortHolders() uint32 {
	if b.Revision < roster.ShortAccounts || !b.Named() {
		return 0
	}
	return b.holderPlaces[Holders{Owner: b.wallet}]
}

func appendAccounts(pairs []store.Pair, accounts []changedAccount, balances []funds, holders []*Holders, short uint32) []store.Pair {
	const roomBytes, longest = 64 << 10, 512
	var room []byte
	var saved savedAccount
	for i, f := range balances {
		if saved = (savedAccount{nil, f.available, f.held}); f.holders != 0 && f.holders != short {
			saved.Holders = holders[f.holders]
		}
		if cap(room) < longest {
			room = make([]byte, 0, min(roomBytes, longest*len(balances)))
		}
		key := append(append(room, accountKey), accounts[i].name...)
		value := wire.Append(key[len(key):], &saved)
		pairs, room = append(pairs, store.Pair{Key: key, Value: value}), value[len(value):]
	}
	return pairs
}

// An accountLoader reads the rows at a start.
type accountLoader struct {
	*Book
	row   savedAccount
	short uint32 // The place of the wallet's holders, or zero.
}

func (b *Book) loadAccounts() *accountLoader {
	l := &accountLoader{Book: b}
	var w savedWallet // Its row sorts after the accounts'.
	if b.store.LiveRow(append([]byte{totalsKey}, walletRow...), &w) {
		l.short = b.placeOf(Holders{Owner: w.Identity})
	}
	return l
}

func (l *accountLoader) load(key, value []byte) bool {
	name := string(key)
	_, customer := l.customer(name)
	var f *funds
	switch l.row = (savedAccount{}); {
	case !l.store.Decode(value, &l.row):
		return false
	case customer && l.row.Holders == nil:
		f = l.use(name)
	case !customer && l.row.Holders != nil:
		f = l.setHolders(l.names.Load(name), l.placeOf(*l.row.Holders))
	case !customer && l.short != 0:
		f = l.setHolders(l.names.Load(name), l.short)
	default:
		return false
	}
	l.setFunds(f, l.row.Available, l.row.Held)
	return true
}
