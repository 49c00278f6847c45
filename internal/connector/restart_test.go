package connector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// truthfulLedgers hold one connector's escrows, and answer a core that has just started.
type truthfulLedgers struct {
	core     node.Core
	now      protocol.Instant
	escrows  map[string]*protocol.Escrow // One for each ledger, and under "A slot" a second for A.
	streams  map[string]uint64
	cursors  map[string]uint64 // Where each stream begins.
	commands []string          // As "A Claim".
	claims   []*protocol.Claim
	losses   []Loss
	older    uint64 // What each stream says of escrows that are still to come.

	eras map[string]protocol.Lineage

	listsExecutions bool
	endsJobs        bool                                     // The core is told what its jobs have done.
	silent          string                                   // A ledger that answers nothing.
	lie             func(*protocol.Request, *protocol.Reply) // If set, it may change each answer.
}

func (l *truthfulLedgers) step(from string, input any) {
	l.core.Step(l.now, from, input)
	effects := l.core.Ready(l.now)
	for _, event := range effects.Notify {
		if loss, ok := event.(Loss); ok {
			l.losses = append(l.losses, loss)
		}
	}
	var results []any
	for _, job := range slices.Clone(effects.Jobs) {
		if result, _ := job(); l.endsJobs {
			results = append(results, result)
		}
	}
	defer func() {
		for _, result := range results {
			l.step("", result)
		}
	}()
	for _, sent := range slices.Clone(effects.Send) {
		ledger, _, _ := strings.Cut(sent.To, "/")
		if ledger == l.silent {
			continue
		}
		e := l.escrows[ledger]
		switch m := sent.Message.(type) {
		case *protocol.Hello:
			l.lead(ledger, 1)
		case *protocol.GetEras:
			l.step(sent.To, &protocol.Eras{Eras: l.lineage(ledger)})
		case *protocol.Watch:
			l.streams[ledger] = m.Stream
			held := &protocol.Changes{Stream: m.Stream, Live: true, Balance: money, Older: l.older, Cursor: l.cursors[ledger]}
			if e != nil && e.State == protocol.Prepared {
				held.Escrows = append(held.Escrows, *e)
			}
			l.step(sent.To, held)
		case *protocol.Request:
			if kept := keepTrace(m); kept != nil {
				l.step(sent.To, kept)
				continue
			}
			reply := &protocol.Reply{Tag: m.Tag}
			if claim, ok := m.Body.(*protocol.Claim); ok {
				l.claims = append(l.claims, claim)
			}
			switch body := m.Body.(type) {
			case *protocol.History:
			case *protocol.Executions:
				if l.listsExecutions && claimable(e) && body.After < e.Cursor && e.Cursor < body.Before && e.SettledAt >= body.Since {
					reply.Body = &protocol.Page{Escrows: []protocol.Escrow{*e}}
				}
			case *protocol.Find:
				for _, e := range []*protocol.Escrow{e, l.escrows[ledger+" slot"]} {
					if e != nil && e.Key == body.Key {
						reply.Body = new(*e)
					}
				}
			case *protocol.Probe:
				reply.Body = new(protocol.Sighting)
				if e != nil && e.ID == body.Escrow && e.Terms.ID() == body.Payment {
					reply.Body = &protocol.Sighting{Found: true, State: e.State, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry}
				}
			case *protocol.Void:
				l.commands = append(l.commands, ledger+" Void")
				reply.Body = &protocol.Escrow{ID: body.On(ledger), Prepare: protocol.Prepare{Slot: body.Slot}, State: protocol.Voided}
			default:
				l.commands = append(l.commands, ledger+" "+strings.TrimPrefix(fmt.Sprintf("%T", body), "*protocol."))
			}
			showNothing(m, reply)
			if l.lie != nil {
				l.lie(m, reply)
			}
			l.step(sent.To, reply)
		}
	}
}

// showNothing makes an empty reply to a read what a ledger's would be.
func showNothing(m *protocol.Request, reply *protocol.Reply) *protocol.Reply {
	if reply.Body == nil {
		switch m.Body.(type) {
		case *protocol.History, *protocol.Executions:
			reply.Body = new(protocol.Page)
		case *protocol.Find:
			reply.Refusal = protocol.NotFound
		}
	}
	return reply
}

func (l *truthfulLedgers) change(ledger string, e protocol.Escrow) {
	l.escrows[ledger] = &e
	if stream, ok := l.streams[ledger]; ok {
		l.step(ledger+"/0", &protocol.Changes{Stream: stream, Live: true, Balance: money, Escrows: []protocol.Escrow{e}})
	}
}

// startUngreeted runs a connector or its standby until it has nothing more to ask.
func startUngreeted(t *testing.T, c *config.Node, standby bool, disk vfs.FS, now protocol.Instant, escrows map[string]*protocol.Escrow) *truthfulLedgers {
	l := &truthfulLedgers{now: now, escrows: escrows, streams: map[string]uint64{}}
	if err := c.Network.Index(); err != nil {
		t.Fatal(err)
	}
	if standby {
		s, err := NewStandby(c, now)
		if err != nil {
			t.Fatal(err)
		}
		s.Recall(c, disk)
		l.core = s
	} else {
		cn, err := New(c, now)
		if err != nil {
			t.Fatal(err)
		}
		cn.Recall(disk)
		l.core = cn
	}
	l.step("", nil)
	return l
}

// start is startUngreeted, after which each ledger's leader announces itself to a connector that has not asked.
func start(t *testing.T, c *config.Node, standby bool, disk vfs.FS, now protocol.Instant, escrows map[string]*protocol.Escrow) *truthfulLedgers {
	l := startUngreeted(t, c, standby, disk, now, escrows)
	for _, ledger := range c.Network.Ledgers {
		if _, watched := l.streams[ledger.ID]; !watched && !standby {
			l.lead(ledger.ID, 1)
		}
	}
	return l
}

func TestAForwardedEscrowIsClaimedWhateverChangedMeanwhile(t *testing.T) {
	type world struct {
		*desk
		in   *protocol.Escrow
		disk vfs.FS
	}
	pairs := func(w *world, from, to string) {
		w.config.Connector.Pairs = []config.Pair{{From: from, To: to, Rate: [2]uint64{1, 1}}}
	}
	rekey := func(w *world) { w.config.Network.Member(wallet).Key = protocol.KeyFromSeed([32]byte{9}).Public() }
	rewrite := func(w *world, ledger string) {
		leg := &protocol.Leg{Out: protocol.Hop{Ledger: ledger, Payee: "1", Amount: 100, Expiry: w.in.Terms.Deadline}}
		w.in.Route.Letters = [][]byte{w.postbox.Seal(w.config.Key.Public(), w.in.Terms.ID(), w.in.ID, leg)}
	}
	for name, change := range map[string]func(*world){
		"nothing":                         func(*world) {},
		"the origin's key":                rekey,
		"the origin has left":             func(w *world) { w.config.Network.Member(wallet).Name = "successor" },
		"the letter names its own ledger": func(w *world) { rewrite(w, "A") },
		"the letter names another pair":   func(w *world) { pairs(w, "A", "D"); rewrite(w, "D") },
		"the letter names no ledger":      func(w *world) { rewrite(w, "Z") },
		"the price":                       func(w *world) { w.config.Connector = settings(1000) },
		"the key, and the pair is gone":   func(w *world) { rekey(w); pairs(w, "B", "A") },
		"the outgoing ledger is gone":     func(w *world) { rekey(w); pairs(w, "A", "D") },
		"the incoming ledger is gone":     func(w *world) { pairs(w, "D", "B") },
		"a ledger and the disk are gone":  func(w *world) { pairs(w, "A", "D"); w.disk = vfs.NewMem() },
	} {
		for _, standby := range []bool{false, true} {
			for _, whileDown := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/standby=%v/executed while down=%v", name, standby, whileDown), func(t *testing.T) {
					w := &world{disk: vfs.NewMem()}
					w.desk = newDesk(t, w.disk)
					m := w.propose(1, 102, 100, protocol.OK)
					out := w.fund(m)
					w.in = new(w.forwards[out.Key].in)
					network := w.config.Network
					network.Ledgers = append(network.Ledgers, config.Ledger{ID: "D"})
					network.Members = append(network.Members, config.Member{Name: "D/0", Role: config.Replica, Key: protocol.PublicKey{1}, Ledger: "D"})
					network.Index()
					change(w)

					executed := out
					executed.State, executed.Acceptance = protocol.Executed, accepted(out.Terms)
					if whileDown {
						out = executed
					}
					l := start(t, w.config, standby, w.disk, w.clock, map[string]*protocol.Escrow{"A": w.in, "B": &out})
					if !whileDown {
						if c, ok := l.core.(*Connector); ok && c.underWay() == 0 {
							t.Error("it would say that it has drained")
						}
						l.change("B", executed)
					}
					harmful := func(command string) bool { return !strings.HasSuffix(command, " Claim") }
					if slices.ContainsFunc(l.commands, harmful) || !slices.Contains(l.commands, "A Claim") {
						t.Errorf("it has paid out on B, and its commands are %q", l.commands)
					}
				})
			}
		}
	}
}

// An origin seals a letter with the key that it is about to have. We refuse the escrow, and restart with the new directory.
// Another process of ours might have had that directory sooner, so we must not hand back. An earlier release did, so we must not forward.
func TestAnEscrowThatWeMayHaveHandedBackIsNeverForwarded(t *testing.T) {
	disk, next := vfs.NewMem(), protocol.KeyFromSeed([32]byte{9})
	d := newDesk(t, disk)
	m := d.propose(1, 102, 100, protocol.OK)
	in := onA(protocol.PaymentID{1}, protocol.Prepare{Payee: "C", Amount: 102, Terms: m.Terms, Expiry: m.In.Expiry})
	letter := protocol.NewPostbox(next).Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{letter}}
	d.show("A", in)
	var voided *protocol.Escrow
	if void := asked[*protocol.Void](d); void != nil {
		slot := void.Body.(*protocol.Void).Slot
		voided = &protocol.Escrow{ID: slot.On("A"), Prepare: protocol.Prepare{Slot: slot}, State: protocol.Voided}
		d.step("A/0", &protocol.Reply{Tag: void.Tag, Body: voided})
	}
	if voided == nil || d.progress == nil || d.progress.Refusal != protocol.BadLetter {
		t.Fatalf("it has not refused an escrow that it cannot read, and tells the origin %+v", d.progress)
	}
	if asked[*protocol.HandBack](d) != nil {
		t.Fatal("it hands back an escrow without knowing where that could have been forwarded")
	}

	d.rekey(wallet, next, false)
	l := start(t, d.config, false, disk, d.clock, map[string]*protocol.Escrow{"A": &in, "A slot": voided})
	if slices.Contains(l.commands, "B Prepare") {
		t.Error("it pays out for an escrow that is about to be refunded")
	}
}

func TestListingsAreDatedInOrderThoughTheClockGoesBack(t *testing.T) {
	disk := vfs.NewMem()
	d := newDesk(t, disk)
	for fee := range protocol.Amount(2) {
		last := d.shown.Issued
		d.clock = d.clock.Add(time.Hour - 2*time.Hour*time.Duration(fee))
		if err := d.configure(settings(2 + fee)); err != nil || d.shown.Issued <= last {
			t.Errorf("a change of price is dated %v before the last (%v)", last.Sub(d.shown.Issued), err)
		}
	}
	l := newDesk(t, disk).shown
	if l.Issued <= d.shown.Issued || !d.config.Key.Public().Signed(l.Statement(), l.Signature) {
		t.Errorf("after a restart, its listing is unsigned, or dated %v before the last", d.shown.Issued.Sub(l.Issued))
	}
}

// An earlier run may have read the letter, and forwarded it to any ledger.
func TestAnOldEscrowThatComesAfterTheStreamIsLiveIsNotHandedBack(t *testing.T) {
	for cursor, old := range map[uint64]bool{7: true, 8: false} {
		d := newDesk(t, vfs.NewMem())
		d.accounts["A"].rebuilt = false
		d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Live: true, Older: 7})
		in := onA(protocol.PaymentID{1}, protocol.Prepare{Slot: protocol.Slot{Payer: "H"}, Payee: "C", Terms: protocol.Terms{Mode: protocol.Universal}})
		in.Cursor, d.requests = cursor, nil
		if d.show("A", in); (asked[*protocol.Void](d) == nil) != old || (asked[*protocol.Find](d) != nil) != old {
			t.Errorf("with cursor %d, it asks for %v", cursor, d.requests)
		}
	}
}

// The connector has paid out on B for an escrow on A. It loses its disk, and starts with a file that names only one of the two.
func TestAForwardedEscrowIsClaimedThoughItsLedgerAndTheDiskAreGone(t *testing.T) {
	for name, pair := range map[string]config.Pair{
		"control: both are named":  {From: "B", To: "A"},
		"the incoming one is gone": {From: "D", To: "B"},
		"the outgoing one is gone": {From: "A", To: "D"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			out := d.fund(d.propose(1, 102, 100, protocol.OK))
			in := d.forwards[out.Key].in
			out.State, out.Acceptance = protocol.Executed, accepted(out.Terms)
			d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "D"})
			d.join("D/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
			in.Route.Letters = [][]byte{[]byte("sealed under a key that its origin has dropped")} // Or it would name the outgoing ledger.
			pair.Rate = [2]uint64{1, 1}
			d.config.Connector.Pairs = []config.Pair{pair}
			l := start(t, d.config, false, vfs.NewMem(), d.clock, map[string]*protocol.Escrow{"A": &in, "B": &out})
			if !slices.Contains(l.commands, "A Claim") {
				t.Errorf("it has paid out on B, and its commands are %q", l.commands)
			}
		})
	}
}
