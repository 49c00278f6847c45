// Package quote prices orders, and checks their parties' names. It locks nothing and keeps nothing: a quote's ID has all that its order needs.
package quote

import (
	"cmp"
	"crypto/subtle"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/inquiry"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/orders"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A Desk has the quotes that are waiting for an answer.
type Desk struct {
	config    *config.Node
	out       *node.Outbox
	home      *customer.Home
	market    *market.Market
	orders    *orders.Desk
	scribe    *letters.Scribe
	inquiries *inquiry.Book
	automatic func(protocol.Address) bool // Reports whether a receiver is known to accept automatically.

	now     protocol.Instant
	wakings []waking
}

// NewDesk returns one that shares those parts with a sender.
func NewDesk(c *config.Node, out *node.Outbox, home *customer.Home, m *market.Market, o *orders.Desk, scribe *letters.Scribe, inquiries *inquiry.Book, automatic func(protocol.Address) bool) *Desk {
	return &Desk{config: c, out: out, home: home, market: m, orders: o, scribe: scribe, inquiries: inquiries, automatic: automatic}
}

// SetTime begins a step or a round.
func (d *Desk) SetTime(now protocol.Instant) { d.now = now }

// Reload adopts a new configuration.
func (d *Desk) Reload(c *config.Node) { d.config = c }

func limits(n *notes.Note) *market.Order { return new(orders.Limits(n)) }

const (
	// quoteLife is how long we hold our own fee. It outlasts a quote of Open Payments.
	quoteLife = 15 * time.Minute
	// firmMargin comes off the connectors' firm time. A new listing may be on its way to us, and the order has yet to reach them.
	firmMargin = 3 * time.Second
	sealSize   = 16
	// longestWait is how long a quote waits for connectors that are asleep.
	longestWait = 5 * time.Second
	// maxWakings is for how many routes in turn a quote waits. Each may turn out to be dearer than was said, or down.
	maxWakings = 4
	// verdictTime is the bound of docs/notary.md for seven notaries that are 150 ms apart, two of them faulty.
	verdictTime = 8 * time.Second
)

func (d *Desk) sealOf(q *notes.Quote, o notes.Order) []byte {
	returns := o.Options().Returns
	seal := d.config.Secret("seal of a quote", &o.Sender, &o.Receiver, &returns, &q.Mode, wire.List(&q.Hops), &q.Fee, &q.Expires, &q.FirmUntil)
	return seal[:sealSize]
}

// Honours says why an order's quote is no good, or is OK.
func (d *Desk) Honours(o *notes.Order) protocol.Refusal {
	switch q := orders.ReadQuote(o.Options().Quote); {
	case subtle.ConstantTimeCompare(q.Seal, d.sealOf(q, *o)) != 1:
		return customer.BadQuote
	case d.now > q.Expires:
		return customer.QuoteExpired
	}
	return protocol.OK
}

// CheckedQuote is Quote, but refuses one for an account that does not exist. Unless the order has a name to check, it does not need the receiver's wallet to answer, and says so if that has not.
func (d *Desk) CheckedQuote(in client.Order, done customer.Answer[client.Quote]) {
	if o := (notes.Order{Deadline: protocol.InstantOf(in.Deadline)}); !in.Deadline.IsZero() && d.orders.TooFar(&o) {
		d.orders.JudgeTooFar(o.Deadline, func(refusal *client.Error) { done(client.Quote{}, refusal) })
		return
	}
	d.checkQuote(in, done, maxWakings, nil)
}

// A waking is a quote that waits for connectors that were asleep, since their prices are only hearsay.
type waking struct {
	edges []*market.Edge // Nil if it waits for them all.
	due   protocol.Instant
	again func()
}

// drowsy reports whether an edge's connector is taken to be up, and has yet to say so.
func drowsy(e *market.Edge) bool { return e.Connector.Reachable() && !e.Connector.Linked() }

// Ready ends a round. It prices again the quotes whose connectors have answered, or have had the time to.
func (d *Desk) Ready() {
	all := d.wakings
	d.wakings = nil
	for _, w := range all {
		waits := slices.ContainsFunc(w.edges, drowsy) || w.edges == nil && d.market.Canvassing()
		if waits && d.now < w.due && w.due.Sub(d.now) <= longestWait {
			d.wakings = append(d.wakings, w)
			d.out.WakeAt(w.due)
			continue
		}
		for _, e := range w.edges {
			if drowsy(e) {
				d.market.TimedOut(e.Connector)
			}
		}
		w.again()
	}
}

func (d *Desk) checkQuote(in client.Order, done customer.Answer[client.Quote], wakings int, misfits []Misfit) {
	n, plan, refusal := d.price(in, misfits)
	w := waking{again: func() { d.checkQuote(in, done, wakings-1, misfits) }}
	switch {
	case wakings == 0:
	case refusal != nil && refusal.Code == string(protocol.Unavailable) && d.market.Canvassing():
		w.due = d.now.Add(longestWait)
	case refusal == nil && slices.ContainsFunc(plan.Edges, drowsy):
		w.edges = plan.Edges
		for _, e := range plan.Edges {
			w.due = max(w.due, d.now.Add(min(inquiry.AnswerTime+d.market.AnswerTime(e.Connector), longestWait)))
		}
	}
	if w.due != 0 {
		d.wakings = append(d.wakings, w)
		d.out.WakeAt(w.due)
		return
	}
	if refusal != nil {
		done(client.Quote{}, refusal)
		return
	}
	q := d.describe(n, plan, time.Duration(in.FirmMS)*time.Millisecond)
	if in.FirmMS > 0 && q.FirmUntil.IsZero() || slices.ContainsFunc(plan.Edges, market.Unknowable) {
		done(client.Quote{}, orders.Failure{Refusal: protocol.Unavailable, By: customer.Several(market.Unreachable(plan))}.Explain())
		return
	}
	d.size(n, plan, func(more []Misfit) {
		if more != nil {
			d.checkQuote(in, done, max(wakings, 1), append(misfits, more...))
		} else {
			d.checkParties(in, q, done)
		}
	})
}

// checkParties gives a quote unless one of its accounts does not exist, or has another name.
func (d *Desk) checkParties(in client.Order, q client.Quote, done customer.Answer[client.Quote]) {
	sender, _ := d.home.Account(in.Sender)
	receiver, _ := protocol.ParseAddress(in.Receiver)
	d.inquire(sender, receiver, in.ReceiverName, func(why orders.Failure) {
		switch {
		case why.Refusal == protocol.OK:
			done(q, nil)
		case in.ReceiverName == "" && !customer.AboutAccount(why.Refusal):
			if q.Unchecked = why.Explain(); why.Refusal == protocol.Busy {
				q.Unchecked.Message = why.By + " has been asked about too many wrong names or accounts: try again in 10 s"
			}
			done(q, nil)
		default:
			done(client.Quote{}, why.Explain())
		}
	})
}

// Quote prices an order by the listings at hand. It is not firm if any of them is hearsay.
func (d *Desk) Quote(in client.Order) (client.Quote, *client.Error) {
	n, plan, refusal := d.price(in, nil)
	if refusal != nil {
		return client.Quote{}, refusal
	}
	return d.describe(n, plan, time.Duration(in.FirmMS)*time.Millisecond), nil
}

// price returns the plan to quote, and the order's note with its hops.
func (d *Desk) price(in client.Order, misfits []Misfit) (*notes.Note, *market.Plan, *client.Error) {
	if in.Key, in.Quote = cmp.Or(in.Key, "quote"), ""; in.Send != 0 {
		in.MinAmount = cmp.Or(in.MinAmount, 1)
	} else {
		in.MaxCost = cmp.Or(in.MaxCost, int64(protocol.MaxAmount))
	}
	r := orders.Read(d.home.Ledger.ID, &in)
	if refusal := cmp.Or(r.Refusal, d.orders.ReadFees()); refusal != nil {
		return nil, nil, refusal
	}
	if d.orders.TooFar(&r.Order) {
		return nil, nil, orders.RefuseTooFar()
	}
	n, firm := new(d.orders.Note(&r)), time.Duration(in.FirmMS)*time.Millisecond
	mode, plan, why := d.market.Price(limits(n), n.Deadline)
	if plan == nil {
		return nil, nil, d.unquotable(n, why)
	}
	plan = d.market.Quotable(limits(n), mode, n.Deadline, plan)
	takes := func(e *market.Edge, out protocol.Amount) bool {
		return d.market.Offered(e, out) && market.WithinLimits(e, out)
	}
	fits := mayFit(misfits, mode)
	holds := func(e *market.Edge, out protocol.Amount) bool {
		return takes(e, out) && market.MayHold(d.now, e, out) && fits(e, out)
	}
	stands := func(e *market.Edge, out protocol.Amount) bool {
		return holds(e, out) && d.firmness(e, mode, out) >= firm
	}
	listed := plan
	if plan = d.market.Keeping(plan, limits(n), mode, n.Deadline, d.market.Offered); plan == nil {
		return nil, nil, d.unquotable(n, protocol.NoRoute)
	}
	if plan = d.market.Keeping(plan, limits(n), mode, n.Deadline, takes); plan == nil {
		return nil, nil, customer.Refuse(protocol.NoLiquidity, "no route's connectors take so large a payment: send less")
	}
	if plan = d.market.Keeping(plan, limits(n), mode, n.Deadline, holds); plan == nil {
		return nil, nil, customer.Refuse(protocol.NoLiquidity, "no route has that much money free: send less")
	}
	if plan = d.market.Keeping(plan, limits(n), mode, n.Deadline, stands); plan == nil {
		return nil, nil, customer.Refuse(customer.NotFirm, "no route's connectors hold their prices for %v: ask for a shorter time, or for none", firm)
	}
	if plan = d.market.Holding(plan, limits(n), mode, n.Deadline, stands); plan == nil {
		return nil, nil, customer.Refuse(protocol.TooMuchTime, "no route's connectors lock their money for so long: give an earlier deadline")
	}
	if plan != listed || slices.ContainsFunc(plan.Edges, market.Unknowable) {
		plan = d.soundest(plan, n, mode, stands)
	}
	d.market.Use(plan) // An order is likely to follow.
	n.Mode, n.Hops = mode, d.market.Hops(plan, limits(n), mode, n.Deadline)
	return n, plan, nil
}

// soundest returns the best plan that a filter allows among those with only dependable connectors, or else among those whose limits we know, or else the one given.
func (d *Desk) soundest(plan *market.Plan, n *notes.Note, mode protocol.Mode, usable market.Filter) *market.Plan {
	undependable := func(e *market.Edge) bool { return !d.market.Dependable(e, n.Order.Sender, mode) }
	for _, unsound := range []func(*market.Edge) bool{undependable, market.Unknowable} {
		if !slices.ContainsFunc(plan.Edges, unsound) {
			break
		}
		sound := func(e *market.Edge, out protocol.Amount) bool { return !unsound(e) && usable(e, out) }
		if other := d.market.Search(limits(n), mode, n.Deadline, sound); other != nil {
			if other = d.market.Holding(other, limits(n), mode, n.Deadline, sound); other != nil {
				return other
			}
		}
	}
	return plan
}

// unquotable explains why an order has no route. If it sends too little, that says how much would do.
func (d *Desk) unquotable(n *notes.Note, why protocol.Refusal) *client.Error {
	refusal := d.orders.Attribute(n, orders.Failure{Refusal: why}).Explain()
	if refusal.Code == string(customer.TooLittle) {
		o := limits(n)
		o.Exact, o.MaxCost, o.Urgency = false, protocol.MaxAmount, 0
		if _, plan, _ := d.market.Price(o, n.Deadline); plan != nil {
			least := plan.Cost() + n.Deal.Tariff.On(plan.Cost())
			refusal.Message += ": the least that would do is " + client.Decimal(int64(least), d.home.Ledger.Scale) + " " + d.home.Ledger.Asset
		}
	}
	return refusal
}

// firmness is how long we can count on a price, if it is the latest that its connector has listed. It is zero unless that surely has room for the payment.
func (d *Desk) firmness(e *market.Edge, mode protocol.Mode, out protocol.Amount) time.Duration {
	if !e.Connector.Reachable() || !market.HasRoom(e, out) || !market.WithinCap(e, mode, out) {
		return 0
	}
	firm := e.Pair.Firm
	if price, ok := market.Pledged(e); ok { // A connector that has hung has promised no more than that.
		firm = min(firm, price.Until.Sub(d.now))
	}
	return min(max(firm, firmMargin)-firmMargin, orders.LongestFirm)
}

// describe writes the quote for a note that has its hops.
func (d *Desk) describe(n *notes.Note, plan *market.Plan, asked time.Duration) client.Quote {
	cost, tariff := n.Cost(plan.Cost()), n.Dealt().Tariff
	least, _ := plan.PriceOf(1)
	sealed := &notes.Quote{Mode: n.Mode, Fee: cost - plan.Cost(), Expires: d.now.Add(quoteLife)}
	q := client.Quote{
		Mode: client.Mode(n.Mode.String()), Cost: int64(cost), Amount: int64(plan.Delivers()), Hops: customer.HopViews(n.Hops), Fees: []client.Fee{},
		MinSend: int64(least + tariff.On(least)), DelayMS: plan.Delay.Total(plan.Delay.Quickest(market.AtOnce)).Milliseconds(),
	}
	lock := verdictTime
	if n.Mode == protocol.Universal {
		q.LockMS = (n.Hops[0].Expiry.Sub(n.Deadline) + time.Millisecond - 1).Milliseconds()
		q.MaxLockMS, lock = n.MaxLock.Milliseconds(), n.MaxLock
	}
	q.LockedUntil = n.Deadline.Add(lock + d.home.Ledger.Bounds().Worst()).Time()
	charge := func(by, ledger string, fee protocol.Amount) {
		if fee > 0 {
			q.Fees = append(q.Fees, client.Fee{By: by, Ledger: ledger, Amount: int64(fee)})
		}
	}
	charge(d.config.Name, d.home.Ledger.ID, sealed.Fee)
	firm, rate := orders.LongestFirm, math.Pow10(d.home.Ledger.Scale-d.config.Network.Ledger(n.Order.Receiver.Ledger).Scale)
	if len(plan.Edges) == 0 {
		firm = max(asked, quoteLife)
	}
	for i, e := range plan.Edges {
		charge(e.Connector.Name, e.Pair.From, e.Pair.Fee)
		firm, rate = min(firm, d.firmness(e, n.Mode, plan.Amounts[i+1])), rate*float64(e.Pair.Den)/float64(e.Pair.Num)
	}
	rate, _ = strconv.ParseFloat(strconv.FormatFloat(rate, 'g', 6, 64), 64)
	if q.Rate = strconv.FormatFloat(rate, 'f', -1, 64); firm > 0 && !slices.ContainsFunc(plan.Edges, drowsy) {
		q.FirmUntil, sealed.FirmUntil, sealed.Expires = d.now.Add(firm).Time(), d.now.Add(firm+firmMargin), d.now.Add(max(firm, quoteLife))
	}
	for _, hop := range n.Hops {
		hop.Expiry = 0
		sealed.Hops = append(sealed.Hops, hop)
	}
	sealed.Seal = d.sealOf(sealed, n.Order)
	q.ID, q.Expires = d.withPledges(sealed, plan, n.Order).ID(), sealed.Expires.Time()
	return q
}

// withPledges gives a firm quote one for each connector, without its ledgers' names. That is empty if the connector gave none.
func (d *Desk) withPledges(q *notes.Quote, plan *market.Plan, o notes.Order) *notes.Quote {
	var prices []protocol.SealedPrice
	some := false
	for _, e := range plan.Edges {
		price, ok := market.Pledged(e)
		price.Pair.From, price.Pair.To = "", ""
		prices, some = append(prices, price), some || ok
	}
	if some && q.FirmUntil != 0 {
		q = q.Pledged(prices)
		q.Seal = d.sealOf(q, o)
	}
	return q
}
