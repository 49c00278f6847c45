package api

import (
	"math"
	"slices"
	"sync"

	"example.com/relay/client"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/receipt"
)

const (
	maxFollowers = 4096
	// A follower that falls so many events behind is cut off, to resume later. For the provider that is a few seconds at the top rate.
	maxBacklog, providersBacklog = 1 << 15, 1 << 18
	// The provider's streams share sharedBacklog, so that those which nobody reads cannot fill our memory. It may have maxProviders open.
	sharedBacklog, maxProviders = 4 * providersBacklog, 1024
)

// A feed hands the core's events to those who follow them.
type feed struct {
	sync.Mutex
	followers map[string][]*follower // By customer. The provider's are under "".
	room      flow.Room
	place     *wallet.Place // Nil until the wallet has caught up.
	early     uint64        // The number of the latest offer that came with a ticket.
}

// news is an event for one follower.
type news struct {
	*client.Event
	ticket  *wallet.Ticket
	receipt *receipt.Draft
	change  uint64 // Its cursor in the ledger's history, unless zero.
}

type follower struct {
	customer string
	from     *wallet.Place // Its backlog has all that the wallet has told since. Nil until the feed has a place.
	backlog  []news
	tickets  uint64 // It has had a ticket for each early offer beyond this number.
	behind   bool   // Its backlog has been dropped.
	broken   bool   // A new era has begun, so it must resume from its cursor.
	wake     node.Bell
}

// publish runs in the core's turn, so an event must cost nothing for the followers whom it does not concern.
func (f *feed) publish(items []any) {
	f.Lock()
	defer f.Unlock()
	for _, item := range items {
		switch item := item.(type) {
		case wallet.Place:
			f.move(&item)
		case *wallet.Early:
			f.early = max(f.early, item.Number)
			f.handEarly(item, "")
			f.handEarly(item, item.Payment.Receiver)
		case *wallet.Event:
			f.hand(item, "")
			if customer := wallet.Party(&item.Payment); customer != "" {
				f.hand(item, customer)
			}
			if wallet.TransferTo(&item.Payment, item.Payment.Receiver) {
				incoming := *item
				incoming.Payment.Incoming = true
				f.hand(&incoming, item.Payment.Receiver)
			}
		}
	}
}

func (f *feed) hand(e *wallet.Event, customer string) {
	for _, to := range f.followers[customer] {
		f.add(to, news{Event: &e.Event, receipt: e.Receipt, change: e.Change})
	}
}

// handEarly gives each follower one of an early offer's two events.
func (f *feed) handEarly(e *wallet.Early, customer string) {
	for _, to := range f.followers[customer] {
		if (e.Number > to.tickets) == (e.Ticket != nil) {
			f.add(to, news{Event: &e.Event, ticket: e.Ticket})
		}
	}
}

func (f *feed) add(to *follower, e news) {
	if len(to.backlog) == 0 {
		to.wake.Ring()
	}
	if to.behind = to.behind || len(to.backlog) >= f.most(to); to.behind {
		to.backlog = nil
	} else {
		to.backlog = append(to.backlog, e)
	}
}

// most is how many events a follower may fall behind. It is called with the lock held.
func (f *feed) most(to *follower) int {
	if to.customer == "" {
		return min(providersBacklog, sharedBacklog/len(f.followers[""]))
	}
	return maxBacklog
}

// allows reports whether a follower may put so many events by.
func (f *feed) allows(to *follower, events int) bool {
	f.Lock()
	defer f.Unlock()
	return events <= f.most(to)
}

// giveTickets has a follower told of offers as soon as they come with tickets.
func (f *feed) giveTickets(to *follower) {
	f.Lock()
	defer f.Unlock()
	to.tickets = f.early
}

func (f *feed) move(at *wallet.Place) {
	was := f.place
	if f.place = at; was != nil && was.Era == at.Era && was.Lapses == at.Lapses {
		return
	}
	for _, followers := range f.followers {
		for _, to := range followers {
			if to.broken = to.from != nil; !to.broken {
				to.from = at
			}
			to.wake.Ring()
		}
	}
}

// follow returns nil if there are too many followers.
func (f *feed) follow(customer string) *follower {
	f.Lock()
	defer f.Unlock()
	if f.followers == nil {
		f.followers, f.room = map[string][]*follower{}, flow.Room{Size: maxFollowers}
	}
	if customer != "" && !f.room.Fits(customer, 1) || customer == "" && len(f.followers[""]) >= maxProviders {
		return nil
	}
	to := &follower{customer: customer, from: f.place, tickets: math.MaxUint64, wake: node.NewBell()}
	f.followers[customer] = append(f.followers[customer], to)
	f.room.Take(customer, 1)
	return to
}

func (f *feed) leave(to *follower) {
	f.Lock()
	defer f.Unlock()
	f.room.Free(to.customer, 1)
	f.followers[to.customer] = slices.DeleteFunc(f.followers[to.customer], func(other *follower) bool { return other == to })
	if len(f.followers[to.customer]) == 0 {
		delete(f.followers, to.customer)
	}
}

// begun returns the place from which a follower has had every event, or nil.
func (f *feed) begun(to *follower) *wallet.Place {
	f.Lock()
	defer f.Unlock()
	return to.from
}

// take returns a follower's backlog, unless events are missing from it.
func (f *feed) take(to *follower) (events []news, err error) {
	f.Lock()
	defer f.Unlock()
	switch {
	case to.broken:
		return nil, errNewEra
	case to.behind:
		return nil, errBehind
	}
	events, to.backlog = to.backlog, make([]news, 0, min(len(to.backlog), 1024))
	return events, nil
}
