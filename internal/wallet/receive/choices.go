package receive

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// ledgerRetry is how long we leave a ledger alone that has had no room for the default.
const ledgerRetry = time.Second

// choosing is what a receiver keeps beside the rows of choices.
type choosing struct {
	loads   int      // How many times the rows had been loaded when we last read them.
	forRows []func() // See withRows.

	tickets       ticketsStage
	ticketsBefore protocol.Instant // An earlier process may have given one for an escrow that was prepared by then.

	furthest uint64 // No escrow that we have been shown has a higher cursor.
	// someAsk says that an account has chosen to be asked. It stays so, or a customer could have us list again and again.
	someAsk bool
	// someAccept is the same for the opposite choice.
	someAccept bool

	// The rest is about the default.
	from   uint64           // The first cursor that no earlier process can have asked about.
	saving bool             // A change is on its way to the ledger.
	retry  protocol.Instant // When to try again to turn it on. Zero unless the ledger has had no room for that.
}

// next is the first cursor of an escrow that nobody has been asked about.
func (r *Receiver) next() uint64 { return max(r.choosing.furthest, r.home.Cursor()) + 1 }

// withRows calls f once the rows can be acted on. Those that wait keep their order.
func (r *Receiver) withRows(f func()) {
	if r.mayUseRows() {
		f()
	} else {
		r.choosing.forRows = append(r.choosing.forRows, f)
	}
}

func (r *Receiver) mayUseRows() bool { return len(r.choosing.forRows) == 0 && r.hasRows() }

// hasRows waits for the default too. If that is off, a later process must be able to tell that we asked.
func (r *Receiver) hasRows() bool {
	c := &r.choosing
	on, saved := r.config.Wallet.AutoAccept, choices.HasDefault(r.rows.Peek())
	return r.readRows() && r.rows.Current() && (on == saved || on && c.retry != 0)
}

// readRows reports whether the rows are in use. It first reads what it must of them, if they are new.
func (r *Receiver) readRows() bool {
	if !r.rows.Serving() {
		return false
	}
	if r.choosing.loads != r.rows.Loads() {
		r.choosing.loads = r.rows.Loads()
		v := r.rows.Peek()
		r.choosing.someAsk, r.choosing.someAccept = choices.AnyAsks(v), choices.AnyAccepts(v)
		r.answers.Read(v)
		r.readTicketsRow(v)
		if choices.Suspended(v) {
			slog.Warn("the ledger has been restored or the wallet's key was stolen, so offers wait for an answer until their customers choose again, or the provider confirms auto-accept: see relay suspended")
		}
	}
	return true
}

// attendRows saves the default, and lets those go on who have waited.
func (r *Receiver) attendRows() {
	if !r.readRows() {
		return
	}
	r.saveDefault()
	r.saveTicketsRow()
	if len(r.choosing.forRows) > 0 && r.hasRows() {
		waiting := r.choosing.forRows
		r.choosing.forRows = nil
		for _, f := range waiting {
			f()
		}
	}
}

func (r *Receiver) saveDefault() {
	c, on := &r.choosing, r.config.Wallet.AutoAccept
	switch {
	case c.saving || on == choices.HasDefault(r.rows.Peek()), on && !r.rebuilt:
	case r.now < c.retry && c.retry <= r.now.Add(ledgerRetry):
		r.out.WakeAt(c.retry)
	default:
		c.saving = true
		r.rows.Update(func(t *state.Tx) error { choices.SetDefault(t, on, c.from); return nil }, func(err error) {
			c.saving, c.retry = false, 0
			if err == protocol.DiskFull || err == protocol.OverLimit {
				c.retry = r.now.Add(ledgerRetry)
			}
		})
	}
}

// automatic reports whether an escrow's receiver had chosen not to be asked when it came.
func (r *Receiver) automatic(e *protocol.Escrow) bool {
	c, own := choices.Of(r.rows.Peek(), e.Payee)
	return c.On && (c.Since <= e.Cursor || !own && e.Terms.Prompt) // A prompt offer never waited.
}

// AutoAccepts reports whether an account's new offers are accepted without asking, as far as we know.
// That is good enough for a hint to a sender. An answer to the customer needs WithChoices first.
func (r *Receiver) AutoAccepts(account string) bool {
	if !r.readRows() {
		return r.config.Wallet.AutoAccept
	}
	c, own := choices.Of(r.rows.Peek(), account)
	return c.On || !own && r.defaultIsComing()
}

// AllAutomatic reports whether we know of no customer whose offers wait for its answer. If we are
// wrong, that customer's first prompt payment is declined and tried again, and then we know.
func (r *Receiver) AllAutomatic() bool {
	if !r.config.Wallet.AutoAccept || !r.readRows() {
		return r.config.Wallet.AutoAccept && r.choosing.loads == 0
	}
	return !r.choosing.someAsk && (choices.Default(r.rows.Peek()).On || r.defaultIsComing())
}

// NoneAutomatic reports whether we know that every customer's offers wait for its answer.
func (r *Receiver) NoneAutomatic() bool {
	return !r.config.Wallet.AutoAccept && r.readRows() && !r.choosing.someAccept
}

// defaultIsComing reports whether offers wait for the default to be saved, and will then be accepted.
func (r *Receiver) defaultIsComing() bool {
	v := r.rows.Peek()
	return r.config.Wallet.AutoAccept && r.choosing.retry == 0 && !v.Restored() && !choices.HasDefault(v)
}

// WithChoices calls use once AutoAccepts has every choice that any process had confirmed by now, and those that we are saving.
func (r *Receiver) WithChoices(use func(error)) {
	r.rows.Confirm(func(err error) {
		if err != nil {
			use(err)
		} else {
			r.withRows(func() { use(nil) })
		}
	})
}

// Choose saves a customer's choice for future offers.
func (r *Receiver) Choose(account string, on bool, done func(error)) {
	r.choosing.someAsk, r.choosing.someAccept = r.choosing.someAsk || !on, r.choosing.someAccept || on
	r.rows.Update(func(t *state.Tx) error { choices.Choose(t, account, on, r.next()); return nil }, func(err error) {
		r.resume()
		done(err)
	})
}

// ConfirmChoices is the provider's word, in a new era, that offers are again to be accepted as the rows say.
func (r *Receiver) ConfirmChoices(done func(error)) {
	r.rows.Update(func(t *state.Tx) error { choices.Confirm(t, r.next()); return nil }, func(err error) {
		r.choosing.someAsk = choices.AnyAsks(r.rows.Peek())
		r.resume()
		done(err)
	})
}

// resume accepts the offers that have waited only because a theft had suspended their receivers' choices.
func (r *Receiver) resume() {
	if v := r.rows.Peek(); !v.Robbed() || v.Restored() || !r.rows.Serving() {
		return
	}
	var waiting []*offer
	for _, o := range r.offers {
		if o.in(answerable) && !o.automatic && !r.answeredElsewhere(o) && r.automatic(&o.escrow) {
			waiting = append(waiting, o)
		}
	}
	slices.SortFunc(waiting, func(a, b *offer) int { return cmp.Compare(a.escrow.Cursor, b.escrow.Cursor) })
	for _, o := range waiting {
		if o.stage == complete || o.stage == vetting || o.stage == unasked { // Its receiver has yet to be asked.
			o.automatic = true
		} else {
			_ = r.Decide(o.id, "", true) // One that is refused goes on waiting for its receiver.
		}
	}
}
