package send

import (
	"cmp"
	"crypto/subtle"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// quoteLife is how long we hold our own fee. It outlasts a quote of Open Payments.
	quoteLife   = 15 * time.Minute
	longestFirm = time.Hour
	// firmMargin comes off the connectors' firm time. A new listing may be on its way to us, and the order has yet to reach them.
	firmMargin = 3 * time.Second
	sealSize   = 16
	// maxWakings is for how many routes in turn a quote waits. Each may turn out to be dearer than was said, or down.
	maxWakings = 4
	// verdictTime is the bound of docs/notary.md for seven notaries that are 150 ms apart, two of them faulty.
	verdictTime = 8 * time.Second
)

type quote struct{ notes.Quote }

func (q *quote) amount() protocol.Amount { return q.Hops[len(q.Hops)-1].Amount }
func (q *quote) cost() protocol.Amount   { return q.Hops[0].Amount + q.Fee }

// readQuote returns nil unless an ID is well formed. Its seal and its time are checked only if the order turns out to be no repeat.
func readQuote(id string) *quote {
	q, _ := notes.ReadQuote(id)
	if q == nil || len(q.Hops) > config.MaxRoute || q.Mode == protocol.Plain {
		return nil
	}
	return &quote{*q}
}

// agrees reports whether an order that names the quote asks for nothing else.
func (q *quote) agrees(in *client.Order) bool {
	amount, cost := int64(q.amount()), int64(q.cost())
	return cmp.Or(in.Amount, amount) == amount && cmp.Or(in.Send, cost) == cost && in.MinAmount <= amount && cmp.Or(in.MaxCost, cost) >= cost &&
		(in.Mode == "" || in.Mode == client.Auto || string(in.Mode) == q.Mode.String())
}

func (s *Sender) sealOf(q *quote, o order) []byte {
	returns := o.Options().Returns
	seal := s.config.Secret("seal of a quote", &o.Sender, &o.Receiver, &returns, &q.Mode, wire.List(&q.Hops), &q.Fee, &q.Expires, &q.FirmUntil)
	return seal[:sealSize]
}

// honours says why an order's quote is no good, or is OK.
func (s *Sender) honours(o *order) protocol.Refusal {
	switch q := readQuote(o.Options().Quote); {
	case subtle.ConstantTimeCompare(q.Seal, s.sealOf(q, *o)) != 1:
		return customer.BadQuote
	case s.now > q.Expires:
		return customer.QuoteExpired
	}
	return protocol.OK
}

// CheckedQuote is Quote, but refuses one for an account that does not exist. Unless the order has a name to check, it does not need the receiver's wallet to answer, and says so if that has not.
func (s *Sender) CheckedQuote(in client.Order, done customer.Answer[client.Quote]) {
	if o := (order{Deadline: protocol.InstantOf(in.Deadline)}); !in.Deadline.IsZero() && s.tooFar(&o) {
		s.judgeTooFar(o.Deadline, func(refusal *client.Error) { done(client.Quote{}, refusal) })
		return
	}
	s.checkQuote(in, done, maxWakings, nil)
}

// A waking is a quote that waits for connectors that were asleep, since their prices are only hearsay.
type waking struct {
	edges []*market.Edge // Nil if it waits for them all.
	due   protocol.Instant
	again func()
}

// drowsy reports whether an edge's connector is taken to be up, and has yet to say so.
func drowsy(e *market.Edge) bool { return e.Connector.Reachable() && !e.Connector.Linked() }

// requote prices again the quotes whose connectors have answered, or have had the time to.
func (s *Sender) requote() {
	all := s.wakings
	s.wakings = nil
	for _, w := range all {
		waits := slices.ContainsFunc(w.edges, drowsy) || w.edges == nil && s.market.Canvassing()
		if waits && s.now < w.due && w.due.Sub(s.now) <= waitTime {
			s.wakings = append(s.wakings, w)
			s.out.WakeAt(w.due)
			continue
		}
		for _, e := range w.edges {
			if drowsy(e) {
				s.market.TimedOut(e.Connector)
			}
		}
		w.again()
	}
}

func (s *Sender) checkQuote(in client.Order, done customer.Answer[client.Quote], wakings int, misfits []misfit) {
	n, plan, refusal := s.price(in, misfits)
	w := waking{again: func() { s.checkQuote(in, done, wakings-1, misfits) }}
	switch {
	case wakings == 0:
	case refusal != nil && refusal.Code == string(protocol.Unavailable) && s.market.Canvassing():
		w.due = s.now.Add(waitTime)
	case refusal == nil && slices.ContainsFunc(plan.Edges, drowsy):
		w.edges = plan.Edges
		for _, e := range plan.Edges {
			w.due = max(w.due, s.now.Add(min(answerTime+s.market.AnswerTime(e.Connector), waitTime)))
		}
	}
	if w.due != 0 {
		s.wakings = append(s.wakings, w)
		s.out.WakeAt(w.due)
		return
	}
	if refusal != nil {
		done(client.Quote{}, refusal)
		return
	}
	q := s.describe(n, plan, time.Duration(in.FirmMS)*time.Millisecond)
	if in.FirmMS > 0 && q.FirmUntil.IsZero() || slices.ContainsFunc(plan.Edges, market.Unknowable) {
		done(client.Quote{}, failure{protocol.Unavailable, customer.Several(market.Unreachable(plan))}.explain())
		return
	}
	s.size(n, plan, func(more []misfit) {
		if more != nil {
			s.checkQuote(in, done, max(wakings, 1), append(misfits, more...))
		} else {
			s.checkParties(in, q, done)
		}
	})
}

// checkParties gives a quote unless one of its accounts does not exist, or has another name.
func (s *Sender) checkParties(in client.Order, q client.Quote, done customer.Answer[client.Quote]) {
	sender, _ := s.home.Account(in.Sender)
	receiver, _ := protocol.ParseAddress(in.Receiver)
	s.inquire(sender, receiver, in.ReceiverName, func(why failure) {
		switch {
		case why.Refusal == protocol.OK:
			done(q, nil)
		case in.ReceiverName == "" && !aboutAccount(why.Refusal):
			if q.Unchecked = why.explain(); why.Refusal == protocol.Busy {
				q.Unchecked.Message = why.By + " has been asked about too many wrong names or accounts: try again in 10 s"
			}
			done(q, nil)
		default:
			done(client.Quote{}, why.explain())
		}
	})
}

// Quote prices an order by the listings at hand. It is not firm if any of them is hearsay.
func (s *Sender) Quote(in client.Order) (client.Quote, *client.Error) {
	n, plan, refusal := s.price(in, nil)
	if refusal != nil {
		return client.Quote{}, refusal
	}
	return s.describe(n, plan, time.Duration(in.FirmMS)*time.Millisecond), nil
}

// price returns the plan to quote, and the order's note with its hops.
func (s *Sender) price(in client.Order, misfits []misfit) (*note, *market.Plan, *client.Error) {
	if in.Key, in.Quote = cmp.Or(in.Key, "quote"), ""; in.Send != 0 {
		in.MinAmount = cmp.Or(in.MinAmount, 1)
	} else {
		in.MaxCost = cmp.Or(in.MaxCost, int64(protocol.MaxAmount))
	}
	o, refusal := s.parse(&in)
	if refusal = cmp.Or(refusal, s.readFees()); refusal != nil {
		return nil, nil, refusal
	}
	if s.tooFar(&o) {
		return nil, nil, refuseTooFar()
	}
	n, firm := s.newNote(&in, o), time.Duration(in.FirmMS)*time.Millisecond
	mode, plan, why := s.market.Price(limits(&n), n.Deadline)
	if plan == nil {
		return nil, nil, s.unquotable(&n, why)
	}
	plan = s.market.Quotable(limits(&n), mode, n.Deadline, plan)
	takes := func(e *market.Edge, out protocol.Amount) bool {
		return s.market.Offered(e, out) && market.WithinLimits(e, out)
	}
	fits := mayFit(misfits, mode)
	holds := func(e *market.Edge, out protocol.Amount) bool {
		return takes(e, out) && market.MayHold(s.now, e, out) && fits(e, out)
	}
	stands := func(e *market.Edge, out protocol.Amount) bool {
		return holds(e, out) && s.firmness(e, mode, out) >= firm
	}
	listed := plan
	if plan = s.market.Keeping(plan, limits(&n), mode, n.Deadline, s.market.Offered); plan == nil {
		return nil, nil, s.unquotable(&n, protocol.NoRoute)
	}
	if plan = s.market.Keeping(plan, limits(&n), mode, n.Deadline, takes); plan == nil {
		return nil, nil, customer.Refuse(protocol.NoLiquidity, "no route's connectors take so large a payment: send less")
	}
	if plan = s.market.Keeping(plan, limits(&n), mode, n.Deadline, holds); plan == nil {
		return nil, nil, customer.Refuse(protocol.NoLiquidity, "no route has that much money free: send less")
	}
	if plan = s.market.Keeping(plan, limits(&n), mode, n.Deadline, stands); plan == nil {
		return nil, nil, customer.Refuse(customer.NotFirm, "no route's connectors hold their prices for %v: ask for a shorter time, or for none", firm)
	}
	if plan = s.market.Holding(plan, limits(&n), mode, n.Deadline, stands); plan == nil {
		return nil, nil, customer.Refuse(protocol.TooMuchTime, "no route's connectors lock their money for so long: give an earlier deadline")
	}
	if plan != listed || slices.ContainsFunc(plan.Edges, market.Unknowable) {
		plan = s.soundest(plan, &n, mode, stands)
	}
	s.market.Use(plan) // An order is likely to follow.
	n.Mode, n.Hops = mode, s.market.Hops(plan, limits(&n), mode, n.Deadline)
	return &n, plan, nil
}

// soundest returns the best plan that a filter allows among those with only dependable connectors, or else among those whose limits we know, or else the one given.
func (s *Sender) soundest(plan *market.Plan, n *note, mode protocol.Mode, usable market.Filter) *market.Plan {
	undependable := func(e *market.Edge) bool { return !s.market.Dependable(e, n.Order.Sender) }
	for _, unsound := range []func(*market.Edge) bool{undependable, market.Unknowable} {
		if !slices.ContainsFunc(plan.Edges, unsound) {
			break
		}
		sound := func(e *market.Edge, out protocol.Amount) bool { return !unsound(e) && usable(e, out) }
		if other := s.market.Search(limits(n), mode, n.Deadline, sound); other != nil {
			if other = s.market.Holding(other, limits(n), mode, n.Deadline, sound); other != nil {
				return other
			}
		}
	}
	return plan
}

// unquotable explains why an order has no route. If it sends too little, that says how much would do.
func (s *Sender) unquotable(n *note, why protocol.Refusal) *client.Error {
	refusal := s.attribute(n, failure{Refusal: why}).explain()
	if refusal.Code == string(customer.TooLittle) {
		o := limits(n)
		o.Exact, o.MaxCost, o.Urgency = false, protocol.MaxAmount, 0
		if _, plan, _ := s.market.Price(o, n.Deadline); plan != nil {
			least := plan.Cost() + n.Deal.Tariff.On(plan.Cost())
			refusal.Message += ": the least that would do is " + client.Decimal(int64(least), s.home.Ledger.Scale) + " " + s.home.Ledger.Asset
		}
	}
	return refusal
}

// firmness is how long we can count on a price, if it is the latest that its connector has listed. It is zero unless that surely has room for the payment.
func (s *Sender) firmness(e *market.Edge, mode protocol.Mode, out protocol.Amount) time.Duration {
	if !e.Connector.Reachable() || !market.HasRoom(e, out) || !market.WithinCap(e, mode, out) {
		return 0
	}
	firm := e.Pair.Firm
	if price, ok := market.Pledged(e); ok { // A connector that has hung has promised no more than that.
		firm = min(firm, price.Until.Sub(s.now))
	}
	return min(max(firm, firmMargin)-firmMargin, longestFirm)
}

// describe writes the quote for a note that has its hops.
func (s *Sender) describe(n *note, plan *market.Plan, asked time.Duration) client.Quote {
	cost, tariff := n.Cost(plan.Cost()), n.Dealt().Tariff
	least, _ := plan.PriceOf(1)
	sealed := &quote{notes.Quote{Mode: n.Mode, Fee: cost - plan.Cost(), Expires: s.now.Add(quoteLife)}}
	q := client.Quote{
		Mode: client.Mode(n.Mode.String()), Cost: int64(cost), Amount: int64(plan.Delivers()), Hops: hopViews(n.Hops), Fees: []client.Fee{},
		MinSend: int64(least + tariff.On(least)), DelayMS: plan.Delay.Total(plan.Delay.Quickest(market.AtOnce)).Milliseconds(),
	}
	lock := verdictTime
	if n.Mode == protocol.Universal {
		q.LockMS = (n.Hops[0].Expiry.Sub(n.Deadline) + time.Millisecond - 1).Milliseconds()
		q.MaxLockMS, lock = n.MaxLock.Milliseconds(), n.MaxLock
	}
	q.LockedUntil = n.Deadline.Add(lock + s.home.Ledger.Bounds().Worst()).Time()
	charge := func(by, ledger string, fee protocol.Amount) {
		if fee > 0 {
			q.Fees = append(q.Fees, client.Fee{By: by, Ledger: ledger, Amount: int64(fee)})
		}
	}
	charge(s.config.Name, s.home.Ledger.ID, sealed.Fee)
	firm, rate := longestFirm, math.Pow10(s.home.Ledger.Scale-s.config.Network.Ledger(n.Order.Receiver.Ledger).Scale)
	if len(plan.Edges) == 0 {
		firm = max(asked, quoteLife)
	}
	for i, e := range plan.Edges {
		charge(e.Connector.Name, e.Pair.From, e.Pair.Fee)
		firm, rate = min(firm, s.firmness(e, n.Mode, plan.Amounts[i+1])), rate*float64(e.Pair.Den)/float64(e.Pair.Num)
	}
	rate, _ = strconv.ParseFloat(strconv.FormatFloat(rate, 'g', 6, 64), 64)
	if q.Rate = strconv.FormatFloat(rate, 'f', -1, 64); firm > 0 && !slices.ContainsFunc(plan.Edges, drowsy) {
		q.FirmUntil, sealed.FirmUntil, sealed.Expires = s.now.Add(firm).Time(), s.now.Add(firm+firmMargin), s.now.Add(max(firm, quoteLife))
	}
	for _, hop := range n.Hops {
		hop.Expiry = 0
		sealed.Hops = append(sealed.Hops, hop)
	}
	sealed.Seal = s.sealOf(sealed, n.Order)
	q.ID, q.Expires = s.withPledges(sealed, plan, n.Order).ID(), sealed.Expires.Time()
	return q
}
