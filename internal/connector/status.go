package connector

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/connector/earnings"
	"example.com/relay/internal/connector/liquidity"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

// Status is what a connector's operator can see. Counts are since it started.
type Status struct {
	Since    time.Time                   `json:"since"`
	Draining bool                        `json:"draining"`
	UnderWay int                         `json:"under_way"` // Proposals, payments, claims, and escrows that are owed to it. It may leave at zero.
	Accounts []AccountStatus             `json:"accounts"`
	Cover    []client.Position           `json:"cover"`
	Earnings []Earnings                  `json:"earnings"`
	Refusals map[protocol.Refusal]uint64 `json:"refusals"`
	Losses   uint64                      `json:"losses"`          // Payments paid out and not claimed. The log says why.
	Recent   []Refused                   `json:"recent_refusals"` // Newest first.
}

// AccountStatus is the connector's money on one ledger.
type AccountStatus struct {
	Ledger   string          `json:"ledger"`
	Free     protocol.Amount `json:"free"`
	Reserved protocol.Amount `json:"reserved"` // For proposals, and for escrows on their way.
	Locked   protocol.Amount `json:"locked"`
	Payments int             `json:"payments"`
	Holders  []Holder        `json:"holders"` // The largest few of each kind.
}

// A Holder is a corridor, next hop, sender or receiver that has money locked.
type Holder struct {
	Kind     string          `json:"kind"`
	Name     string          `json:"name"`
	Amount   protocol.Amount `json:"amount"`
	Payments int             `json:"payments"`
	Since    time.Time       `json:"since"` // When the oldest was prepared.
	Until    time.Time       `json:"until"` // The latest deadline or expiry.
}

// Earnings are one pair's trade.
type Earnings = earnings.Pair

// Refused is one refusal, and its reason.
type Refused struct {
	At         time.Time          `json:"at"`
	Payment    protocol.PaymentID `json:"payment"`
	Ledger     string             `json:"ledger"`
	Amount     protocol.Amount    `json:"amount"`
	Corridor   string             `json:"corridor"`
	Sender     string             `json:"sender"`
	Receiver   string             `json:"receiver"`
	Refusal    protocol.Refusal   `json:"refusal"`
	Reputation string             `json:"reputation,omitempty"` // If over a limit: how its parties ranked,
	Full       string             `json:"full,omitempty"`       // and which bucket had no room for such.
}

const (
	maxRecent  = 64
	maxHolders = 5
)

type books struct {
	since    protocol.Instant
	refusals map[protocol.Refusal]uint64
	recent   [maxRecent]refusal
	count    int
	losses   uint64
	peaks    map[string]shortage.Peak // By ledger.
}

// A refusal is kept raw, since a griefer can cause many and few are read.
type refusal struct {
	at      protocol.Instant
	payment protocol.PaymentID
	ledger  string
	liquidity.Request
	admission
}

func newBooks(now protocol.Instant) books {
	return books{since: now, refusals: map[protocol.Refusal]uint64{}, peaks: map[string]shortage.Peak{}}
}

func (b *books) refused(now protocol.Instant, payment protocol.PaymentID, ledger string, r liquidity.Request, d admission) {
	if !protocol.ValidName(ledger) {
		ledger = ""
	}
	b.refusals[d.refusal]++
	b.recent[b.count%maxRecent] = refusal{now, payment, ledger, r, d}
	b.count++
}

// Status takes time in proportion to the payments under way.
func (c *Connector) Status() Status {
	b := &c.books
	s := Status{
		Since: b.since.Time(), Draining: c.settings.Draining, UnderWay: c.underWay() + c.awaited(), Refusals: maps.Clone(b.refusals), Losses: b.losses,
	}
	for _, ledger := range slices.Sorted(maps.Keys(c.accounts)) {
		if a := c.accounts[ledger]; c.tradesOn(ledger) || a.balance > 0 || len(a.outgoing) > 0 {
			s.Accounts = append(s.Accounts, c.accountStatus(a))
		}
	}
	s.Cover, s.Earnings = c.Positions(c.now), c.earnings.Pairs()
	for i := b.count - 1; i >= max(b.count-maxRecent, 0); i-- {
		r := &b.recent[i%maxRecent]
		shown := Refused{
			At: r.at.Time(), Payment: r.payment, Ledger: r.ledger, Amount: r.Amount, Refusal: r.refusal,
			Corridor: corridor(r.Origin, r.Destination), Sender: party(r.Origin, r.Sender), Receiver: party(r.Origin, r.Receiver),
		}
		if r.refusal == protocol.OverLimit {
			shown.Reputation, shown.Full = r.Reputation.String(), r.Full.String()
		}
		s.Recent = append(s.Recent, shown)
	}
	return s
}

func corridor(origin, destination string) string   { return origin + ">" + destination }
func party(origin string, pseudonym uint64) string { return fmt.Sprintf("%s#%016x", origin, pseudonym) }

func (c *Connector) accountStatus(a *account) AccountStatus {
	s := AccountStatus{Ledger: a.id, Free: a.unpromised(), Reserved: a.reserved}
	kinds := [...]liquidity.Kind{liquidity.Corridor, liquidity.NextHop, liquidity.Sender, liquidity.Receiver}
	holders := [len(kinds)]map[string]Holder{{}, {}, {}, {}}
	for _, f := range c.forwards {
		if f.to != a || f.stage != funded {
			continue
		}
		r := c.requestOf(f)
		s.Locked, s.Payments = s.Locked+r.Amount, s.Payments+1
		since, until := f.in.PreparedAt.Time(), max(f.in.Terms.Deadline, f.leg.Out.Expiry).Time()
		names := [...]string{corridor(r.Origin, r.Destination), r.NextHop, party(r.Origin, r.Sender), party(r.Origin, r.Receiver)}
		for i, name := range names {
			h := holders[i][name]
			if h.Payments == 0 || since.Before(h.Since) {
				h.Since = since
			}
			if until.After(h.Until) {
				h.Until = until
			}
			holders[i][name] = Holder{kinds[i].String(), name, h.Amount + r.Amount, h.Payments + 1, h.Since, h.Until}
		}
	}
	for _, byName := range holders {
		delete(byName, "") // We pay the receiver, and there is no next hop.
		largest := slices.SortedFunc(maps.Values(byName), func(a, b Holder) int {
			return cmp.Or(cmp.Compare(b.Amount, a.Amount), cmp.Compare(a.Name, b.Name))
		})
		s.Holders = append(s.Holders, largest[:min(len(largest), maxHolders)]...)
	}
	return s
}

// Unready says why the connector cannot trade on all its pairs, or is nil. One that is draining needs no ledger that has left.
func (c *Connector) Unready() error {
	if c.venues.unlisted != nil {
		return c.venues.unlisted
	}
	return unready(c.ledgers, slices.DeleteFunc(ledgersOf(c.prices.Listing()), func(ledger string) bool {
		return c.settings.Draining && c.ledgers.Of(ledger).Ledger.Expelled
	}))
}

// Unready says why the standby could not claim, or is nil.
func (s *Standby) Unready() error {
	return cmp.Or(s.venues.unlisted, unready(s.ledgers, ledgersOf(s.listing)), s.unbriefed())
}

// Ledgers are its clients of them all.
func (c *Connector) Ledgers() *ledgerclient.Set { return c.ledgers }

// Ledgers are its clients of them all.
func (s *Standby) Ledgers() *ledgerclient.Set { return s.ledgers }

func unready(ledgers *ledgerclient.Set, needed []string) error {
	for _, ledger := range needed {
		if why := ledgers.Of(ledger).Refusal(); why != nil {
			return why
		}
		if !ledgers.Of(ledger).Live() {
			return fmt.Errorf("it has not caught up with ledger %s", ledger)
		}
	}
	return nil
}
