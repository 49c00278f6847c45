package observe

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
)

// A Ration bounds the new payments that a notary takes up while a committee is short of space. It cannot tell a made-up
// payment from one whose escrows are held, so each caller has a share, and so has the log. All its seats use one.
type Ration struct {
	used flow.Room
	// overdraft is as much again, for acceptances alone. A wallet confirms those within what it was
	// last told is left, and that may since have gone to others, or to its acceptances on their way.
	overdraft flow.Room
}

// SetSize says how many payments there is space for.
func (r *Ration) SetSize(payments int) {
	r.used.Size, r.used.Reserve = payments, true
	r.overdraft.Size, r.overdraft.Reserve = payments, true
}

// Left is how many more payments a caller may start.
func (r *Ration) Left(network *config.Directory, caller string) int {
	return r.used.Left(holder(network, caller))
}

// Take charges a caller for one payment, and reports whether it had that left.
func (r *Ration) Take(network *config.Directory, caller string) bool {
	name := holder(network, caller)
	if !r.used.Fits(name, 1) {
		return false
	}
	r.used.Take(name, 1)
	return true
}

// source returns what a holder's next payment would come out of, or nil if that is spent.
func (r *Ration) source(holder string, acceptance bool) *flow.Room {
	switch {
	case r.used.Fits(holder, 1):
		return &r.used
	case acceptance && r.overdraft.Fits(holder, 1):
		return &r.overdraft
	}
	return nil
}

// Renew forgets what has been used.
func (r *Ration) Renew() { *r = Ration{} }

// SetRationed says whether new payments come out of the member's ration.
func (o *Observer) SetRationed(rationed bool) { o.rationed = rationed }

func (o *Observer) hasRation(by Source) bool {
	return !o.rationed || o.member.Ration.used.Fits(o.holder(by.Name), 1)
}
