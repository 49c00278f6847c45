package openpayments

import (
	"strings"
	"time"

	"example.com/relay/protocol"
)

// limits bound the sum of a grant's payments, in each period if there is an interval.
type limits struct {
	Receiver string  `json:"receiver,omitempty"`
	Interval string  `json:"interval,omitempty"`
	Debit    *amount `json:"debitAmount,omitempty"`
	Receive  *amount `json:"receiveAmount,omitempty"`
}

func (l *limits) check(k kind, home asset) error {
	if l == nil {
		return nil
	}
	_, readable := parseInterval(l.Interval)
	switch {
	case k != outgoingPayments:
		return invalid("only outgoing-payment access has limits")
	case l.Interval != "" && !readable:
		return invalid("interval must be an ISO 8601 repeating interval, such as R12/2027-01-01T00:00:00Z/P1M")
	case l.Receiver != "" && !(webURL(l.Receiver) && strings.Contains(l.Receiver, "/incoming-payments/")):
		return invalid("receiver must be the URL of an incoming payment")
	case l.Receive != nil && (l.Receive.Value <= 0 || !protocol.ValidName(l.Receive.Code) || l.Receive.Scale < 0 || l.Receive.Scale > 255):
		return invalid("receiveAmount must be a positive amount of some asset")
	}
	return l.Debit.check("debitAmount", home)
}

// spending is what counts against a grant in its latest period: a payment under
// way at the most that it can cost, and one that has ended at what it did.
type spending struct {
	Period  int64
	Used    bool
	Debit   int64
	Receive amount
	Mixed   bool // Receivers got more than one asset, so their sum means nothing.
}

// in never goes back to an earlier period, whatever the clock does.
func (s spending) in(period int64) spending {
	if !s.Used || period > s.Period {
		return spending{Period: period}
	}
	return s
}

func (s spending) plus(p *outgoing) spending {
	s.Mixed = s.Mixed || s.Used && s.Receive.asset != p.Receive.asset
	s.Used, s.Receive.asset = true, p.Receive.asset
	s.Debit += p.Debit.Value
	s.Receive.Value += p.Receive.Value
	return s
}

// settle gives back what a payment that has ended did not use.
func (s *spending) settle(p *outgoing) {
	if p.Period != s.Period {
		return
	}
	s.Debit -= p.Debit.Value - p.Sent
	if p.Failure != nil {
		s.Receive.Value -= p.Receive.Value
	}
}

func (g *grant) limits() limits {
	if l := g.access(outgoingPayments).Limits; l != nil {
		return *l
	}
	return limits{}
}

// spentAt also reports whether the grant's interval covers the time.
func (g *grant) spentAt(now time.Time) (spending, bool) {
	v, repeats := parseInterval(g.limits().Interval)
	if !repeats {
		return g.Spent, true
	}
	period, covered := v.periodAt(now)
	return g.Spent.in(period), covered
}

// admit checks a payment against the grant's limits, and notes the period that it counts in.
func (g *grant) admit(p *outgoing) error {
	l := g.limits()
	spent, covered := g.spentAt(p.Created)
	switch after := spent.plus(p); {
	case !covered:
		return forbidden("the grant's interval has not begun, or is over")
	case l.Receiver != "" && l.Receiver != p.Receiver:
		return forbidden("the grant allows payments only to %s", l.Receiver)
	case after.Debit < 0 || after.Receive.Value < 0:
		return forbidden("the grant's totals would overflow")
	case l.Debit != nil && after.Debit > l.Debit.Value:
		return forbidden("the payment costs %v, and the grant has %v left", p.Debit, amount{l.Debit.Value - spent.Debit, l.Debit.asset})
	case l.Receive != nil && (p.Receive.asset != l.Receive.asset || after.Receive.Value > l.Receive.Value):
		return forbidden("the payment delivers %v, and the grant has %v left",
			p.Receive, amount{l.Receive.Value - spent.Receive.Value, l.Receive.asset})
	}
	p.Period = spent.Period
	return nil
}

func (s *Server) spentAmounts(g *grant) (debit, receive *amount) {
	spent, _ := g.spentAt(s.now())
	if spent.Used {
		debit = &amount{spent.Debit, assetOf(s.ledger)}
	}
	if spent.Used && !spent.Mixed {
		receive = &spent.Receive
	}
	return debit, receive
}

func (s *Server) getSpent(r *request) (any, error) {
	g, err := s.authorize(r)
	if err != nil {
		return nil, err
	}
	debit, receive := s.spentAmounts(g)
	return object{"spentDebitAmount": debit, "spentReceiveAmount": receive}, s.permit(g, outgoingPayments, "create", g.account(), g.Client)
}
