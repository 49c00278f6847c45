package life

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/relay/client"
)

// A plan is one chapter. It is drawn up while nothing is under way, so it knows what each act may and may not come to.
type plan struct {
	*world
	*rand.Rand
	acts []func()
	lost *provider // Whose ledger is restored in this chapter.

	present []*holder         // Those who may be given something more to do.
	spare   map[*holder]int64 // What each has, less all that it may be going to spend.
	engaged map[*holder]bool  // Its standing is changing, or must not.
	leaving map[*holder]bool
	fees    map[*provider][]int64
}

// span is the time within which a chapter's acts begin. It only spreads them out.
const span = 1200 * time.Millisecond

func (w *world) play(draw func(*plan)) {
	w.chapter++
	w.note("CHAPTER %d", w.chapter)
	c := &plan{
		world: w, Rand: rand.New(rand.NewPCG(w.seed, uint64(w.chapter))), present: w.current(),
		spare: map[*holder]int64{}, engaged: map[*holder]bool{}, leaving: map[*holder]bool{}, fees: map[*provider][]int64{},
	}
	for _, h := range c.present {
		c.spare[h] = w.owns(h)
	}
	for _, p := range w.providers {
		c.fees[p] = []int64{p.fee}
	}
	draw(c)
	together(w, c.acts, call)
	if c.findEnds(); c.lost != nil {
		c.lost.lookBack()
	}
	w.holders = only(w.holders, func(h *holder) bool { return h.came != 0 })
	w.audit()
}

func (w *world) current() []*holder {
	return only(w.holders, func(h *holder) bool { return !h.gone.Load() })
}

func (c *plan) within(d time.Duration) time.Duration { return time.Duration(c.Int64N(int64(d))) }
func (c *plan) oneIn(n int) bool                     { return c.IntN(n) == 0 }

// sometime adds an act. Half begin just before the middle of the chapter, which is when things go wrong.
func (c *plan) sometime(act func()) {
	delay := c.within(span)
	if c.oneIn(2) {
		delay = span/2 - c.within(span/30)
	}
	c.after(delay, act)
}

func (c *plan) after(delay time.Duration, act func()) {
	c.acts = append(c.acts, func() { c.sleep(delay); act() })
}

// pick returns the zero value if there is nothing to choose from.
func pick[T any](r *rand.Rand, from []T) (one T) {
	if len(from) > 0 {
		one = from[r.IntN(len(from))]
	}
	return one
}

func only[T any](all []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !wanted(one) })
}

func call(f func()) { f() }

func times(n int, draw func()) {
	for range n {
		draw()
	}
}

func (c *plan) firstDay() {
	for _, p := range c.providers {
		for i := range 9 {
			c.opening(p, i%3 == 0)
		}
	}
}

func (c *plan) ordinaryDay() {
	if c.oneIn(2) {
		c.newFee()
	}
	c.overdraft()
	c.handovers()
	times(2, c.freezing)
	if c.oneIn(2) {
		c.opening(pick(c.Rand, c.providers), c.oneIn(3))
	}
	times(6, c.repetition)
	c.trade()
	c.mishap()
}

func (c *plan) disaster(p *provider) {
	c.lost, c.restores = p, append(c.restores, c.chapter)
	c.present = only(c.present, func(h *holder) bool { return !h.mistakable() })
	times(3, c.overdraft)
	c.trade()
	c.restore(p)
}

func (c *plan) trade() {
	c.newPayroll()
	times(2, c.oldPayroll)
	times(6, c.secondTry)
	times(8, c.slip)
	times(6, c.giveBack)
	times(24, c.purchase)
}

// payEveryWay sees that a life does not pass by refusing: each provider's customers come to pay each one's, in both modes.
func (w *world) payEveryWay() {
	var people []*holder
	w.play(func(c *plan) {
		for _, p := range w.providers {
			people = append(people, c.opening(p, false), c.opening(p, true))
		}
	})
	var unpaid []*move
	for _, from := range people {
		for _, to := range only(people, func(h *holder) bool { return h != from }) {
			for _, mode := range modes {
				unpaid = append(unpaid, &move{from: from, to: to, order: client.Order{Mode: mode}})
			}
		}
	}
	w.until("a payment by every way", func(context.Context) error {
		w.play(func(c *plan) {
			for i, last := range unpaid {
				m := c.order(payment, last.from, last.to, 10)
				m.order.Mode, unpaid[i] = last.order.Mode, m
				c.after(0, func() { c.pay(m) })
			}
		})
		if unpaid = only(unpaid, func(m *move) bool { return m.state != client.Paid }); len(unpaid) > 0 {
			return fmt.Errorf("these are not paid: %v", unpaid)
		}
		return nil
	})
}
