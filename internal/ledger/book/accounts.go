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

// An account is one that has a name and holders of its own.
type account struct {
	*Holders
	funds
}

type funds struct {
	available, held protocol.Amount
	used, unsaved   bool // A customer's funds mean nothing until they are used.
	standing        protocol.Standing
}

// Customers are many and differ only in their funds, which are kept in pages, by number.
const perPage = 256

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
	if a := b.named(name); a != nil {
		return a.Holders
	}
	return nil
}

// Balance returns zeros if there is no such account.
func (b *Book) Balance(name string) protocol.Balance {
	var f funds
	if n, ok := b.customer(name); ok {
		f.available = b.genesis.CustomerBalance
		if page := b.pages[n/perPage]; page != nil && page[n%perPage].used {
			f = page[n%perPage]
		}
	} else if a := b.named(name); a != nil {
		f = a.funds
	}
	return protocol.Balance{Account: name, Available: f.available, Held: f.held, Standing: f.standing}
}

// use returns the funds of an account that exists.
func (b *Book) use(name string) *funds {
	n, ok := b.customer(name)
	if !ok {
		return &b.named(name).funds
	}
	page := b.pages[n/perPage]
	if page == nil {
		page = new([perPage]funds)
		b.pages[n/perPage] = page
	}
	f := &page[n%perPage]
	if !f.used {
		f.used, f.available = true, b.genesis.CustomerBalance
	}
	return f
}

// usedCustomers yields the customers whose accounts have been used, in no order.
func (b *Book) usedCustomers(yield func(n int, f funds) bool) {
	for number, page := range b.pages {
		for i, f := range page {
			if f.used && !yield(number*perPage+i, f) {
				return
			}
		}
	}
}

// adjust changes the balances of an account that exists. No sum can overflow,
// because none is more than was issued.
func (b *Book) adjust(name string, available, held protocol.Amount) {
	f := b.use(name)
	f.available, f.held = f.available+available, f.held+held
	if f.available < 0 || f.held < 0 {
		panic(fmt.Sprintf("book: account %s has %d available and %d held", name, f.available, f.held))
	}
	b.breaks.Stir(name)
	if len(b.pools) > 0 && b.isPool(name) {
		b.breaks.StirAll() // Money that is put in the pool is there for every name in it.
	}
	if !f.unsaved {
		f.unsaved, b.unsaved.accounts = true, append(b.unsaved.accounts, cmp.Or(b.poolOf(name), name))
	}
}
