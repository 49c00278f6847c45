package life

import (
	"fmt"
	"slices"
	"time"

	"example.com/relay/client"
)

// This file draws the acts of a chapter. One that finds nobody fit for it is left out.

var modes = []client.Mode{client.Atomic, client.Universal}

// margin is more than any payment's fees.
const margin = 20

// mistakable reports whether a restore is going to lose the change of holder that gave a holder its account. Such a holder does nothing during the restore.
func (h *holder) mistakable() bool { return h.successor && h.at.inWindow(h.came) }

// mayDeal keeps payments from being put back on such an account, unless a core keeps its balance. The provider would have to apportion them in cash: bug 2597.
func mayDeal(a, b *holder) bool {
	return a != b && (a.at == b.at || (a.pooled || !a.mistakable()) && (b.pooled || !b.mistakable()))
}

func (c *plan) somebody(fit func(*holder) bool) *holder { return pick(c.Rand, only(c.present, fit)) }

// stays reports whether a holder has its account throughout the chapter. A payment to a name that changes hands may rightly go to either holder.
func (c *plan) stays(h *holder) bool { return slices.Contains(c.present, h) && !c.leaving[h] }

func (c *plan) receiverFor(from *holder) *holder {
	return c.somebody(func(h *holder) bool { return c.stays(h) && mayDeal(from, h) })
}

func (c *plan) move(k kind, from, to *holder, amount int64) *move {
	m := c.newMove(k, from, to, amount)
	c.allow(m)
	return m
}

func (w *world) newMove(k kind, from, to *holder, amount int64) *move {
	memo := fmt.Sprintf("%s-%d", k, len(w.moves))
	m := &move{kind: k, memo: memo, from: from, to: to, order: client.Order{Key: memo, Amount: amount}, chapter: w.chapter, fees: []int64{0}}
	w.moves = append(w.moves, m)
	return m
}

// allow sets the terms on which a move may be paid in this chapter.
func (c *plan) allow(m *move) {
	if m.chapter = c.chapter; m.from == nil {
		return
	}
	c.spare[m.from] -= m.order.Amount + m.order.Send + margin
	if m.kind == payment || m.kind == wage {
		m.fees = c.fees[m.from.at]
	}
	if m.from.frozen && !c.engaged[m.from] {
		m.forbidden = "its account is frozen"
	}
}

func (c *plan) order(k kind, from, to *holder, amount int64) *move {
	m := c.move(k, from, to, amount)
	o := &m.order
	o.Sender, o.Receiver, o.Memo, o.Mode, o.MaxCost = from.address(), to.address(), m.memo, pick(c.Rand, modes), amount+margin
	if c.oneIn(2) {
		o.Key = client.NewKey()
	}
	return m
}

func (c *plan) newHolder(p *provider, account string, pooled bool) (*holder, func()) {
	h := &holder{at: p, account: account, name: fmt.Sprintf("Holder %d of day %d", len(c.holders), c.chapter), pooled: pooled, asks: c.oneIn(3)}
	if len(c.holders)%2 == 0 {
		h.closingKey = "left: " + h.name
	}
	c.holders = append(c.holders, h)
	first := c.move(cash, nil, h, 5000+c.Int64N(5000))
	return h, func() {
		h.came = c.chapter
		h.arrive()
		c.moveCash(first)
	}
}

func (c *plan) opening(p *provider, pooled bool) *holder {
	account := fmt.Sprint("acct-", len(c.holders), "-", c.chapter)
	if pooled {
		account = fmt.Sprintf("%s%03d%03d", pooledPrefix, len(c.holders), c.chapter)
	}
	h, arrive := c.newHolder(p, account, pooled)
	c.sometime(arrive)
	return h
}

func (c *plan) handovers() {
	for range c.turnover {
		if h := c.somebody(func(h *holder) bool { return !c.engaged[h] && !h.frozen }); h != nil {
			c.engaged[h], c.leaving[h] = true, true
		}
	}
	for _, h := range only(c.present, func(h *holder) bool { return c.leaving[h] }) {
		c.handover(h)
	}
}

// handover gives an account to a new holder. The last may have just sent an order.
func (c *plan) handover(h *holder) {
	delay := c.within(span)
	if to := c.somebody(func(to *holder) bool { return c.stays(to) && mayDeal(h, to) && to.at != h.at }); to != nil && c.oneIn(2) {
		delay = span/2 + span/8 // The mishap may keep it waiting.
		m := c.order(payment, h, to, 1+c.Int64N(500))
		c.after(delay, func() { c.pay(m) })
	}
	last := c.move(cash, h, nil, 0)
	next, arrive := c.newHolder(h.at, h.account, h.pooled)
	next.successor = true
	c.after(delay+c.within(span/10), func() {
		if h.leave(last) {
			h.left = c.chapter
			h.gone.Store(true)
			arrive()
		}
	})
}

// freezing freezes an account, whose holder tries to pay as soon as that is answered, or unfreezes one.
func (c *plan) freezing() {
	on := len(only(c.present, func(h *holder) bool { return h.frozen })) <= c.IntN(5)
	h := c.somebody(func(h *holder) bool { return !c.engaged[h] && h.frozen != on })
	if h == nil {
		return
	}
	c.engaged[h] = true
	m := c.order(payment, h, c.receiverFor(h), 1+c.Int64N(100))
	if on {
		m.forbidden = "its account had just been frozen"
	}
	c.sometime(func() {
		h.freeze(on)
		h.frozen, h.froze = on, c.chapter
		c.pay(m)
	})
}

func (c *plan) newFee() {
	p, fee := pick(c.Rand, c.providers), 1+c.Int64N(9)
	p.fee, c.fees[p] = fee, append(c.fees[p], fee)
	c.sometime(func() { p.charge(fee) })
}

// overdraft has a holder, with whom nobody else deals meanwhile, try to spend a little more than it owns.
func (c *plan) overdraft() {
	h := c.somebody(func(h *holder) bool { return c.lost == nil || h.at == c.lost })
	c.present = only(c.present, func(other *holder) bool { return other != h })
	amount := c.spare[h] + 1
	order, slip := c.order(payment, h, c.receiverFor(h), amount), c.move(cash, h, nil, amount)
	order.forbidden, slip.forbidden = "its holder owns less", "its holder owns less"
	c.sometime(func() { c.pay(order) })
	c.sometime(func() { c.moveCash(slip) })
}

func (c *plan) slip() {
	var m *move
	if h := c.somebody(c.stays); c.spare[h] > margin && c.oneIn(2) {
		m = c.move(cash, h, nil, 1+c.Int64N(c.spare[h]/2))
	} else {
		m = c.move(cash, nil, h, 1+c.Int64N(4000))
	}
	c.sometime(func() { c.moveCash(m) })
}

func (c *plan) purchase() {
	amount := 30 + c.Int64N(900)
	from := c.somebody(func(h *holder) bool { return c.spare[h] >= amount+margin })
	if from == nil {
		return
	}
	m := c.order(payment, from, c.receiverFor(from), amount)
	switch o := &m.order; {
	case m.to.asks && c.oneIn(4):
		m.memo += "-" + unwanted
		o.Memo, m.forbidden = m.memo, "its receiver never accepted it"
	case c.oneIn(4):
		o.ReceiverName = m.to.name
	case c.oneIn(4):
		o.Send, o.MinAmount, o.Amount, o.MaxCost = amount, 1, 0, 0
	}
	c.sometime(func() { c.pay(m) })
}

// giveBack returns part of a payment. It favours those that have had a return, and those whose senders have left.
func (c *plan) giveBack() {
	favoured := pick(c.Rand, []func(*move) bool{
		func(m *move) bool { return m.chapter >= c.chapter-2 },
		func(m *move) bool { return c.returned(m) > 0 },
		func(m *move) bool { return m.from.gone.Load() || c.leaving[m.from] },
	})
	original := pick(c.Rand, only(c.moves, func(m *move) bool {
		if m.kind != payment && m.kind != wage || m.state != client.Paid || m.amount < 30 || !mayDeal(m.from, m.to) {
			return false
		}
		// While a lost closing has yet to be repeated, its holder is rightly paid.
		reachable := slices.Contains(c.present, m.from) || m.from.gone.Load() && (m.from.at != c.lost || !c.lost.inWindow(m.from.left))
		return reachable && c.stays(m.to) && c.spare[m.to] >= m.amount+margin && favoured(m)
	}))
	if original == nil {
		return
	}
	m := c.order(giving, original.to, original.from, original.amount*(3+c.Int64N(5))/10)
	o := &m.order
	m.original, o.Returns, o.Send, o.MinAmount, o.Amount, o.MaxCost = original, original.id, o.Amount, 1, 0, 0
	if m.awaited = c.stays(m.to) && c.lost == nil; m.to.gone.Load() {
		m.forbidden = "the original's sender has left, and its account is another's"
	}
	c.sometime(func() { c.pay(m) })
}

// repetition repeats a key that has had its answer.
func (c *plan) repetition() {
	if m := pick(c.Rand, only(c.moves, func(m *move) bool { return m.kind != wage && m.state != unmade && c.stays(m.customer()) })); m != nil {
		c.sometime(func() { c.repeat(m, m.customer()) })
	}
}

// secondTry repeats an order that a restore has forgotten, which makes it a new one.
func (c *plan) secondTry() {
	m := pick(c.Rand, only(c.moves, func(m *move) bool {
		return m.kind == payment && m.state == unmade && m.forgotten > 0 && m.chapter < c.chapter && m.forbidden == "" && c.affords(m.from, m)
	}))
	if m != nil {
		c.allow(m)
		c.sometime(func() { c.pay(m) })
	}
}

// affords reports whether a holder can make some payments in this chapter.
func (c *plan) affords(h *holder, all ...*move) bool {
	left := c.spare[h]
	for _, m := range all {
		if left -= m.order.Amount + m.order.Send + margin; m.lapsed || !c.stays(m.to) || !mayDeal(h, m.to) {
			return false
		}
	}
	return c.stays(h) && left >= 0
}

func (c *plan) newPayroll() {
	const rows, most = 5, 300
	from := c.somebody(func(h *holder) bool { return !c.engaged[h] && !h.frozen && c.spare[h] >= rows*(most+margin) })
	if from == nil {
		return
	}
	r := &payroll{name: fmt.Sprint("wages-", c.chapter), from: from, mode: pick(c.Rand, modes)}
	for range rows {
		if to := c.receiverFor(from); !slices.ContainsFunc(r.rows, func(m *move) bool { return m.to == to }) {
			m := c.newMove(wage, from, to, 30+c.Int64N(most-30))
			m.order.Mode, r.rows = r.mode, append(r.rows, m)
		}
	}
	c.payrolls = append(c.payrolls, r)
	c.runPayroll(r)
}

func (c *plan) oldPayroll() {
	if r := pick(c.Rand, only(c.payrolls, func(r *payroll) bool {
		due := r.rounds < 2 && c.oneIn(3) || r.rounds < 3 && slices.ContainsFunc(r.rows, func(m *move) bool { return m.forgotten > 0 })
		return due && r.from.at != c.lost && !c.engaged[r.from] && !r.from.frozen && c.affords(r.from, r.rows...)
	})); r != nil {
		c.runPayroll(r)
	}
}

func (c *plan) runPayroll(r *payroll) {
	c.engaged[r.from] = true
	for _, m := range r.rows {
		if m.state != client.Paid && m.state != coreOnly {
			c.allow(m)
		}
	}
	var killAfter time.Duration
	if r.rounds++; r.rounds == 1 && c.oneIn(2) {
		killAfter = c.within(span / 8)
	}
	c.sometime(func() { r.run(c.world, killAfter) })
}
