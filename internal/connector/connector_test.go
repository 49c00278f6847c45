package connector

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/earnings"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	wallet = "A/wallet"
	money  = 100_000
)

// A desk is one connector between ledgers A and B. The test plays both, and the wallet.
type desk struct {
	*Connector
	narrowed map[string]int
	t        *testing.T
	clock    protocol.Instant
	balance  protocol.Amount // On B.
	postbox  *protocol.Postbox
	proposed uint64

	streams   map[string]uint64
	answer    *protocol.Answer
	progress  *protocol.Progress
	shown     *protocol.Listing
	rooms     []protocol.Room // Of B.
	pledge    *protocol.Pledge
	allRooms  []protocol.Room
	prepare   *protocol.Prepare
	requests  []*protocol.Request
	askedOf   map[*protocol.Request]string // Unless it is nil.
	consented []*protocol.Consented
}

func settings(fee protocol.Amount) *config.ConnectorSettings {
	return &config.ConnectorSettings{MaxHold: config.Duration{Duration: time.Hour}, UniversalPercent: 100, Pairs: []config.Pair{
		{From: "A", To: "B", Rate: [2]uint64{101, 100}, Fee: fee}, {From: "B", To: "A", Rate: [2]uint64{100, 99}},
	}}
}

func newDesk(t *testing.T, disk vfs.FS) *desk {
	key := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
	network := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "A", CommitMS: 1e5}, {ID: "B", CommitMS: 1e5}}}
	for name, role := range map[string]config.Role{"A/0": config.Replica, "B/0": config.Replica, wallet: config.Wallet, "C": config.Connector} {
		network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: key(name).Public(), Ledger: name[:1]})
	}
	d := &desk{t: t, clock: 1e15, balance: money, postbox: protocol.NewPostbox(key(wallet)), streams: map[string]uint64{}, narrowed: map[string]int{}}
	err := network.Index()
	if err == nil {
		d.Connector, err = New(&config.Node{File: config.File{Name: "C", Data: "data", Connector: settings(1)}, Key: key("C"), Network: network}, d.clock)
	}
	if err != nil {
		t.Fatal(err)
	}
	d.Recall(disk)
	for _, ledger := range []string{"A", "B"} {
		d.step(ledger+"/0", &protocol.Leading{Term: 1})
		d.show(ledger)
	}
	d.step(wallet, &protocol.WatchListing{})
	return d
}

func (d *desk) step(from string, input any) {
	d.Step(d.clock, from, input)
	effects := d.Ready(d.clock)
	var echoes []node.Envelope
	for _, e := range effects.Send {
		switch m := e.Message.(type) {
		case *protocol.Echo:
			echoes = append(echoes, node.Envelope{To: e.To, Message: &protocol.Echo{Number: m.Number, Answer: true}})
		case *protocol.Narrow:
			d.narrowed[e.To] = m.Limit()
		case *protocol.Watch:
			d.streams[e.To] = m.Stream
		case *protocol.Answer:
			d.answer = m
		case *protocol.Consented:
			d.consented = append(d.consented, m)
		case *protocol.Progress:
			d.progress = m
		case *protocol.Room:
			d.allRooms = append(d.allRooms, *m)
			if m.Ledger == "B" {
				d.rooms = append(d.rooms, *m)
			}
		case *protocol.Pledge:
			d.pledge = m
		case *protocol.Listing:
			d.shown = m
		case *protocol.Request:
			if kept := keepTrace(m); kept != nil {
				echoes = append(echoes, node.Envelope{To: e.To, Message: kept})
				continue
			}
			d.requests = append(d.requests, m)
			if d.askedOf != nil {
				d.askedOf[m] = e.To
			}
			if p, ok := m.Body.(*protocol.Prepare); ok {
				d.prepare = p
			}
		}
	}
	for _, job := range slices.Clone(effects.Jobs) {
		result, _ := job()
		d.step("", result)
	}
	for _, e := range echoes { // The ledgers read all that they are sent at once.
		d.step(e.To, e.Message)
	}
}

// keepTrace answers the trace of a price, which is no payment's slot. It returns nil for any other request.
func keepTrace(m *protocol.Request) *protocol.Reply {
	if void, ok := m.Body.(*protocol.Void); ok {
		if e := (&protocol.Escrow{Prepare: protocol.Prepare{Slot: void.Slot, Note: void.Note}, State: protocol.Voided}); e.IsInscription() {
			return &protocol.Reply{Tag: m.Tag, Body: e}
		}
	}
	return nil
}

func (d *desk) show(ledger string, escrows ...protocol.Escrow) {
	d.step(ledger+"/0", &protocol.Changes{Stream: d.streams[ledger+"/0"], Live: true, Balance: d.balance, Escrows: escrows})
	for d.accounts[ledger] != nil && d.accounts[ledger].unchecked.Len() > 0 {
		d.step("", nil)
	}
}

// propose offers to pay in for out. The customer is both sender and receiver.
func (d *desk) propose(customer uint64, in, out protocol.Amount, want protocol.Refusal) *protocol.Propose {
	d.t.Helper()
	d.proposed++
	deadline := d.clock.Add(10*time.Second) + protocol.Instant(d.proposed)
	m := &protocol.Propose{
		Terms: protocol.Terms{Mode: protocol.Universal, Deadline: deadline, Receiver: receiver.Public().Key(), Details: protocol.Digest("test", &d.proposed)},
		In:    protocol.Hop{Ledger: "A", Payee: "C", Amount: in, Expiry: deadline.Add(time.Hour)},
		Leg: protocol.Leg{
			Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: out, Expiry: deadline}, Destination: "B", Sender: customer, Receiver: customer,
		},
	}
	if d.step(wallet, m); d.answer.Refusal != want {
		d.t.Fatalf("%d for %d: the answer is %q, and should be %q", in, out, d.answer.Refusal, want)
	}
	return m
}

// onA is an escrow on A, in a slot of its payment's own.
func onA(payment protocol.PaymentID, p protocol.Prepare) protocol.Escrow {
	p.Key = protocol.Hash(payment)
	return protocol.Escrow{ID: p.On("A"), Prepare: p}
}

// fund brings a proposal's escrow, and returns the one that the connector then prepares.
func (d *desk) fund(m *protocol.Propose) protocol.Escrow {
	d.t.Helper()
	in := onA(m.Terms.ID(), protocol.Prepare{
		Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry,
	})
	in.PreparedAt = d.clock
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
	d.prepare = nil
	if d.show("A", in); d.prepare == nil {
		d.t.Fatalf("it did not forward what it had agreed to: %+v", d.Status().Recent)
	}
	out := protocol.Escrow{ID: d.prepare.Slot.On("B"), Prepare: *d.prepare}
	d.balance -= out.Amount
	d.show("B", out)
	return out
}

var receiver = protocol.KeyFromSeed(protocol.KeyOf("receiver"))

func accepted(terms protocol.Terms) *protocol.Proof {
	return &protocol.Proof{Signature: receiver.Sign(terms.ID().Acceptance())}
}

func (d *desk) execute(out protocol.Escrow) {
	out.State, out.SettledAt = protocol.Executed, d.clock
	d.show("B", out)
}

// accept executes an escrow with its receiver's signature.
func (d *desk) accept(out protocol.Escrow) {
	out.Acceptance = accepted(out.Terms)
	d.execute(out)
}

// answerClaim has A answer the latest claim.
func (d *desk) answerClaim(refusal protocol.Refusal) {
	d.t.Helper()
	for _, r := range slices.Backward(d.requests) {
		if _, claim := r.Body.(*protocol.Claim); claim {
			d.step("A/0", &protocol.Reply{Tag: r.Tag, Refusal: refusal})
			return
		}
	}
	d.t.Fatal("it has made no claim")
}

func (d *desk) configure(s *config.ConnectorSettings) error {
	next := *d.config
	next.Connector = s
	err := d.Configure(d.clock, &next)
	d.step("", nil)
	return err
}

func TestPricesChangeAndPromisesStand(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	first, second := d.propose(1, 102, 100, protocol.OK), d.propose(1, 102, 100, protocol.OK)
	if err := d.configure(settings(5)); err != nil || d.shown.Pairs[0].Fee != 5 || !d.config.Key.Public().Signed(d.shown.Statement(), d.shown.Signature) {
		t.Fatalf("after a rise (%v), the wallet has %+v", err, d.shown)
	}
	d.propose(1, 102, 100, protocol.PriceTooLow)
	d.execute(d.fund(first))

	closed, dropped := settings(5), settings(5)
	closed.Pairs[0].Closed, dropped.Pairs = true, dropped.Pairs[1:]
	if err := d.configure(closed); err != nil || len(d.shown.Pairs) != 1 {
		t.Fatalf("after closing a pair (%v), the wallet has %+v", err, d.shown)
	}
	d.propose(1, 200, 100, protocol.NoSuchPair)
	out := d.fund(second)
	if err := d.configure(dropped); err == nil || !strings.Contains(err.Error(), "under way from A to B") {
		t.Errorf("dropping a pair that is in use: %v", err)
	}
	d.execute(out)
	if err := d.configure(dropped); err != nil {
		t.Errorf("dropping a pair that has settled: %v", err)
	}
}

func TestStatusShowsWhoHoldsWhatAndWhy(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	d.accept(d.fund(d.propose(1, 1011, 1000, protocol.OK)))
	d.answerClaim(protocol.OK)
	since := d.clock.Time()
	d.fund(d.propose(7, 30_000, 20_000, protocol.OK))
	d.clock = d.clock.Add(time.Second)
	d.fund(d.propose(7, 3000, 2000, protocol.OK))
	d.propose(7, 9000, 8000, protocol.OverLimit)
	d.propose(2, 600, 500, protocol.OK)

	s := d.Status()
	b := s.Accounts[1]
	if b.Locked != 22_000 || b.Reserved != 500 || b.Free != money-23_500 || len(b.Holders) != 3 {
		t.Fatalf("the account: %+v", b)
	}
	if h := b.Holders[1]; h.Kind != "sender" || h.Name != party(wallet, 7) || h.Amount != 22_000 || h.Payments != 2 || h.Since != since {
		t.Errorf("the holder: %+v", h)
	}
	if r := s.Recent[0]; s.Refusals[protocol.OverLimit] != 1 || r.Amount != 8000 || r.Reputation != "heavy" || r.Full != "corridor" {
		t.Errorf("the refusal: %+v", r)
	}
	if want := []Earnings{{From: "A", To: "B", Executed: 1, Received: earnings.TotalOf(1011), Paid: earnings.TotalOf(1000), Margin: earnings.TotalOf(11)}}; !slices.Equal(s.Earnings, want) {
		t.Errorf("the earnings: %+v", s.Earnings)
	}

	off := settings(1)
	off.Limits.Off = true
	if err := d.configure(off); err != nil {
		t.Fatal(err)
	}
	d.propose(7, 9000, 8000, protocol.OK)
}

func TestRecordsOutliveARestart(t *testing.T) {
	disk := vfs.NewMem()
	d := newDesk(t, disk)
	d.execute(d.fund(d.propose(1, 2000, 1000, protocol.OK)))
	d.clock = d.clock.Add(archiveEvery)
	d.step("", nil)
	for want, disk := range map[protocol.Refusal]vfs.FS{protocol.OK: disk, protocol.OverLimit: vfs.NewMem()} {
		d = newDesk(t, disk)
		d.fund(d.propose(7, 60_000, 50_000, protocol.OK))
		d.propose(1, 4000, 2000, want) // Too much for a light newcomer.
	}
}

func TestAProposalLapsesThoughTheClockWasAhead(t *testing.T) {
	d := newDesk(t, vfs.NewMem())
	for _, r := range d.requests { // Or the ledgers would seem slow.
		d.step("A/0", &protocol.Reply{Tag: r.Tag})
		d.step("B/0", &protocol.Reply{Tag: r.Tag})
	}
	d.clock = d.clock.Add(time.Hour)
	d.propose(1, 102, 100, protocol.OK)
	d.clock = d.clock.Add(holdTime - time.Hour)
	if d.step("", nil); d.accounts["B"].reserved != 0 {
		t.Error("it keeps the money aside for the hour")
	}
}
