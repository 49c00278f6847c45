package connector

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// startUnmeasured starts the connector afresh, and returns the answers to its first echoes.
func (d *desk) startUnmeasured() (answers []node.Envelope) {
	var err error
	if d.Connector, err = New(d.config, d.clock); err != nil {
		d.t.Fatal(err)
	}
	d.Recall(vfs.NewMem())
	for _, leader := range []string{"A/0", "B/0"} {
		d.step(leader, &protocol.Leading{Term: 1})
		d.Step(d.clock, leader, &protocol.Changes{Stream: d.streams[leader], Live: true, Balance: d.balance})
		for _, e := range d.Ready(d.clock).Send {
			if m, ok := e.Message.(*protocol.Echo); ok {
				answers = append(answers, node.Envelope{To: e.To, Message: &protocol.Echo{Number: m.Number, Answer: true}})
			}
		}
	}
	return answers
}

// A sender waits out busy, but over_limit ends its order.
func TestAConnectorThatIsMeasuringItsLinesIsOnlyBusy(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	echoes := d.startUnmeasured()
	for _, a := range d.accounts {
		a.exposure.within = 2 * time.Second
	}
	d.propose(1, 102, 100, protocol.Busy)
	for _, e := range echoes {
		d.step(e.To, e.Message)
	}
	d.propose(1, 102, 100, protocol.OK)
}
