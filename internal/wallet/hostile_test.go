package wallet

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A counter is the wallet of ledger A. The test plays everybody else: ledgers A and B,
// B's wallet, the notary N, and the connectors "honest", "cheap" and "1".
type counter struct {
	*Wallet
	t    *testing.T
	sent []wire.Value // Since the last step.
}

const clock protocol.Instant = 1e15

func key(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }

var committee = protocol.Committee{Members: []protocol.PublicKey{key("N").Public()}}

func newCounter(t *testing.T) *counter {
	network := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "A", CommitMS: 100}, {ID: "B", CommitMS: 100}}}
	for role, names := range map[config.Role][]string{
		config.Replica: {"A/0", "B/0"}, config.Wallet: {"A/wallet", "B/wallet"}, config.Notary: {"N"}, config.Connector: {"honest", "cheap", "1"},
	} {
		for _, name := range names {
			network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: key(name).Public(), Ledger: name[:1]})
		}
	}
	file := config.File{
		Name: "A/wallet", Wallet: &config.WalletSettings{Customers: 10},
		Trust: &config.Trust{Notaries: map[string]protocol.PublicKey{"N": key("N").Public()}},
	}
	c, err := &counter{t: t}, network.Index()
	if err == nil {
		c.Wallet, err = New(&config.Node{File: file, Key: key("A/wallet"), Network: network}, clock)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.step("A/0", &protocol.Leading{Term: 1})
	c.show()
	c.list("B/wallet")
	c.list("honest", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 5})
	return c
}

func (c *counter) step(from string, inputs ...any) {
	for _, input := range inputs {
		c.Step(clock, from, input)
	}
	c.sent = nil
	for _, e := range c.Ready(clock).Send {
		c.sent = append(c.sent, e.Message)
	}
}

func (c *counter) show(escrows ...protocol.Escrow) {
	c.step("A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: escrows})
}

func (c *counter) list(name string, pairs ...protocol.Pair) {
	l := &protocol.Listing{Pairs: pairs}
	l.Signature = key(name).Sign(l.Statement())
	c.step(name, l)
	c.market.peers[name].rooms[lane{ledger: "B"}] = room{amount: 1 << 40} // So that no payment waits for a look at its balance.
}

func sent[T wire.Value](c *counter) (messages []T) {
	for _, m := range c.sent {
		if m, ok := m.(T); ok {
			messages = append(messages, m)
		}
	}
	return messages
}

func (c *counter) pay(sender, key, receiver string) *client.Error {
	return c.Pay(client.Order{Key: key, Sender: sender, Receiver: receiver, Amount: 10, MaxCost: 20, Mode: client.Universal}, nil)
}

// agree has everybody say yes, and returns the wallet's request for the first hop.
func (c *counter) agree() (tag uint64, prepare *protocol.Prepare) {
	c.t.Helper()
	for tag, q := range c.questions {
		c.Step(clock, q.to.Name, &protocol.Answer{Tag: tag, Room: 1000, Share: 1000})
	}
	c.step("")
	for _, r := range sent[*protocol.Request](c) {
		if prepare, ok := r.Body.(*protocol.Prepare); ok {
			return r.Tag, prepare
		}
	}
	c.t.Fatal("it prepared nothing")
	return 0, nil
}

func charter(until protocol.Instant) *protocol.Charter {
	vote := func(h protocol.Hash) []protocol.Vote { return []protocol.Vote{{Signature: key("N").Sign(h)}} }
	id := committee.ID()
	return &protocol.Charter{Committee: committee, Founders: vote(id.Founding()), Until: until, Renewers: vote(id.Renewal(until))}
}

// madeUp is a payment that B's wallet says is on its way.
func madeUp(receiver string) (protocol.Terms, protocol.Details) {
	d := protocol.Details{Sender: protocol.Address{Ledger: "B", Account: "0"}, Receiver: protocol.Address{Ledger: "A", Account: receiver}, Amount: 1}
	return protocol.Terms{
		Mode: protocol.Atomic, Committee: committee.ID(), Deadline: clock.Add(time.Minute), Receiver: key("A/wallet").Public(), Details: d.Digest(),
	}, d
}

func TestAConnectorWithNoAccountCannotFailOurPayments(t *testing.T) {
	c := newCounter(t)
	c.list("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1})
	for _, key := range []string{"first", "second"} {
		c.pay("A:0", key, "B:0")
		tag, prepare := c.agree()
		if key == "first" && prepare.Payee == "cheap" {
			c.step("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.UnknownAccount})
			_, prepare = c.agree()
		}
		if prepare.Payee != "honest" {
			t.Errorf("the %s payment goes by %s", key, prepare.Payee)
		}
	}
}

func TestAnswersAboutAnotherRouteAreDropped(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	c.step("honest", &protocol.Progress{Payment: prepare.Terms.ID(), Refusal: protocol.NoLiquidity})
	probe := sent[*protocol.Request](c)[0]
	c.step("B/0", &protocol.Leading{Term: 1})
	n := c.attempts[prepare.Terms.ID()].note
	onward := &protocol.Sighting{Found: true, Payee: "0", Amount: 10, Expiry: n.Hops[1].Expiry}
	c.step("B/0", &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: onward})

	// The slot was filled before the wallet started, by way of one more connector.
	n.Hops = append(n.Hops[:2:2], n.Hops[1])
	prepare.Note = wire.Encode(&n)
	c.show(protocol.Escrow{Prepare: *prepare})
	c.step("A/0", &protocol.Reply{Tag: probe.Tag, Body: &protocol.Sighting{Found: true}})
	if len(c.sent) > 0 {
		t.Errorf("it acted on them: %+v", c.sent)
	}
}

func TestAConnectorCannotTakeACustomersName(t *testing.T) {
	c := newCounter(t)
	c.list("A/wallet")
	c.pay("A:0", "k", "A:1")
	_, prepare := c.agree()
	if c.show(protocol.Escrow{ID: prepare.On("A"), Prepare: *prepare}); len(c.Offers("A:1")) != 1 {
		t.Error("the customer got no offer")
	}
	if len(c.Offers("A:0")) > 0 {
		t.Error("another customer's call makes a view of it")
	}
}

func TestAForgedNoteIsNoPayment(t *testing.T) {
	c := newCounter(t)
	transfer := protocol.Escrow{State: protocol.Executed, Prepare: protocol.Prepare{Slot: protocol.Slot{Payer: "watched"}, Amount: 1}}
	for _, hops := range [][]protocol.Hop{nil, {{}}} {
		transfer.Note = wire.Encode(&note{Order: order{Sender: "watched", Amount: 1000}, Hops: hops})
		if c.show(transfer); c.ends(&transfer)[0].Amount != 1 {
			t.Errorf("it shows %+v", c.ends(&transfer))
		}
	}
}

func TestWithdrawalsAreBounded(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	terms, details := madeUp("0")
	huge := protocol.Invitation{Details: details, Ledgers: []string{strings.Repeat("x", 1<<20)}}
	if c.step("B/wallet", &protocol.Withdraw{Terms: terms, Invitation: huge}); len(c.sent)+len(c.offers) > 0 {
		t.Error("it kept a megabyte, and passed it on")
	}
	withdraw := &protocol.Withdraw{Terms: terms, Invitation: protocol.Invitation{Details: details}}
	c.step("B/wallet", withdraw)
	c.answerBars(protocol.OK)
	submits := len(sent[*protocol.Submit](c))
	for range 2 * withdrawalBurst {
		c.step("B/wallet", withdraw)
		submits += len(sent[*protocol.Submit](c))
	}
	if submits != withdrawalBurst/2 {
		t.Errorf("for one sender, it spent %d of its quota with the notary", submits)
	}
}

func lastHop(terms protocol.Terms, details protocol.Details) protocol.Escrow {
	e := protocol.Escrow{Prepare: protocol.Prepare{Payee: "0", Amount: details.Amount, Terms: terms}}
	letter := protocol.NewPostbox(key("B/wallet")).Seal(terms.Receiver, terms.ID(), e.ID, &protocol.Invitation{Details: details})
	e.Route = protocol.Route{Origin: "B/wallet", Letters: [][]byte{letter}}
	return e
}

func TestASenderCannotKeepTheVerdictFromOurLedger(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	c.SetAutoAccept("0", true)
	terms, details := madeUp("0")
	if c.show(lastHop(terms, details)); !slices.Contains(sent[*protocol.Submit](c)[0].Ledgers, "A") {
		t.Error("the notaries are not asked to tell it")
	}
}

func TestMadeUpReceiversCostFewReads(t *testing.T) {
	c := newCounter(t)
	c.step("B/wallet", charter(clock.Add(time.Hour)))
	invite := func(receiver string) {
		terms, details := madeUp(receiver)
		c.step("B/wallet", &protocol.Invite{Terms: terms, Details: details})
	}
	const before = 1 // The starting wallet's read of its history.
	for i := range 2 * maxLookups {
		invite(fmt.Sprint("nobody", i))
	}
	if invite("0"); c.home.Pending() != before+maxLookups/2 || sent[*protocol.Answer](c)[0].Refusal != protocol.OK {
		t.Errorf("%d reads are waiting, and a real customer gets %+v", c.home.Pending(), c.sent[0])
	}
}

func TestFewSignaturesAreCheckedForAPest(t *testing.T) {
	c := newCounter(t)
	forged := charter(clock.Add(time.Hour))
	forged.Until++
	if c.step("cheap", forged, charter(clock.Add(time.Hour))); len(c.charters) > 0 {
		t.Error("it went on checking a forger's charters")
	}
	if c.step("B/wallet", charter(clock.Add(time.Hour))); len(c.charters) != 1 {
		t.Error("it stopped checking everyone's")
	}
	for fee := range protocol.Amount(2 * listingBurst) {
		c.list("cheap", protocol.Pair{Fee: fee})
	}
	if fee := c.market.peers["cheap"].listing.Pairs[0].Fee; fee != listingBurst-1 {
		t.Errorf("it took %d listings at once", fee+1)
	}
}

func TestOneSenderCannotMakeTheWalletBusy(t *testing.T) {
	c := newCounter(t)
	for i := 0; c.pay("A:0", fmt.Sprint(i), "Z:0") == nil; i++ {
	}
	if refusal := c.pay("A:1", "k", "B:0"); refusal != nil {
		t.Error(refusal)
	}
}

func TestHearsayIsNeitherForgedNorRolledBack(t *testing.T) {
	c := newCounter(t)
	for _, told := range []struct {
		signer       string
		issued, want protocol.Instant
	}{{"cheap", 2, 2}, {"cheap", 1, 2}, {"B/wallet", 4, 2}, {"cheap", 3, 3}} {
		l := protocol.Listing{Issued: told.issued}
		l.Signature = key(told.signer).Sign(l.Statement())
		c.step("B/wallet", &protocol.Hearsay{Connector: "cheap", Listing: l})
		if p := c.market.peers["cheap"]; p.listing.Issued != told.want || p.reachable() {
			t.Errorf("after %v, it has listing %d, and the connector is reachable: %v", told, p.listing.Issued, p.reachable())
		}
	}
}

func TestAnotherLedgerCannotSpoilATrace(t *testing.T) {
	c := newCounter(t)
	c.pay("A:0", "k", "B:0")
	_, prepare := c.agree()
	err := errors.New("no answer")
	c.Trace("A:0", "k", func(p client.Payment, _ *client.Error) { _, err = json.Marshal(p) })
	c.step("")
	answer := func(ledger string, body wire.Value) {
		c.step(ledger, &protocol.Reply{Tag: sent[*protocol.Request](c)[0].Tag, Body: body})
	}
	answer("A/0", &protocol.Escrow{Prepare: *prepare})
	answer("A/0", &protocol.Sighting{Found: true})
	c.step("B/0", &protocol.Leading{Term: 1})
	if answer("B/0", &protocol.Sighting{Found: true, PreparedAt: 1 << 62, SettledAt: -1 << 62}); err != nil {
		t.Error(err)
	}
}

// A ledger refuses escrows to a payee that leaves its changes unread, and the payee can go on agreeing.
func TestAConnectorThatTheLedgerWillNotPayCannotFailOurPayments(t *testing.T) {
	c := newCounter(t)
	c.list("cheap", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1})
	c.list("1", protocol.Pair{From: "A", To: "B", Num: 1, Den: 1, Fee: 6})
	c.pay("A:0", "k", "B:0")
	for _, want := range []string{"cheap", "honest"} {
		tag, prepare := c.agree()
		if prepare.Payee != want {
			t.Fatalf("it pays %s, not %s", prepare.Payee, want)
		}
		c.step("A/0", &protocol.Reply{Tag: tag, Refusal: protocol.OverLimit})
	}
	if len(c.questions) > 0 {
		t.Error("it goes on asking, though the limit must be the sender's own")
	}
}
