package prices

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

func TestALateFeedIsLowBeforeItsPriceEnds(t *testing.T) {
	c := new(config.Node)
	c.Connector = &config.ConnectorSettings{Pairs: []config.Pair{{From: "A", To: "B", Rate: [2]uint64{1, 1}, Fed: true}}}
	fed := protocol.Instant(1)
	d := Desk{config: c, offered: new(protocol.Listing), fed: map[direction]fedPrice{{"A", "B"}: {from: fed, until: fed.Add(100 * time.Second)}}}
	for after, want := range map[time.Duration]string{79 * time.Second: "fine", 81 * time.Second: "low", 100 * time.Second: "out"} {
		got := "fine"
		for _, s := range d.Shortages(fed.Add(after)) {
			got = map[bool]string{false: "low", true: "out"}[s.Out]
		}
		if got != want {
			t.Errorf("after %v it is %s, and not %s", after, got, want)
		}
	}
}
