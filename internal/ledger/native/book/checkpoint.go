package book

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// The keys of the live state. Accounts and pools sort, and so load, before the escrows that name them.
const (
	accountKey   = 'a' // Name: a savedAccount.
	barKey       = 'b' // The ID of a barred payment: its deadline.
	charterKey   = 'c' // Committee ID: its Charter.
	poolKey      = 'd' // A prefix: the name of the account that it draws on.
	escrowKey    = 'e' // Cursor: a held Escrow.
	floorKey     = 'f' // The horizon.
	freezeKey    = 'g' // The name of an account that the operator has frozen: a byte of the protocol.Standing that its provider gives it.
	historyKey   = 'h' // The rows of the era.History.
	handoverKey  = 'j' // The name of an account that was closed while a member was waived: when it last was.
	recoveredKey = 'k' // The recovery. With a cursor after it: some digests that were Recovered.
	newcomerKey  = 'n' // The name of an account that was opened while the oldest keys were unproven: a byte of 1.
	offerKey     = 'o' // The ID of a held escrow: its Offered.
	basisKey     = 'r' // The basis, from roster.StrictBook on.
	standingKey  = 's' // Name: a byte of protocol.Standing, unless that has never changed.
	totalsKey    = 't' // The totals. With walletRow after it: a savedWallet.
	expulsionKey = 'v' // The name of a connector: its latest expulsion.
	windowKey    = 'w' // The reconcile.Window, if the ledger has been restored.
	breakKey     = 'x' // The ID of a break: its reconcile.Item.

	walletRow = "wallet"
)

// unsaved is what has changed since the last checkpoint. Most escrows are
// prepared and settled between two, and are never saved as held.
type unsaved struct {
	after    uint64 // The checkpoint's cursor.
	detached uint64 // That of the one before.
	held     int    // The Size of the held escrows that it lacks.
	accounts []changedAccount
	provider []store.Pair // Pools, standings and recovered keys, in order.
	window   bool
	bars     []protocol.PaymentID // Made or lifted.
	charters []protocol.CommitteeID
	offers   []protocol.EscrowID // Whose consents were kept or dropped.
	released []uint64            // The cursors of escrows that it has as held.
}

type changedAccount struct {
	name  string
	funds *funds
}

type totals struct {
	now    protocol.Instant
	issued protocol.Amount
}

func (t *totals) Code(c *wire.Coder) { c.Fields(&t.now, &t.issued) }

type savedWallet struct{ Identity protocol.PublicKey }

func (w *savedWallet) Code(c *wire.Coder) { c.Fields(&w.Identity) }

// UnsavedHeldBytes is the Size of the held escrows that Save would return.
func (b *Book) UnsavedHeldBytes() int { return b.unsaved.held }

// Save returns the changes to live state since it was last called, for a checkpoint.
// They are fixed now, and finished by the function, which may run beside the book:
// a held escrow never changes, and encoding thousands would hold up payments.
func (b *Book) Save() func() []store.Pair {
	pairs := []store.Pair{{Key: []byte{totalsKey}, Value: wire.Encode(&totals{b.now, b.issued})}}
	if b.Named() {
		pairs = append(pairs, store.Pair{Key: append([]byte{totalsKey}, walletRow...), Value: wire.Encode(&savedWallet{b.wallet})})
	}
	if b.strict() {
		pairs = append(pairs, b.saveBasis())
	}
	if b.horizon.until != 0 {
		pairs = append(pairs, store.Pair{Key: []byte{floorKey}, Value: wire.Encode(&b.horizon)})
	}
	pairs = append(pairs, b.history.Save(historyKey)...)
	pairs = append(pairs, b.saveReconciling()...)
	pairs = append(pairs, b.unsaved.provider...)
	cursorKey := func(cursor uint64) []byte { return binary.BigEndian.AppendUint64([]byte{escrowKey}, cursor) }
	accounts, balances, holders := b.unsaved.accounts, make([]funds, len(b.unsaved.accounts)), b.holders
	short := b.shortHolders()
	for i, a := range accounts {
		balances[i], a.funds.unsaved = *a.funds, false
	}
	slices.SortFunc(b.unsaved.bars, protocol.PaymentID.Compare)
	for _, id := range slices.Compact(b.unsaved.bars) {
		pair := store.Pair{Key: append([]byte{barKey}, id[:]...)}
		if b.Barred(id) {
			pair.Value = binary.BigEndian.AppendUint64(nil, uint64(b.bars[id]))
		}
		pairs = append(pairs, pair)
	}
	for _, id := range b.unsaved.charters {
		pairs = append(pairs, store.Pair{Key: append([]byte{charterKey}, id[:]...), Value: wire.Encode(b.charters[id])})
	}
	slices.SortFunc(b.unsaved.offers, func(a, b protocol.EscrowID) int { return bytes.Compare(a[:], b[:]) })
	for _, id := range slices.Compact(b.unsaved.offers) {
		pair := store.Pair{Key: append([]byte{offerKey}, id[:]...)}
		if consents := b.Consents(id); consents != nil {
			pair.Value = wire.Encode(&protocol.Offered{Escrow: id, Consents: consents})
		}
		pairs = append(pairs, pair)
	}
	for _, cursor := range b.unsaved.released {
		pairs = append(pairs, store.Pair{Key: cursorKey(cursor)})
	}
	// Those that have outlasted a whole checkpoint may last for long.
	for _, e := range b.escrows.from(b.unsaved.detached + 1) {
		if e.Held != nil && e.cursor <= b.unsaved.after {
			e.detach()
		}
	}
	held := slices.Collect(b.Held(b.unsaved.after))
	b.escrows.payees = nil
	b.unsaved = unsaved{after: b.cursor, detached: b.unsaved.after}
	return func() []store.Pair {
		pairs = appendAccounts(slices.Grow(pairs, len(accounts)+len(held)), accounts, balances, holders, short)
		for _, e := range held {
			pairs = append(pairs, store.Pair{Key: cursorKey(e.Cursor), Value: wire.Append(make([]byte, 0, Size(e)), e)})
		}
		return pairs
	}
}

func (b *Book) load() error {
	b.cursor = b.store.Mark().Cursor
	b.unsaved.after, b.unsaved.detached = b.cursor, b.cursor
	accounts := b.loadAccounts()
	for key, value := range b.store.Live {
		if len(key) > 0 && key[0] == accountKey && accounts.load(key[1:], value) {
			continue
		}
		if len(key) == 0 || !b.restore(key[0], key[1:], value) {
			b.store.Corrupt("the live state does not decode")
			break
		}
	}
	b.names.Index()
	if issued, available, held := b.Totals(); issued != available+held {
		b.store.Corrupt("the balances do not add up to what was issued")
	}
	if !b.strict() {
		b.checkBeginning()
	}
	return b.store.Err()
}

func (b *Book) restore(kind byte, name, value []byte) bool {
	switch kind {
	case poolKey:
		b.pools = append(b.pools, protocol.Pool{Account: string(value), Prefix: string(name)})
		return b.account(string(value)) != nil
	case standingKey:
		if b.Holders(string(name)) == nil || len(value) != 1 || value[0] > byte(protocol.Closed) {
			return false
		}
		b.use(string(name)).standing = protocol.Standing(value[0])
		return true
	case freezeKey:
		return b.loadFreeze(string(name), value)
	case handoverKey:
		return b.loadHandover(string(name), value)
	case newcomerKey:
		b.newcomers[string(name)] = true
		return b.account(string(name)) != nil
	case expulsionKey:
		return b.loadExpulsion(string(name), value)
	case barKey:
		if len(name) != len(protocol.PaymentID{}) || len(value) != 8 {
			return false
		}
		b.bars[protocol.PaymentID(name)] = protocol.Instant(binary.BigEndian.Uint64(value))
		return true
	case charterKey:
		charter := new(protocol.Charter)
		ok := b.store.Decode(value, charter)
		b.charters[charter.Committee.ID()] = charter
		return ok
	case escrowKey:
		h := new(Held)
		if !b.store.Decode(value, &h.Escrow) || b.Holders(h.Payer) == nil {
			return false
		}
		h.payment = paymentOf(&h.Terms)
		b.add(h)
		return true
	case historyKey:
		return b.history.Load(b.store, name, value)
	case floorKey:
		return b.store.Decode(value, &b.horizon)
	case recoveredKey:
		return b.loadRecovered(name, value)
	case basisKey:
		return b.loadBasis(value)
	case windowKey:
		return b.store.Decode(value, &b.window)
	case breakKey:
		return b.loadBreak(value)
	case offerKey:
		var m protocol.Offered
		if !b.store.Decode(value, &m) || !b.Holds(m.Escrow) {
			return false
		}
		b.keep(b.Holding(m.Escrow), m.Consents)
		return true
	case totalsKey:
		if string(name) == walletRow {
			var w savedWallet
			ok := b.store.Decode(value, &w)
			b.NameWallet(w.Identity)
			return ok
		}
		var t totals
		ok := b.store.Decode(value, &t)
		b.now, b.issued = t.now, t.issued
		return ok
	}
	return false
}
