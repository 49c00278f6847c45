package connector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// forwardedUnlisted forwards a payment from A to B. It then adds ledgers D and E, and leaves the file with one pair.
func forwardedUnlisted(t *testing.T, from, to string) (d *desk, in, out protocol.Escrow) {
	d = newDesk(t, vfs.NewMem())
	out = d.fund(d.propose(1, 102, 100, protocol.OK))
	in = d.forwards[out.Key].in
	in.Route.Letters = nil
	for i, ledger := range []string{"D", "E"} {
		d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: ledger})
		d.join(ledger+"/0", config.Replica, protocol.KeyFromSeed([32]byte{1, byte(i)}))
	}
	d.config.Connector.Pairs = []config.Pair{{From: from, To: to, Rate: [2]uint64{1, 1}}}
	return d, in, out
}

func paidOut(out protocol.Escrow) protocol.Escrow {
	out.State, out.Acceptance = protocol.Executed, accepted(out.Terms)
	return out
}

func firstRun(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	if err := disk.MkdirAll("data", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := files.Replace(disk, "data/"+config.FirstRunFile, nil); err != nil {
		t.Fatal(err)
	}
	return disk
}

// The connector has taken up the pair from A to B, and nobody has told its standby.
func TestAStandbyClaimsOnAPairThatItsFileLacks(t *testing.T) {
	for _, listed := range [][2]string{{"A", "D"}, {"D", "B"}, {"D", "E"}} {
		for _, order := range []string{"in order", "the incoming ledger is late", "before it started"} {
			t.Run(fmt.Sprint(listed, order), func(t *testing.T) {
				d, in, out := forwardedUnlisted(t, listed[0], listed[1])
				escrows := map[string]*protocol.Escrow{}
				if order == "before it started" {
					escrows["A"], escrows["B"] = &in, new(paidOut(out))
				}
				l := start(t, d.config, true, vfs.NewMem(), d.clock, escrows)
				l.now = l.now.Add(24 * time.Hour)
				in.PreparedAt = l.now
				switch order {
				case "in order":
					l.change("A", in)
					l.change("B", paidOut(out))
				case "the incoming ledger is late":
					l.change("B", paidOut(out))
					l.change("A", in)
				}
				if !slices.Contains(l.commands, "A Claim") {
					t.Errorf("its commands are %q", l.commands)
				}
			})
		}
	}
}

func TestAConnectorClaimsOnLedgersThatItHasForgotten(t *testing.T) {
	for _, listed := range [][2]string{{"A", "D"}, {"D", "B"}, {"D", "E"}} {
		for _, whileDown := range []bool{false, true} {
			t.Run(fmt.Sprint(listed, whileDown), func(t *testing.T) {
				d, in, out := forwardedUnlisted(t, listed[0], listed[1])
				if whileDown {
					out = paidOut(out)
				}
				l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
				if !whileDown {
					l.change("B", paidOut(out))
				}
				harmful := func(command string) bool { return !strings.HasSuffix(command, " Claim") }
				if slices.ContainsFunc(l.commands, harmful) || !slices.Contains(l.commands, "A Claim") {
					t.Errorf("its commands are %q", l.commands)
				}
				if listed[1] != "E" && slices.Contains(l.commands, "E Claim") {
					t.Error("it tells its payments to a ledger that holds nothing for it")
				}
			})
		}
	}
}

func TestOnlyAFirstRunKeepsToItsOwnLedgers(t *testing.T) {
	d, in, out := forwardedUnlisted(t, "A", "D")
	disk := firstRun(t)
	for _, want := range []int{2, 4} {
		if l := start(t, d.config, false, disk, d.clock, nil); len(l.streams) != want {
			t.Errorf("it watches %d ledgers, and should watch %d", len(l.streams), want)
		}
	}
	l := start(t, d.config, false, firstRun(t), d.clock, map[string]*protocol.Escrow{"A": &in, "B": new(paidOut(out))})
	if !slices.Contains(l.commands, "A Claim") {
		t.Errorf("with a copy of its folder from before its first run, its commands are %q", l.commands)
	}
}

// B calls while the copied folder still passes for a first run. Only then does A show an escrow from before.
func TestAGreetingIsNotLostOnAFirstRun(t *testing.T) {
	d, in, out := forwardedUnlisted(t, "A", "D")
	l := startUngreeted(t, d.config, false, firstRun(t), d.clock, map[string]*protocol.Escrow{"B": new(paidOut(out))})
	l.step("B/0", &protocol.Leading{Term: 1})
	l.core.(*Connector).accounts["A"].rebuilt = false
	if l.change("A", in); !slices.Contains(l.commands, "A Claim") {
		t.Errorf("its commands are %q", l.commands)
	}
}

// Hundreds that restart together must not each dial every replica of every ledger.
func TestARestartedConnectorDialsOnlyItsOwnLedgersAndThoseThatGreetIt(t *testing.T) {
	for _, order := range []string{"AB", "BA"} {
		d, in, out := forwardedUnlisted(t, "D", "E")
		l := startUngreeted(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": new(paidOut(out))})
		for i, ledger := range order {
			if len(l.streams) != 2+i {
				t.Errorf("it watches %d ledgers, and should watch %d", len(l.streams), 2+i)
			}
			l.step(string(ledger)+"/0", &protocol.Leading{Term: 1})
		}
		if !slices.Contains(l.commands, "A Claim") {
			t.Errorf("greeted in the order %s, its commands are %q", order, l.commands)
		}
	}
}

// E makes up executions, and the connector's own ledgers have yet to answer the claims for them.
func TestALedgerThatNobodyChoseCannotKeepUsFromDraining(t *testing.T) {
	d, _, out := forwardedUnlisted(t, "A", "B")
	l := start(t, d.config, false, vfs.NewMem(), d.clock, nil)
	c := l.core.(*Connector)
	c.Step(l.now, "E/0", &protocol.Changes{Stream: l.streams["E"], Escrows: []protocol.Escrow{paidOut(out)}})
	c.Ready(l.now)
	if c.accounts["A"].ledger.Pending() == 0 {
		t.Fatal("it makes no claim")
	}
	if n := c.Status().UnderWay; n != 0 || c.Unready() != nil {
		t.Errorf("%d are under way (unready: %v)", n, c.Unready())
	}
}

// Pressing claims enter a link at once, where a true one would wait behind them.
func TestALedgerThatNobodyChoseHasFewClaimsInALink(t *testing.T) {
	d, _, _ := forwardedUnlisted(t, "A", "B")
	l := start(t, d.config, false, vfs.NewMem(), d.clock, nil)
	c := l.core.(*Connector)
	c.Step(l.now, "E/0", &protocol.Changes{Stream: l.streams["E"], Escrows: slices.Repeat([]protocol.Escrow{executed(1, 1)}, checksPerRound)})
	c.Ready(l.now)
	if n := c.accounts["A"].ledger.Pending(); n == 0 || n > 32 {
		t.Errorf("it has %d claims at A", n)
	}
}
