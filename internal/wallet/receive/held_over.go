package receive

import "example.com/relay/protocol"

// EachHeldSince names, in no order, the payee of every escrow that has been held for an offer since some time.
func (r *Receiver) EachHeldSince(t protocol.Instant, f func(account string)) {
	for _, o := range r.offers {
		if e := &o.escrow; e.Payee != "" && e.State == protocol.Prepared && e.PreparedAt <= t {
			f(e.Payee)
		}
	}
}
