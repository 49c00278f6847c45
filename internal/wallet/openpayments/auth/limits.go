package auth

import (
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// Limits bound the sum of a grant's payments, in each period if there is an interval.
type Limits struct {
	Receiver string          `json:"receiver,omitempty"`
	Interval string          `json:"interval,omitempty"`
	Debit    *records.Amount `json:"debitAmount,omitempty"`
	Receive  *records.Amount `json:"receiveAmount,omitempty"`
}

func (l *Limits) check(k records.Kind, home records.Asset) error {
	if l == nil {
		return nil
	}
	_, readable := parseInterval(l.Interval)
	switch {
	case k != records.Payments:
		return call.Invalid("only outgoing-payment access has limits")
	case l.Interval != "" && !readable:
		return call.Invalid("interval must be an ISO 8601 repeating interval, such as R12/2027-01-01T00:00:00Z/P1M")
	case l.Receiver != "" && !(webURL(l.Receiver) && strings.Contains(l.Receiver, "/incoming-payments/")):
		return call.Invalid("receiver must be the URL of an incoming payment")
	case l.Receive != nil && (l.Receive.Value <= 0 || !protocol.ValidName(l.Receive.Code) || l.Receive.Scale < 0 || l.Receive.Scale > 255):
		return call.Invalid("receiveAmount must be a positive amount of some asset")
	}
	return l.Debit.Check("debitAmount", home)
}

// A Spend is one payment, as it counts against a grant.
type Spend struct {
	Receiver string         // The URL of an incoming payment.
	Debit    records.Amount // The most that it can cost.
	Receive  records.Amount
	Period   int64
}

// Spending is what counts against a grant in its latest period: a payment under
// way at the most that it can cost, and one that has ended at what it did.
type Spending struct {
	Period  int64
	Used    bool
	Debit   int64
	Receive records.Amount
	Mixed   bool // Receivers got more than one asset, so their sum means nothing.

	PendingDebit, PendingReceive int64 // The parts of those that are under way.
}

// in never goes back to an earlier period, whatever the clock does.
func (s Spending) in(period int64) Spending {
	if !s.Used || period > s.Period {
		return Spending{Period: period}
	}
	return s
}

// Add counts a payment that is under way, unless its period is over.
func (s *Spending) Add(p Spend) {
	if *s = s.in(p.Period); s.Period != p.Period {
		return
	}
	s.Mixed = s.Mixed || s.Used && s.Receive.Asset != p.Receive.Asset
	s.Used, s.Receive.Asset = true, p.Receive.Asset
	s.Debit, s.PendingDebit = s.Debit+p.Debit.Value, s.PendingDebit+p.Debit.Value
	s.Receive.Value, s.PendingReceive = s.Receive.Value+p.Receive.Value, s.PendingReceive+p.Receive.Value
}

// Settle gives back what a payment that has ended did not use. One that failed has sent nothing.
func (s *Spending) Settle(p Spend, sent int64) {
	if p.Period != s.Period {
		return
	}
	s.Debit, s.PendingDebit, s.PendingReceive = s.Debit-p.Debit.Value+sent, s.PendingDebit-p.Debit.Value, s.PendingReceive-p.Receive.Value
	if sent == 0 {
		s.Receive.Value -= p.Receive.Value
	}
}

func (g *Grant) limits() Limits {
	if l := g.access(records.Payments).Limits; l != nil {
		return *l
	}
	return Limits{}
}

// periodAt also reports whether the grant's interval covers the time.
func (g *Grant) periodAt(now time.Time) (int64, bool) {
	v, repeats := parseInterval(g.limits().Interval)
	if !repeats {
		return g.Spent.Period, true
	}
	return v.periodAt(now)
}

func (g *Grant) spentAt(now time.Time) (spent Spending, covered bool) {
	period, covered := g.periodAt(now)
	return g.Spent.in(period), covered
}

// Spend counts a payment against the grant if its limits allow, and notes the period that it counts in.
func (g *Grant) Spend(p *Spend, now time.Time) error {
	l := g.limits()
	spent, covered := g.spentAt(now)
	p.Period = spent.Period
	after := spent
	switch after.Add(*p); {
	case !covered:
		return call.Forbidden("the grant's interval has not begun, or is over")
	case l.Receiver != "" && l.Receiver != p.Receiver:
		return call.Forbidden("the grant allows payments only to %s", l.Receiver)
	case after.Debit < 0 || after.Receive.Value < 0:
		return call.Forbidden("the grant's totals would overflow")
	case l.Debit != nil && after.Debit > l.Debit.Value:
		return call.Forbidden("the payment costs %v, and the grant has %v left", p.Debit, l.Debit.Of(max(l.Debit.Value-spent.Debit, 0)))
	case l.Receive != nil && (p.Receive.Asset != l.Receive.Asset || after.Receive.Value > l.Receive.Value):
		return call.Forbidden("the payment delivers %v, and the grant has %v left", p.Receive, l.Receive.Of(max(l.Receive.Value-spent.Receive.Value, 0)))
	}
	g.Spent = after
	return nil
}

// Limited reports whether what the grant spent before some time bounds what it may spend at a later one.
func (g *Grant) Limited(then, now time.Time) bool {
	before, _ := g.spentAt(then)
	after, _ := g.spentAt(now)
	return (g.limits().Debit != nil || g.limits().Receive != nil) && before.Period == after.Period
}

// exhaust counts all that a grant may spend in some time's period as spent, however the payments under way end.
func (g *Grant) exhaust(at time.Time) {
	l := g.limits()
	spent, covered := g.spentAt(at)
	if !covered || l.Debit == nil && l.Receive == nil {
		return
	}
	if l.Debit != nil {
		spent.Debit = max(spent.Debit, l.Debit.Value, l.Debit.Value+spent.PendingDebit) // The sum may overflow.
	}
	if l.Receive != nil {
		spent.Receive = l.Receive.Of(max(spent.Receive.Value, l.Receive.Value, l.Receive.Value+spent.PendingReceive))
	}
	spent.Used, spent.Mixed = true, l.Receive == nil
	g.Spent = spent
}

// ChargeUnknown counts a payment that was made at some time, under a grant that a restore has lost the record of. It counts against
// each of the account's grants that could have made it, since no limit may be exceeded. Its Receiver need only be the end of a URL.
func ChargeUnknown(t *state.Tx, account string, p Spend, at time.Time) {
	for row := range t.Scan(allowedPrefix+account+".", "", false) {
		g, err := LoadGrant(t.View, strings.TrimPrefix(row.Key, allowedPrefix))
		if err != nil || g.Created.After(at) || !slices.Contains(g.access(records.Payments).Actions, "create") {
			continue
		}
		period, covered := g.periodAt(at)
		if to := g.limits().Receiver; covered && (to == "" || strings.HasSuffix(to, p.Receiver)) {
			p.Period = period
			g.Spent.Add(p)
			g.Spent.Settle(p, p.Debit.Value)
			g.Save(t)
		}
	}
}

// Paid is what the grant's payments of the present period have moved. Those under way may yet fail, so it leaves them out.
func (g *Grant) Paid(now time.Time, home records.Asset) (debit, receive *records.Amount) {
	spent, _ := g.spentAt(now)
	if spent.Used {
		debit = new(home.Of(upTo(g.limits().Debit, spent.Debit-spent.PendingDebit)))
	}
	if spent.Used && !spent.Mixed {
		receive = new(spent.Receive.Of(upTo(g.limits().Receive, spent.Receive.Value-spent.PendingReceive)))
	}
	return debit, receive
}

// upTo bounds a sum by a limit, which may be nil. After a restore more can count against a grant than it could ever have spent.
func upTo(limit *records.Amount, sum int64) int64 {
	if limit == nil {
		return sum
	}
	return min(sum, limit.Value)
}

// KnowsSpending reports whether Paid is true of a grant. A bank's core keeps the payments within the ledger that a restore loses,
// and cannot be asked for a list of them. So for the period of a restore the count is too low, or has been raised to the limit.
func (s *Server) KnowsSpending(v state.View, g *Grant) bool {
	restore, _ := records.LastRestore(v)
	then, covered := g.periodAt(restore.Seen)
	present, _ := g.periodAt(s.site.Now())
	return !v.Restored() || !s.site.HasPool() || !g.Created.Before(restore.Seen) || !covered || then != present
}

func (s *Server) getSpent(r *call.Request) (any, error) {
	p, err := s.Authorize(r)
	if err != nil {
		return nil, err
	}
	answer := call.Object{}
	return answer, p.Read(r, func(v state.View) error {
		if err := p.Permit(records.Payments, "create", p.Grant.Account(), p.Grant.Client); err != nil {
			return err
		}
		if !s.KnowsSpending(v, p.Grant) {
			return call.SpentUnknown("a restore of the ledger has lost what the grant has spent in this period, so any limit counts as used up")
		}
		answer["spentDebitAmount"], answer["spentReceiveAmount"] = p.Grant.Paid(s.site.Now(), s.site.Asset())
		return nil
	})
}
