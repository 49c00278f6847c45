package api

import (
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// rescueAfter is how long acceptances are left to the core. A batch waits a quarter of that at most.
const rescueAfter = 250 * time.Millisecond

// A rescue sends a call's acceptances without the core, unless its timer is stopped.
type rescue struct {
	timer *time.Timer

	mu             sync.Mutex
	offers, signed []protocol.PaymentID
}

func (c core) startRescue(all []decision, customer string) *rescue {
	r := new(rescue)
	r.aimAt(all)
	r.timer = time.AfterFunc(rescueAfter, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.signed = c.rescue(c.now(), r.offers, customer, func(to protocol.PublicKey, m wire.Value) { c.shell.SendNow(to, m) })
	})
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

func (r *rescue) stop() { r.timer.Stop() }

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
