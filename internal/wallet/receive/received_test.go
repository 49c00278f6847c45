package receive

import (
	"testing"

	"example.com/relay/internal/wallet/customer"
	"example.com/relay/protocol"
)

// An automatic acceptance does not wait for its record, so the sender may hear that it is paid first.
func TestAPaymentIsNotCalledUnknownWhileItsRecordMayBeOnItsWay(t *testing.T) {
	c := accepting(t)
	terms, details := madeUp("0")
	want := func(when string, refusal protocol.Refusal) {
		var got protocol.Refusal
		c.Received("0", terms.ID(), 0, func(_ customer.Received, r protocol.Refusal) { got = r })
		c.At(0)
		if c.keepRecords(); got != refusal {
			t.Errorf("%s, it answers %q", when, got)
		}
	}
	want("before it has read what an earlier process left", protocol.Unavailable)
	c.records.sweep.done = true
	want("before the payment comes", protocol.NotFound)
	e := lastHop(terms, details)
	c.Counter.Show(e)
	want("once it has accepted", protocol.Unavailable)
	e.State = protocol.Executed
	c.Counter.Show(e)
	want("once the escrow has executed", protocol.Unavailable)
}
