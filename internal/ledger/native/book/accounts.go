package book

import (
	"cmp"
	"fmt"
	"strconv"
	"unique"

	"example.com/relay/protocol"
)

// Holders are the keys with authority over an account.
type Holders struct {
	Owner, Watcher protocol.PublicKey
	name           string // The Owner's, in a flow.Room.
}

func (h *Holders) named() *Holders {
	h.name = unique.Make(string(h.Owner[:])).Value()
	return h
}

// Include reports whether a key may read the account.
func (h *Holders) Include(key protocol.PublicKey) bool {
	return h != nil && (key == h.Owner || key == h.Watcher)
}

type funds struct {
	available, held protocol.Amount
	used, unsaved   bool // A customer's funds mean nothing until they are used.
	standing        protocol.Standing
	holders         uint32 // Their place in the book's list.
}

// Funds are kept in pages: a customer's by its number, and any other account's by that of its name.
const perPage = 256

// AccountCount is how many accounts take memory. That includes the unused neighbours of a customer.
func (b *Book) AccountCount() int { return b.names.Len() + perPage*len(b.pages) }

// customer reads a name as the number of a customer.
func (b *Book) customer(name string) (n int, ok bool) {
	if name == "" || name[0] < '0' || name[0] > '9' || name[0] == '0' && len(name) > 1 {
		return 0, false
	}
	n, err := strconv.Atoi(name)
	return n, err == nil && n < b.genesis.Customers
}

// Holders returns nil if there is no such account.
func (b *Book) Holders(name string) *Holders {
	if _, ok := b.customer(name); ok {
		return b.customers
	}
	if f := b.named(name); f != nil {
		return b.holders[f.holders]
	}
	return nil
}

// holdersOf returns nil for no funds.
func (b *Book) holdersOf(f *funds) *Holders {
	if f == nil {
		return nil
	}
	return b.holders[f.holders]
}

// funds returns nil if there is no such account. A name never comes to stand for other funds, except when a customer's are first used.
func (b *Book) funds(name string) *funds {
	n, ok := b.customer(name)
	if !ok {
		return b.named(name)
	}
	if page := b.pageOf(n); page != nil && page[n%perPage].used {
		return &page[n%perPage]
	}
	return &b.unused
}

// Balance returns zeros if there is no such account.
func (b *Book) Balance(name string) protocol.Balance {
	f := b.funds(name)
	if f == nil {
		return protocol.Balance{Account: name}
	}
	return protocol.Balance{Account: name, Available: f.available, Held: f.held, Standing: f.standing}
}

// use returns the funds of an account that exists.
func (b *Book) use(name string) *funds {
	n, ok := b.customer(name)
	if !ok {
		return b.named(name)
	}
	page := b.pageOf(n)
	if page == nil {
		page = b.addPage(n / perPage)
	}
	f := &page[n%perPage]
	if !f.used {
		f.used, f.available = true, b.genesis.CustomerBalance
	}
	return f
}

// mostFirstPages pages are in a list too, in which a search waits for memory only once. They have 16 million customers.
const mostFirstPages = 1 << 16

// pageOf returns a customer's, or nil.
func (b *Book) pageOf(customer int) *[perPage]funds {
	if number := customer / perPage; number < len(b.firstPages) {
		return b.firstPages[number]
	}
	return b.pages[customer/perPage]
}

func (b *Book) addPage(number int) *[perPage]funds {
	page := new([perPage]funds)
	if b.pages[number] = page; number < mostFirstPages {
		b.firstPages = append(b.firstPages, make([]*[perPage]funds, max(number+1-len(b.firstPages), 0))...)
		b.firstPages[number] = page
	}
	return page
}

// addAccount makes one that has a name of its own.
func (b *Book) addAccount(name string, holders Holders) *funds {
	b.noteNewcomer(name)
	return b.setHolders(b.names.Add(name), b.placeOf(holders))
}

func (b *Book) placeOf(holders Holders) uint32 {
	holders.name = ""
	place, known := b.holderPlaces[holders]
	if !known {
		place = uint32(len(b.holders))
		b.holderPlaces[holders] = place
		b.holders = append(b.holders, new(holders).named())
	}
	return place
}

// setHolders takes the number of a name, which may be new.
func (b *Book) setHolders(n int, place uint32) *funds {
	if n/perPage == len(b.accounts) {
		b.accounts = append(b.accounts, new([perPage]funds))
	}
	b.numbered(n).holders = place
	return b.numbered(n)
}

func (b *Book) numbered(n int) *funds { return &b.accounts[n/perPage][n%perPage] }

// account returns the funds of one that has this very name, or nil.
func (b *Book) account(name string) *funds {
	if n, found := b.names.Find(name); found {
		return b.numbered(n)
	}
	return nil
}

// mistakable reports whether a name that is free can be mistaken for an account's, or the mint's.
func (b *Book) mistakable(name string) bool {
	for kind, likeness := range protocol.Likenesses(name) {
		if b.names.HasLikeness(kind, likeness) || b.Holders(likeness) != nil || likeness == protocol.Mint {
			return true
		}
	}
	return false
}

// setFunds is the only way in which a balance changes.
func (b *Book) setFunds(f *funds, available, held protocol.Amount) {
	b.available, b.held = b.available+available-f.available, b.held+held-f.held
	f.available, f.held = available, held
}

// adjust changes the balances of an account that exists. No sum can overflow,
// because none is more than was issued.
func (b *Book) adjust(name string, available, held protocol.Amount) {
	b.adjustFunds(name, nil, available, held)
}

// adjustFunds is adjust for a caller that may have had the account's funds at some time.
func (b *Book) adjustFunds(name string, f *funds, available, held protocol.Amount) {
	if f == nil || f == &b.unused {
		f = b.use(name)
	}
	b.setFunds(f, f.available+available, f.held+held)
	if f.available < 0 || f.held < 0 {
		panic(fmt.Sprintf("book: account %s has %d available and %d held", name, f.available, f.held))
	}
	b.breaks.Stir(name)
	if len(b.pools) > 0 && b.isPool(name) {
		b.breaks.StirAll() // Money that is put in the pool is there for every name in it.
	}
	if !f.unsaved {
		f.unsaved, b.unsaved.accounts = true, append(b.unsaved.accounts, changedAccount{cmp.Or(b.poolOf(name), name), f})
	}
}
