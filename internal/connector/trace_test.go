package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A restartedDesk has pairs between A, B and a third ledger, D. It died before it forwarded an escrow from A to B.
type restartedDesk struct {
	*truthfulLedgers
	in, out protocol.Escrow // The second is what forwarding it makes.
}

func (d *desk) restartWithAThirdLedger() {
	d.config.Network.Ledgers = append(d.config.Network.Ledgers, config.Ledger{ID: "D"})
	d.join("D/0", config.Replica, protocol.KeyFromSeed([32]byte{1}))
	d.config.Connector.Pairs = append(d.config.Connector.Pairs, config.Pair{From: "D", To: "B", Rate: [2]uint64{1, 1}})
	var err error
	if d.Connector, err = New(d.config, d.clock); err != nil {
		d.t.Fatal(err)
	}
}

func restartBesideAThirdLedger(t *testing.T, before func(*restartedDesk)) *restartedDesk {
	d := newDesk(t, vfs.NewMem())
	r := &restartedDesk{out: d.fund(d.propose(1, 102, 100, protocol.OK))}
	r.in = d.forwards[r.out.Key].in
	d.restartWithAThirdLedger()
	r.truthfulLedgers = &truthfulLedgers{core: d.Connector, now: d.clock, escrows: map[string]*protocol.Escrow{"A": &r.in}, streams: map[string]uint64{}}
	before(r)
	r.step("", nil)
	r.now = r.now.Add(500 * time.Millisecond)
	r.step("", nil)
	return r
}

func (r *restartedDesk) voided() *protocol.Escrow {
	return &protocol.Escrow{Prepare: protocol.Prepare{Slot: r.out.Slot}, State: protocol.Voided}
}

func TestAThirdLedgerCannotKeepAnOlderEscrowFromBeingForwarded(t *testing.T) {
	for name, before := range map[string]func(*restartedDesk){
		"control: it says that the slot is empty": func(*restartedDesk) {},
		"it is silent":                    func(r *restartedDesk) { r.silent = "D" },
		"it says that the slot is voided": func(r *restartedDesk) { r.escrows["D slot"] = r.voided() },
		"it makes up an escrow": func(r *restartedDesk) {
			r.escrows["D slot"] = &protocol.Escrow{Prepare: protocol.Prepare{Slot: r.out.Slot}}
		},
	} {
		if r := restartBesideAThirdLedger(t, before); !slices.Equal(r.commands, []string{"B Prepare"}) {
			t.Errorf("%s, and the connector's commands are %q", name, r.commands)
		}
	}
}

func TestThePaymentsOwnLedgersDecideThoughAThirdIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*restartedDesk)
		want   []string
	}{
		"it was forwarded":                 {func(r *restartedDesk) { r.escrows["B"] = &r.out }, nil},
		"its slot was voided":              {func(r *restartedDesk) { r.escrows["B slot"] = r.voided() }, []string{"A HandBack"}},
		"it was refused on its own ledger": {func(r *restartedDesk) { r.escrows["A slot"] = r.voided() }, nil},
	} {
		r := restartBesideAThirdLedger(t, func(r *restartedDesk) { r.silent = "D"; test.before(r) })
		if !slices.Equal(r.commands, test.want) {
			t.Errorf("%s, and the connector's commands are %q", name, r.commands)
		}
	}
}

// An earlier release handed back what it had voided on the incoming ledger, and that command may still be on its way.
func TestAnOlderEscrowWaitsForItsOwnLedger(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	in := d.forwards[d.fund(d.propose(1, 102, 100, protocol.OK)).Key].in
	d.restartWithAThirdLedger()
	d.prepare, d.askedOf = nil, map[*protocol.Request]string{}
	for _, ledger := range []string{"A", "B"} {
		d.step(ledger+"/0", &protocol.Leading{Term: 1})
	}
	d.show("B")
	d.show("A", in)
	answer := func(ledger string) {
		for _, r := range d.requests {
			if _, find := r.Body.(*protocol.Find); find && d.askedOf[r] == ledger {
				d.step(ledger, &protocol.Reply{Tag: r.Tag, Refusal: protocol.NotFound})
			}
		}
	}
	answer("B/0")
	d.clock = d.clock.Add(500 * time.Millisecond)
	if d.step("", nil); d.prepare != nil {
		t.Fatal("it forwarded without the incoming ledger's answer")
	}
	if answer("A/0"); d.prepare == nil {
		t.Error("it did not forward once it had that answer")
	}
}
