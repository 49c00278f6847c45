package api

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// rescueAfter is how long acceptances are left to the core, if their deadlines are within rescueNear.
	rescueAfter = 250 * time.Millisecond
	rescueNear  = 3 * time.Second
	// The others are left for rescueAll. They may only be waiting for the beat, and a rescued one costs its committee far more.
	rescueAll = time.Second
)

// A rescue sends a call's acceptances without the core, unless its timers are stopped.
type rescue struct {
	near, all *time.Timer

	mu             sync.Mutex
	offers, signed []protocol.PaymentID
}

func (c core) startRescue(all []decision, customer string) *rescue {
	r := new(rescue)
	r.aimAt(all)
	send := func(within time.Duration) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.signed = append(r.signed, c.rescue(c.now(), within, r.offers, customer, func(to protocol.PublicKey, m wire.Value) { c.shell.SendNow(to, m) })...)
	}
	r.near, r.all = time.AfterFunc(rescueAfter, func() { send(rescueNear) }), time.AfterFunc(rescueAll, func() { send(math.MaxInt64) })
	return r
}

func (r *rescue) aimAt(all []decision) {
	r.offers = slices.Grow(r.offers[:0], len(all))
	for i := range all {
		if all[i].accept && all[i].refusal == nil {
			r.offers = append(r.offers, all[i].offer)
		}
	}
}

func (r *rescue) stop() {
	r.near.Stop()
	r.all.Stop()
}

// conclude sees to it that no offer which is signed for, now or later, is called refused. It may have been paid before the core came to it.
func (r *rescue) conclude(all []decision, err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil { // The core may still have the decisions.
		if r.offers = nil; len(r.signed) > 0 && wallet.RefusalOf(err) != protocol.OK {
			return errors.New("the wallet has stopped serving since it signed")
		}
		return err
	}
	for i := range all {
		if d := &all[i]; d.accept && d.refusal != nil && slices.Contains(r.signed, d.offer) {
			d.refusal = nil
		}
	}
	r.aimAt(all)
	return nil
}
