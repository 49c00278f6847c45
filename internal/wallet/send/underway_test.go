package send

import (
	"testing"

	"example.com/relay/protocol"
)

func TestTheOrdersUnderWayAreNotListedUntilTheKeptOnesAreTakenUp(t *testing.T) {
	first := newCounter(t)
	first.PayFor(nil, spaceOrder, nil)
	for _, p := range first.payments {
		first.keep([]*payment{p})
	}
	first.shelf.commit()

	c := newCounterWith(t, first.shelf.Rows)
	c.Sweep.Begin(protocol.Present)
	c.Round("")
	tags, _ := asked[*protocol.History](c)
	c.Round("A/0", &protocol.Reply{Tag: tags[0], Body: &protocol.Page{}})
	c.Serving(true)
	if c.Round(""); c.Resumed() && c.UnderWay("").Count != 1 {
		t.Error("it would give a list that lacks the order")
	}
	if c.find(0); !c.Resumed() || c.UnderWay("").Count != 1 {
		t.Errorf("once the ledger has answered, resumed is %v, with %+v", c.Resumed(), c.UnderWay(""))
	}
}

func TestTheOrdersUnderWayAreNotListedUntilTheRefundedOnesAreTakenUp(t *testing.T) {
	var p past
	refund := p.refund("rent")
	c, read := p.restart(t)
	if read(); c.Resumed() && c.UnderWay("").Count != 1 {
		t.Error("it would give a list that lacks the order")
	}
	tags, _ := asked[*protocol.Find](c)
	if c.Round("A/0", &protocol.Reply{Tag: tags[0], Body: &refund}); !c.Resumed() || c.UnderWay("").Count != 1 {
		t.Errorf("once the ledger has answered, resumed is %v, with %+v", c.Resumed(), c.UnderWay(""))
	}
}
