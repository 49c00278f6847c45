package ledger

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// One clock is a year ahead for a second, and is then put right. A restart follows, as an operator would try one.
// Ten minutes later the ledger must take payments again.
func TestALedgerOutlivesOneSecondOfABadClock(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"control, three replicas": 3, "one replica": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, replicas, 0).up()
			c.member("wallet").ok(ours.charter(epoch.Add(2 * time.Hour)))
			h := c.leader()
			h.skew = 365 * 24 * time.Hour
			c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "meanwhile"), Payee: "2", Amount: 1}, nil)
			c.pass(time.Second)
			h.skew = 0
			c.pass(5 * time.Minute)
			c.kill(h)
			c.up().pass(5 * time.Minute)

			for _, mode := range []protocol.Mode{protocol.Atomic, protocol.Universal} {
				p := escrow(mode, slot("1", mode), "carol", c.now.Add(time.Hour))
				if r := c.member("wallet").ask(p); r.Refusal != protocol.OK {
					t.Errorf("an escrow in %v mode that is due in an hour is refused as %s: the log's time is %v ahead",
						mode, r.Refusal, c.leader().replica.book.Now().Sub(c.now).Round(time.Hour))
				}
			}
		})
	}
}

func TestALoneReplicaBelievesALeapThatLasts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h, p := c.leader(), escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Minute))
	c.member("wallet").ok(p)
	h.paused = c.now.Add(10 * time.Minute)
	c.pass(10*time.Minute + 5*time.Second)
	if err := h.replica.Unready(); !errors.Is(err, errLeap) {
		t.Errorf("5 s after a pause of 10 minutes it says: %v", err)
	}
	began := c.now
	if c.member("carol").ask(claim(p)).Refusal == protocol.OK {
		t.Error("a claim that was sent after the expiry succeeded")
	}
	if waited := c.now.Sub(began); waited > 6*time.Second {
		t.Errorf("it took %v more to answer", waited)
	}
}

// pausedFor pauses a lone replica, and reports whether it serves a second later. Its machine may have counted the pause.
func pausedFor(t *testing.T, pause time.Duration, counted bool) error {
	c := newCluster(t, 1, 0).up()
	h := c.leader()
	h.paused = c.now.Add(pause)
	c.pass(pause)
	if counted {
		c.round(h, "", node.Tick{Passed: pause})
	}
	c.pass(time.Second)
	return h.replica.Unready()
}

func TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineCounted(t *testing.T) {
	t.Parallel()
	if err := pausedFor(t, time.Hour, true); err != nil {
		t.Error(err)
	}
}

func TestALoneReplicaDoesNotBlameItsClockForAPause(t *testing.T) {
	bugs.Open(t, 309, bugs.Always)
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c := newCluster(t, 1, 0).up()
	c.now = c.now.Add(time.Hour)
	c.round(c.replicas[0], "", nil)
	c.round(c.replicas[0], "", node.Tick{Passed: time.Hour})
	if strings.Contains(log.String(), "leapt") {
		t.Error(log.String())
	}
}

// A virtual machine may be suspended without its knowledge, and then only finds that its clock has been set.
func TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineMissed(t *testing.T) {
	bugs.Open(t, 206, bugs.Always)
	t.Parallel()
	if err := pausedFor(t, time.Hour, false); err != nil {
		t.Error(err)
	}
}

func TestALoneReplicaDoesNotDoubtAClockThatWasBehindAndIsPutRight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	h := c.leader()
	h.skew = -365 * 24 * time.Hour
	c.pass(5 * time.Minute)
	h.skew = 0
	if c.pass(TickEvery); h.replica.Unready() != nil {
		t.Error(h.replica.Unready())
	}
	c.pay(1)
}

func TestALoneReplicaOutlivesAStartWithItsClockAhead(t *testing.T) {
	bugs.Open(t, 243, bugs.Always)
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.pay(1)
	h := c.leader()
	h.skew = 365 * 24 * time.Hour
	c.restart(h, h.disk)
	c.member("wallet").do(&protocol.Transfer{Slot: slot("1", "meanwhile"), Payee: "2", Amount: 1}, nil)
	c.pass(time.Second)
	h.skew = 0
	c.pass(5 * time.Minute)
	c.member("wallet").ok(escrow(protocol.Universal, slot("1", "later"), "carol", c.now.Add(time.Hour)))
}
