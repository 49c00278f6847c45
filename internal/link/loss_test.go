package link

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
)

// deliver gives a connection one packet's delivery, after so many repeats.
func (c *conn) deliver(now time.Time, repeats uint32) {
	c.noteOutput(now, output{c.output.acked + 1, c.output.segments + 1 + repeats, c.output.repeats + repeats})
}

func lineTo(m *Mesh, peer string) *conn { return &conn{mesh: m, loss: m.lossOf(peer)} }

func TestALineIsLossyOnlyWhileRepeatsKeepGettingThrough(t *testing.T) {
	m, now := &Mesh{role: config.Connector}, time.Now()
	c, other := lineTo(m, "L/0"), lineTo(m, "M/0")
	for range 100 { // Each is a cut that has healed.
		if c.deliver(now, 5); c.loss.lossy(now) {
			t.Fatal("one silence has made it lossy")
		}
		for range 2 * repeatWeight {
			c.deliver(now, 0)
		}
	}
	for repeats := range uint32(9) { // A cut that lasts.
		c.noteOutput(now, output{c.output.acked, c.output.segments + repeats, c.output.repeats + repeats})
	}
	if c.loss.lossy(now) {
		t.Fatal("repeats that never arrived have made it lossy")
	}
	c.deliver(now, 1)
	if c.deliver(now, 1); !c.loss.lossy(now) || other.loss.lossy(now) {
		t.Fatalf("its line is lossy: %v, and another peer's: %v", c.loss.lossy(now), other.loss.lossy(now))
	}
	if c.loss.lossy(now.Add(lossMemory + 1)) {
		t.Error("it is lossy for ever")
	}
}

func TestCallersAloneCannotMakeAReplicasLineSeemFull(t *testing.T) {
	m, now := &Mesh{role: config.Replica}, time.Now()
	caller, fellow, quiet := lineTo(m, "C"), lineTo(m, "L/1"), lineTo(m, "D")
	fellow.fellow = true
	for range 100 {
		now = now.Add(100 * time.Millisecond)
		caller.deliver(now, 1)
		fellow.deliver(now, 0)
	}
	if quiet.loss.lossy(now) {
		t.Fatal("a caller has made every link lossy")
	}
	if fellow.deliver(now, 1); !quiet.loss.lossy(now) || quiet.loss.lossy(now.Add(fullFor)) {
		t.Error("the line is not full, or stays so")
	}
}

func TestAChokedLineCarriesTwoBatchesASecondUnlessTheyAreALogs(t *testing.T) {
	m, now := &Mesh{role: config.Replica}, time.Now()
	for _, c := range []struct {
		role     config.Role
		troubles int
		held     bool
	}{{config.Connector, 2, false}, {config.Connector, 3, true}, {config.Replica, 4, false}} {
		p := &peer{role: c.role, conns: []*conn{{mesh: m, loss: &loss{own: &m.line}}}, flushed: now}
		for range c.troubles {
			p.conns[0].deliver(now, 1)
		}
		if m.hold(p, now); p.due.Equal(now.Add(chokedGap)) != c.held {
			t.Errorf("%+v: it is due at %v", c, p.due)
		}
	}
}
