package send

import (
	"cmp"
	"slices"

	"example.com/relay/client/banking"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/protocol"
)

// This file is what a provider's policy adds to an order: its own word on who the sender is, and its screening of the route.

// identifies reports whether any order may need the provider's data about its sender.
func (s *Sender) identifies() bool {
	p := s.policy.Policy()
	return p != nil && (p.Identifies || p.Requires)
}

// identify attaches what the rows have. The data is then in the order's note, so every attempt has the same, whichever process makes it.
func (s *Sender) identify(p *payment) failure {
	originator, withheld := policy.Originator(s.rows.Peek(), p.Order.Sender)
	private, _ := s.scribe.Private(&p.note)
	switch p.originator = originator; {
	case withheld:
		return failure{customer.NoOriginator, s.config.Name}
	case private.Members == nil && originator == "":
		return failure{}
	case private.Members != nil && private.Parties.Salt == s.saltOf(p, private.Parties.Data): // It is up to date, and may have the core's data too.
		return failure{}
	}
	return s.attach(p, originator)
}

// saltOf depends on what the rows had, so that a later process can tell whether a note's data is out of date.
func (s *Sender) saltOf(p *payment, data string) protocol.Hash {
	salt := s.config.Key.Secret("salt of attached party data", &p.Order.Sender, &p.Order.Key, &data)
	return protocol.Digest("salt with its data's source", &salt, &p.originator)
}

// misidentified reports whether the provider's data about a sender, or its need for some, has changed since the order passed its checks.
// An order that has made an attempt with such data keeps that.
func (s *Sender) misidentified(p *payment) bool {
	if !s.identifies() {
		return false
	}
	if private, _ := s.scribe.Private(&p.note); p.saved != nil && private.Members != nil {
		return false
	}
	originator, withheld := policy.Originator(s.rows.Peek(), p.Order.Sender)
	return withheld || originator != p.originator || s.identified(p) != failure{}
}

// identifyLate sends such an order back to be identified, and reports whether it has. Whoever screened its old data sees the new.
func (s *Sender) identifyLate(p *payment) bool {
	if !s.misidentified(p) {
		return false
	}
	s.standDown(p)
	s.park(p)
	p.check, p.screened, p.screenedRoutes, p.reserved = checkSender, false, nil, s.home.InPool(p.Order.Sender)
	s.runCheck(p)
	return true
}

// identified follows the core's turn to give such data.
func (s *Sender) identified(p *payment) failure {
	if rules := s.policy.Policy(); rules == nil || !rules.Requires {
		return failure{}
	}
	if private, _ := s.scribe.Private(&p.note); private.Members == nil {
		return failure{customer.NoOriginator, s.config.Name}
	}
	return failure{}
}

// attach replaces all that the provider had attached. With no originator, the order has just what its customer gave.
func (s *Sender) attach(p *payment, originator string) failure {
	private, whole := s.scribe.Private(&p.note)
	if !whole {
		return failure{} // It can make no attempt.
	}
	data, fits := policy.Ordered(&private), true
	if private = (notes.Private{Name: private.Name}); originator != "" {
		data, private.Attachment, fits = policy.Attach(data, originator)
	}
	if !fits {
		return failure{customer.PartiesTooLong, s.config.Name}
	}
	if data != "" {
		private.Parties = &protocol.Parties{Salt: s.saltOf(p, data), Data: data}
	}
	deal := p.Dealt()
	if deal.Clear, deal.Sealed = nil, nil; data != "" || private.Name != "" {
		deal.Clear, deal.Sealed = &private, s.scribe.SealPrivate(s.now, &p.Order, &private)
	}
	p.Deal = &deal
	return failure{}
}

// attachMore puts the core's data over what is attached already. The rest of that stays, or the customer's members
// that it has displaced would come back, and the core has never seen those.
func (s *Sender) attachMore(p *payment, originator string) failure {
	private, _ := s.scribe.Private(&p.note)
	both, _, fits := policy.Attach(policy.Attached(&private), originator)
	if !fits {
		return failure{customer.PartiesTooLong, s.config.Name}
	}
	return s.attach(p, both)
}

// askCore puts an order to its provider's core, with a route if that screens. done is not called if the payment has moved on.
func (s *Sender) askCore(p *payment, route *banking.Route, onlyScreen bool, done func(failure)) {
	t, asked := p.ticket(), customer.Approval{Order: s.orders.AsOrdered(&p.note), Originator: p.originator, Route: route, OnlyScreen: onlyScreen}
	if private, _ := s.scribe.Private(&p.note); private.Parties != nil {
		asked.Parties = private.Parties.Data
	}
	var reason, originator string
	asked.Explain = func(why, sender string) { reason, originator = why, sender }
	asked.Decide = func(refusal protocol.Refusal) {
		why := failure{refusal, customer.WithReason(customer.CoreOf(s.home.Ledger.ID), reason)}
		if t.stale() {
			return
		}
		if refusal == protocol.OK && route != nil {
			p.screenedRoutes = append(p.screenedRoutes, route)
		}
		if refusal == protocol.OK && p.check == checkCore {
			if p.vouched = cmp.Or(originator, p.vouched); p.vouched != "" {
				why = s.attachMore(p, p.vouched)
			}
		}
		done(why)
	}
	s.out.Notify(asked)
}

// likelyRoute is nil unless the core screens, and the order has a route at today's prices.
func (s *Sender) likelyRoute(p *payment) *banking.Route {
	if !s.home.Screens {
		return nil
	}
	_, plan, _ := s.market.Price(limits(&p.note), p.Deadline)
	if plan == nil {
		return nil
	}
	return s.routeFor(plan)
}

func (s *Sender) routeFor(plan *market.Plan) *banking.Route {
	route := &banking.Route{Ledgers: []string{s.home.Ledger.ID}, Connectors: []string{}}
	for _, e := range plan.Edges {
		route.Ledgers, route.Connectors = append(route.Ledgers, e.Pair.To), append(route.Connectors, e.Connector.Name)
	}
	return route
}

// screenRoute reports whether a payment must wait before it takes a route that the core has not seen. A no ends the payment.
func (s *Sender) screenRoute(p *payment, plan *market.Plan) bool {
	if !s.home.Screens || len(plan.Edges) == 0 {
		return false
	}
	route := s.routeFor(plan)
	if slices.ContainsFunc(p.screenedRoutes, route.Equal) {
		return false
	}
	s.standDown(p)
	s.park(p)
	s.beginWait(p, wait{what: "the screening of another route", why: failure{By: customer.CoreOf(s.home.Ledger.ID)}})
	s.askCore(p, route, true, func(why failure) {
		if why.Refusal == protocol.OK {
			s.rejoin(p)
		} else {
			s.close(p, why)
		}
	})
	return true
}
