package notes

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// 4ac16274 takes an order for a repeat only if its note has the very ID that the client gives.
func TestTheReleaseBeforeKnowsTheQuoteOfAnOrderThatIsPutBack(t *testing.T) {
	bugs.Open(t, 2932, bugs.Always)
	var w Writer
	_, pledged, _ := firmQuote(2, 3)
	n := usual()
	n.Order.SetOptions(Options{Quote: Bare(pledged.ID())})
	n.Deal = &Deal{Pledged: pledged.ID()}
	_, putBack, err := ReadStub(w.Stub(0, n), &protocol.Terms{Deadline: deadline})
	if err != nil {
		t.Fatal(err)
	}
	var x extras
	if err := wire.Decode(extrasOf(putBack, false), &x); err != nil || x.Quote != pledged.ID() {
		t.Errorf("its note has the quote %q, and its client has %q (%v)", x.Quote, pledged.ID(), err)
	}
}
