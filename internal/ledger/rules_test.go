package ledger

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/ledger/server/questions"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func with[T any](v *T, change func(*T)) *T {
	change(v)
	return v
}

func (c *cluster) wantBalance(account string, available, held protocol.Amount) {
	c.t.Helper()
	got := c.member("operator").ok(&protocol.GetBalance{Account: account}).(*protocol.Balance)
	if got.Available != available || got.Held != held {
		c.t.Fatalf("%s has %d available and %d held, and not %d and %d", account, got.Available, got.Held, available, held)
	}
}

func (c *cluster) wantState(p *protocol.Prepare, state protocol.State) *protocol.Escrow {
	c.t.Helper()
	e := c.member("operator").ok(&protocol.Find{Payer: p.Payer, Key: p.Key}).(*protocol.Escrow)
	if e.State != state {
		c.t.Fatalf("the escrow is %v, and not %v", e.State, state)
	}
	return e
}

func TestEveryRefusalChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	later := c.now.Add(time.Hour)
	universal := func(key string) *protocol.Prepare { return escrow(protocol.Universal, slot("1", key), "carol", later) }
	atomic := func(key string) *protocol.Prepare { return escrow(protocol.Atomic, slot("1", key), "carol", later) }
	changed := func(p *protocol.Prepare, change func(*protocol.Prepare)) wire.Value { return with(p, change) }
	transfer := func(payer, payee string, amount protocol.Amount) wire.Value {
		return &protocol.Transfer{Slot: slot(payer, "new"), Payee: payee, Amount: amount}
	}
	forged := func(change func(*protocol.Verdicts)) wire.Value {
		return with(ours.decide(true, atomic("atomic").Terms), change)
	}
	for _, command := range []wire.Value{
		ours.charter(later), overlapping.charter(later), atomic("atomic"), universal("held"), universal("executed"),
		claim(universal("executed")), universal("refunded"), &protocol.Void{Slot: slot("1", "voided")},
	} {
		c.member("wallet").ok(command)
	}
	c.member("carol").ok(&protocol.HandBack{Escrow: universal("refunded").On("L")})
	before := c.export(c.leader())

	type P = protocol.Prepare
	for _, test := range []struct {
		name, caller string
		request      wire.Value
		want         protocol.Refusal
	}{
		{"no body", "wallet", nil, protocol.Malformed},
		{"not a request", "wallet", &protocol.Hello{}, protocol.Malformed},
		{"open by a customer", "wallet", &protocol.Open{Account: "new", Owner: pub("wallet")}, protocol.NotAuthorized},
		{"open the mint", "operator", &protocol.Open{Account: protocol.Mint, Owner: pub("wallet")}, protocol.Malformed},
		{"open for nobody", "operator", &protocol.Open{Account: "new"}, protocol.Malformed},
		{"open a customer's account", "operator", &protocol.Open{Account: "99", Owner: pub("mallory")}, protocol.AccountExists},

		{"spend another's money", "mallory", transfer("1", "carol", 1), protocol.NotAuthorized},
		{"spend as the operator", "operator", transfer("1", "carol", 1), protocol.NotAuthorized},
		{"spend as a watcher", "standby", transfer("carol", "1", 1), protocol.NotAuthorized},
		{"issue as a customer", "wallet", transfer(protocol.Mint, "1", 1), protocol.NotAuthorized},
		{"redeem as a customer", "wallet", transfer("1", protocol.Mint, 1), protocol.NotAuthorized},
		{"redeem a customer's money", "operator", transfer("1", protocol.Mint, 1), protocol.NotAuthorized},
		{"from beyond the customers", "wallet", transfer("100", "1", 1), protocol.UnknownAccount},
		{"from another spelling", "wallet", transfer("01", "1", 1), protocol.UnknownAccount},
		{"to nobody", "wallet", transfer("1", "nobody", 1), protocol.UnknownAccount},
		{"nothing", "wallet", transfer("1", "2", 0), protocol.BadAmount},
		{"less than nothing", "wallet", transfer("1", "2", -1), protocol.BadAmount},
		{"above the limit", "operator", transfer(protocol.Mint, "2", protocol.MaxAmount+1), protocol.BadAmount},
		{"money that is held", "wallet", transfer("1", "2", opening-29), protocol.InsufficientFunds},
		{"transfer in a used slot", "wallet", &protocol.Transfer{Slot: slot("1", "held"), Payee: "carol", Amount: 10}, protocol.KeyReused},

		{"prepare for another", "carol", universal("new"), protocol.NotAuthorized},
		{"prepare too much", "wallet", changed(universal("new"), func(p *P) { p.Amount = opening }), protocol.InsufficientFunds},
		{"prepare a debt", "wallet", changed(universal("new"), func(p *P) { p.Amount = -1 }), protocol.BadAmount},
		{"prepare for nobody", "wallet", changed(universal("new"), func(p *P) { p.Payee = "nobody" }), protocol.UnknownAccount},
		{"prepare from the mint", "operator", changed(universal("new"), func(p *P) { p.Payer = protocol.Mint }), protocol.Malformed},
		{"long note", "wallet", changed(universal("new"), func(p *P) { p.Note = make([]byte, protocol.MaxNote+1) }), protocol.Malformed},
		{"long letter", "wallet", changed(universal("new"), func(p *P) { p.Route.Letters = [][]byte{make([]byte, protocol.MaxLetter+1), nil} }), protocol.Malformed},
		{"long last letter", "wallet", changed(universal("new"), func(p *P) { p.Route.Letters = [][]byte{make([]byte, protocol.MaxLastLetter+1)} }), protocol.Malformed},
		{"long route", "wallet", changed(universal("new"), func(p *P) { p.Route.Letters = make([][]byte, protocol.MaxHops+1) }), protocol.Malformed},
		{"no condition", "wallet", changed(universal("new"), func(p *P) { p.Terms.Mode = protocol.Plain }), protocol.BadTerms},
		{"universal with no expiry", "wallet", changed(universal("new"), func(p *P) { p.Expiry = 0 }), protocol.BadTerms},
		{"atomic with an expiry", "wallet", changed(atomic("new"), func(p *P) { p.Expiry = later }), protocol.BadTerms},
		{"past its expiry", "wallet", changed(universal("new"), func(p *P) { p.Expiry = epoch }), protocol.Expired},
		{"past its deadline", "wallet", changed(atomic("new"), func(p *P) { p.Terms.Deadline = epoch }), protocol.Expired},
		{"beyond the charter", "wallet", changed(atomic("new"), func(p *P) { p.Terms.Deadline++ }), protocol.NoCharter},
		{"unknown committee", "wallet", changed(atomic("new"), func(p *P) { p.Terms.Committee[0]++ }), protocol.NoCharter},
		{"other amount", "wallet", changed(universal("held"), func(p *P) { p.Amount++ }), protocol.KeyReused},
		{"other payee", "wallet", changed(universal("executed"), func(p *P) { p.Payee = "2" }), protocol.KeyReused},
		{"other terms", "wallet", changed(universal("refunded"), func(p *P) { p.Terms.Deadline++ }), protocol.KeyReused},
		{"other expiry", "wallet", changed(universal("held"), func(p *P) { p.Expiry++ }), protocol.KeyReused},
		{"voided slot", "wallet", universal("voided"), protocol.KeyReused},
		{"retry while held", "wallet", changed(universal("held"), func(p *P) { p.Attempt = 1 }), protocol.AttemptOutOfOrder},
		{"retry once paid", "wallet", changed(universal("executed"), func(p *P) { p.Attempt = 1 }), protocol.AttemptOutOfOrder},
		{"skip an attempt", "wallet", changed(universal("refunded"), func(p *P) { p.Attempt = 2 }), protocol.AttemptOutOfOrder},
		{"too many attempts", "wallet", changed(universal("new"), func(p *P) { p.Attempt = protocol.MaxAttempts }), protocol.Malformed},
		{"void another's slot", "carol", &protocol.Void{Slot: slot("1", "new")}, protocol.NotAuthorized},

		{"claim nothing", "carol", claim(universal("new")), protocol.NotFound},
		{"claim with another's receipt", "carol", &protocol.Claim{Escrow: universal("held").On("L"), Signature: claim(universal("executed")).Signature}, protocol.BadSignature},
		{"claim for another payment", "carol", &protocol.Claim{Escrow: universal("held").On("L"), Payment: new(protocol.PaymentID)}, protocol.NotFound},
		{"claim again for another payment", "carol", &protocol.Claim{Escrow: universal("executed").On("L"), Payment: new(protocol.PaymentID)}, protocol.NotFound},
		{"claim again with a forgery", "carol", &protocol.Claim{Escrow: universal("executed").On("L")}, protocol.BadSignature},
		{"claim a refund", "carol", claim(universal("refunded")), protocol.AlreadyRefunded},
		{"claim with no verdict", "carol", claim(atomic("atomic")), protocol.WrongMode},
		{"hand back nothing", "carol", &protocol.HandBack{Escrow: universal("new").On("L")}, protocol.NotFound},
		{"take back", "wallet", &protocol.HandBack{Escrow: universal("held").On("L")}, protocol.NotAuthorized},
		{"hand back as a watcher", "standby", &protocol.HandBack{Escrow: universal("held").On("L")}, protocol.NotAuthorized},
		{"hand back with no verdict", "carol", &protocol.HandBack{Escrow: atomic("atomic").On("L")}, protocol.WrongMode},
		{"hand back once paid", "carol", &protocol.HandBack{Escrow: universal("executed").On("L")}, protocol.AlreadyExecuted},

		{"charter of strangers", "wallet", newCommittee("mallory").charter(later), protocol.UntrustedCommittee},
		{"charter of f+1 who are not notaries", "wallet", newCommittee("n0", "n1", "carol", "mallory").charter(later), protocol.UntrustedCommittee},
		{"charter stretched", "wallet", with(ours.charter(later), func(c *protocol.Charter) { c.Until++ }), protocol.BadCertificate},
		{"charter of two", "wallet", newCommittee("n0", "n1").charter(later), protocol.BadCertificate},
		{"seal of f+1", "mallory", forged(func(v *protocol.Verdicts) { v.Seal.Votes = v.Seal.Votes[:2] }), protocol.BadCertificate},
		{"seal not unanimous", "mallory", forged(func(v *protocol.Verdicts) { v.Seal.Fast, v.Seal.Height = true, 0 }), protocol.BadCertificate},
		{"verdict turned round", "mallory", forged(func(v *protocol.Verdicts) { v.Leaves[0].Execute = false }), protocol.BadCertificate},
		{"verdict of no charter", "n0", newCommittee("n0").decide(true, atomic("atomic").Terms), protocol.NoCharter},
		{"verdict of an overlapping committee", "n4", overlapping.decide(true, atomic("atomic").Terms), protocol.OK},
		{"verdict on a universal escrow", "n0", ours.decide(false, universal("held").Terms), protocol.OK},

		{"another's balance", "carol", &protocol.GetBalance{Account: "1"}, protocol.NotAuthorized},
		{"nobody's balance", "carol", &protocol.GetBalance{Account: "nobody"}, protocol.UnknownAccount},
		{"another's escrow", "carol", &protocol.Find{Payer: "1", Key: universal("held").Key}, protocol.NotAuthorized},
		{"an empty slot", "wallet", &protocol.Find{Payer: "1"}, protocol.NotFound},
		{"another's history", "mallory", &protocol.History{Account: "1"}, protocol.NotAuthorized},
		{"export", "wallet", &protocol.Export{}, protocol.NotAuthorized},
		{"export balances", "wallet", &protocol.ExportBalances{}, protocol.NotAuthorized},
	} {
		if got := c.member(test.caller).ask(test.request).Refusal; got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
		if !reflect.DeepEqual(c.export(c.leader()), before) {
			t.Fatalf("%s changed the escrows", test.name)
		}
	}
	c.wantBalance("1", opening-30, 20)
	c.wantBalance("carol", opening+10, 0)
}

func TestOneExpelledMemberDoesNotEndACommittee(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	later := c.now.Add(time.Hour)
	c.member("wallet").ok(newCommittee("n0", "n1", "n2", "expelled").charter(later))
}

func TestABarOutlastsRestartsAndThenRunsOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	paying := func(receiver string) *protocol.Prepare {
		p := escrow(protocol.Universal, slot("carol", receiver), "1", epoch.Add(time.Hour))
		p.Terms.Receiver, p.Terms.Deadline = pub(receiver).Key(), epoch.Add(90*time.Second)
		return p
	}
	p := paying("wallet")
	for _, caller := range []string{"wallet", "mallory"} { // One is not the receiver, and the other is no wallet.
		if got := c.member(caller).ask(&protocol.Bar{Terms: paying("mallory").Terms}).Refusal; got != protocol.NotAuthorized {
			t.Errorf("%s got %q", caller, got)
		}
	}
	c.member("carol").ok(paying("mallory"))
	c.member("wallet").ok(&protocol.Bar{Terms: p.Terms})

	restart := func() {
		c.pay(200) // Past a checkpoint.
		for _, h := range c.replicas {
			c.powerOff(h, 0)
		}
		c.up()
	}
	c.pass(140 * time.Second)
	restart()
	if got := c.member("carol").ask(p).Refusal; got != protocol.Withdrawn {
		t.Errorf("the barred payment got %q", got)
	}
	probe := &protocol.Probe{Escrow: p.On("L"), Payment: p.Terms.ID()}
	if s := c.member("mallory").ok(probe).(*protocol.Sighting); s.Found || s.State != protocol.Voided {
		t.Errorf("its sender would see %+v", s)
	}
	c.pass(protocol.BarTime)
	restart()
	if got := c.member("wallet").ask(&protocol.Bar{Terms: p.Terms}).Refusal; got != protocol.Expired {
		t.Errorf("a bar after the deadline got %q", got)
	}
	c.member("carol").ok(p)
}

func TestABarMarksAHeldEscrowThatNeedsConsents(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.member("carol").ok(ours.charter(epoch.Add(time.Hour)))
	for _, name := range []string{"barred", "not barred", "hop by hop"} {
		p := escrow(protocol.Atomic, slot("carol", name), "1", epoch.Add(time.Minute))
		p.Terms.Receiver, p.Amount = pub("wallet").Key(), protocol.Amount(len(name))
		if name != "hop by hop" {
			p.Terms.Consents[0] = 1
		}
		if c.member("carol").ok(p); name != "not barred" {
			c.member("wallet").ok(&protocol.Bar{Terms: p.Terms})
		}
	}
	var marked []protocol.Amount
	c.member("wallet").client.Watch(protocol.Watch{After: protocol.Present, Held: true}, func(m *protocol.Changes) {
		for _, e := range m.Escrows {
			if e.Barred {
				marked = append(marked, e.Amount)
			}
		}
	})
	c.member("wallet").flush()
	if c.pass(time.Second); len(marked) != 1 || int(marked[0]) != len("barred") {
		t.Errorf("the escrows of %v are marked", marked)
	}
}

func receive(offers ...protocol.Offered) *protocol.Receive { return &protocol.Receive{Offers: offers} }

func TestOnlyTheFirstRecordOfAPaymentIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	record := func(key, note string) protocol.Void { return protocol.Void{Slot: slot("1", key), Note: []byte(note)} }
	if told := c.member("wallet").ok(&protocol.Receive{Records: []protocol.Void{record("a", "first")}}); told != nil {
		t.Errorf("for a new record, the wallet is told %+v", told)
	}
	r, _ := c.member("wallet").ok(&protocol.Receive{Records: []protocol.Void{record("b", "new"), record("a", "second")}}).(*protocol.Received)
	if r == nil || len(r.Filled) != 1 || r.Filled[0].Slot != slot("1", "a") || string(r.Filled[0].Note) != "first" {
		t.Errorf("the wallet is told %+v", r)
	}
}

func TestAnOffersConsentsLastAsLongAsItsEscrow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).up()
	c.member("carol").ok(ours.charter(epoch.Add(time.Hour)))
	p := escrow(protocol.Atomic, slot("carol", "offered"), "1", epoch.Add(time.Minute))
	p.Terms.Consents[0] = 1
	c.member("carol").ok(p)
	offer := protocol.Offered{Escrow: p.On("L"), Consents: []protocol.Consent{{Link: protocol.Hash{7}}}}
	c.member("carol").want(protocol.NotAuthorized, receive(offer))
	c.member("wallet").want(protocol.Malformed, receive(protocol.Offered{Escrow: offer.Escrow, Consents: make([]protocol.Consent, protocol.MaxHops)}))
	c.member("wallet").ok(receive(offer))
	restart := func() {
		c.pay(200) // Past a checkpoint.
		c.powerOff(c.replicas[0], 0)
		c.up()
	}
	restart()
	seen := c.member("wallet").watch(protocol.Watch{After: protocol.Present, Held: true}, nil)
	if c.pass(time.Second); !reflect.DeepEqual(seen[offer.Escrow].Consents, offer.Consents) {
		t.Errorf("the wallet is shown %+v", seen[offer.Escrow].Consents)
	}
	c.member("wallet").ok(ours.decide(false, p.Terms))
	restart()
	if r, _ := c.member("wallet").ok(receive(offer)).(*protocol.Received); r == nil || len(r.Unkept) != 1 {
		t.Errorf("for an escrow that has settled, the wallet is told %+v", r)
	}
}

func TestTheOperatorIssuesAndRedeems(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.genesis.Accounts[0].Balance = math.MaxInt64 - 100*opening - 500
	operator := c.up().member("operator")
	for range 2 { // Each is safe to repeat.
		operator.ok(&protocol.Open{Account: "vault", Owner: pub("operator")})
		operator.ok(&protocol.Transfer{Slot: slot(protocol.Mint, 1), Payee: "vault", Amount: 500})
		operator.ok(&protocol.Transfer{Slot: slot("vault", 1), Payee: "7", Amount: 100})
		operator.ok(&protocol.Transfer{Slot: slot("vault", 2), Payee: protocol.Mint, Amount: 150})
	}
	operator.want(protocol.Overflow, &protocol.Transfer{Slot: slot(protocol.Mint, 2), Payee: "vault", Amount: 151})
	c.wantBalance("vault", 250, 0)
	c.wantBalance("7", opening+100, 0)
	if s := operator.ok(&protocol.GetStatus{}).(*protocol.Status); s.Issued != math.MaxInt64-150 || s.Available != s.Issued {
		t.Fatalf("the operator is shown %+v", s)
	}
	if s := c.member("wallet").ok(&protocol.GetStatus{}).(*protocol.Status); s.Issued != 0 || !s.Serving {
		t.Fatalf("a customer is shown %+v", s)
	}
	if got := operator.ok(&protocol.ExportBalances{After: "7"}).(*protocol.Balances).Accounts; len(got) != 2 || got[1].Account != "vault" {
		t.Fatalf("the accounts after 7 are %+v", got)
	}
}

func TestAUniversalEscrowIsClaimedOrElseExpires(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, expiry := c.member("wallet"), c.now.Add(time.Second)
	claimed, left := escrow(protocol.Universal, slot("1", 1), "carol", expiry), escrow(protocol.Universal, slot("1", 2), "carol", expiry)
	if wallet.ok(claimed) != nil || wallet.ok(claimed) == nil {
		t.Fatal("only a repeated Prepare should be answered with the escrow")
	}
	wallet.ok(left)
	c.wantBalance("1", opening-20, 20)
	c.member("standby").ok(claim(claimed))

	c.pass(2 * time.Second)
	if e := c.wantState(left, protocol.Refunded); e.SettledAt < expiry || e.SettledAt.Sub(expiry) > 20*ms || e.Acceptance != nil {
		t.Fatalf("it was refunded %v after its expiry, with the signature %v", e.SettledAt.Sub(expiry), e.Acceptance)
	}
	c.member("carol").ok(claim(claimed)) // A late retry still says that it succeeded.
	c.member("carol").want(protocol.AlreadyRefunded, claim(left))
	c.wantBalance("1", opening-10, 0)
	c.wantBalance("carol", opening+10, 0)

	left.Attempt, left.Expiry = 1, c.now.Add(time.Hour)
	wallet.ok(left)
	if e := wallet.ok(&protocol.Void{Slot: left.Slot}).(*protocol.Escrow); e.State != protocol.Prepared || c.wantState(left, protocol.Prepared).Attempt != 1 {
		t.Fatalf("a Void that came second left %+v", e)
	}
}

func TestAClaimOfAnEscrowNotYetCommittedIsStillVerified(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	p := escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Hour))
	c.member("wallet").ok(&protocol.GetStatus{})
	c.member("carol").ok(&protocol.GetStatus{})
	c.ackDelay = time.Second
	c.member("wallet").do(p, nil)
	c.pass(100 * ms)
	c.member("carol").want(protocol.BadSignature, &protocol.Claim{Escrow: p.On("L")})
	c.wantState(p, protocol.Prepared)
}

func heard[T any](m *member) (all []T) {
	for _, input := range m.heard {
		if message, ok := input.(T); ok {
			all = append(all, message)
		}
	}
	return all
}

func TestTheLedgerFetchesVerdicts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, notary, outsider := c.member("wallet"), c.member("n3"), c.member("n4")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	first := escrow(protocol.Atomic, slot("1", 1), "carol", c.now.Add(10*time.Second))
	second := with(new(*first), func(p *protocol.Prepare) { p.Slot = slot("2", 1) })
	wallet.ok(first)
	wallet.ok(second)
	wantAsks := func(least, most int) {
		t.Helper()
		if n := len(heard[*protocol.Ask](notary)); n < least || n > most || len(heard[*protocol.Ask](outsider)) > 0 {
			t.Fatalf("the member was asked %d times, and the outsider %d", n, len(heard[*protocol.Ask](outsider)))
		}
		notary.heard = nil
	}
	wantAsks(0, 0)

	// A new leader, or a new link, may have missed a push.
	c.kill(c.leader())
	c.pass(3 * time.Second)
	if watches := heard[*protocol.WatchVerdicts](notary); len(watches) != 1 || watches[0].Term != c.leader().replica.leader.term {
		t.Fatalf("the member was told %+v", watches)
	}
	wantAsks(1, 1)
	c.hangUp(c.leader(), notary.host)
	c.pass(3 * time.Second)
	wantAsks(1, 1)

	// However late it gets, only a verdict releases them.
	c.pass(first.Terms.Deadline.Sub(c.now) + 10*time.Second)
	wantAsks(6, 7) // At longer and longer intervals, up to 3 s.
	c.wantState(first, protocol.Prepared)
	other := escrow(protocol.Atomic, slot("1", 2), "carol", c.now).Terms
	notary.tell(c.leader(), ours.decide(true, other, first.Terms))
	c.pass(50 * ms)
	for _, p := range []*protocol.Prepare{first, second} {
		if e := c.wantState(p, protocol.Executed); !e.Certificate.Proves(e.Verdict(), &ours.Committee) {
			t.Fatalf("the proof of %+v fails", e)
		}
	}
	notary.ok(ours.decide(false, first.Terms))
	c.wantBalance("carol", opening+20, 0)
	notary.heard = nil
	c.pass(2 * time.Second)
	wantAsks(0, 0)
}

func TestEachPartySeesOnlyItsOwnSide(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet := c.member("wallet")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	var last *protocol.Changes
	payer := wallet.watch(protocol.Watch{Proofs: true, Account: "1"}, func(m *protocol.Changes) { last = new(*m) })
	payee := c.member("standby").watch(protocol.Watch{Proofs: true}, nil)
	stranger := c.member("mallory").watch(protocol.Watch{Held: true, Account: "1"}, func(m *protocol.Changes) {
		if m.Balance != 0 {
			t.Error("a stranger was shown a balance")
		}
	})
	p := escrow(protocol.Atomic, slot("1", 1), "carol", c.now.Add(time.Minute))
	wallet.ok(p)
	c.pass(50 * ms)
	id := p.On("L")
	if payer[id].Note == nil || payer[id].Route.Letters != nil || payee[id].Note != nil || len(payee[id].Route.Letters) != 2 {
		t.Fatalf("the payer sees %+v and the payee %+v", payer[id], payee[id])
	}
	if !last.Live || last.Balance != opening-10 {
		t.Fatalf("the payer's stream ends with %+v", last)
	}
	probe := func(payment protocol.PaymentID) *protocol.Sighting {
		return c.member("mallory").ok(&protocol.Probe{Escrow: id, Payment: payment}).(*protocol.Sighting)
	}
	if s := probe(p.Terms.ID()); !s.Found || s.Route != p.Route.Digest() || probe(protocol.PaymentID{}).Found {
		t.Fatalf("a probe shows %+v", s)
	}

	wallet.ok(ours.decide(true, p.Terms))
	c.pass(50 * ms)
	if payer[id].Certificate == nil || payee[id].Certificate != nil || payer[id].Acceptance == nil || payee[id].Acceptance != nil || payee[id].Route.Letters != nil {
		t.Fatalf("the payer sees %+v and the payee %+v", payer[id], payee[id])
	}
	if page := c.member("mallory").ok(&protocol.History{}).(*protocol.Page); len(stranger)+len(page.Escrows) > 0 {
		t.Fatalf("a stranger sees %v and %v", stranger, page)
	}
}

func TestHistoryAndStreamsReadAcrossCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet := c.member("wallet")
	var notes [][]byte
	for i := range 300 {
		note := []byte(fmt.Sprint(i))
		wallet.ok(&protocol.Transfer{Slot: slot(fmt.Sprint(i%3), i), Payee: "carol", Amount: 1, Note: note})
		if i%10 == 0 {
			wallet.ok(escrow(protocol.Universal, slot("9", i), "carol", c.now.Add(time.Hour)))
		}
		if i%3 == 1 {
			notes = append(notes, note)
		}
	}
	if mark := c.leader().replica.store.Mark(); mark.Cursor < 100 || mark.Cursor == 330 {
		t.Fatalf("the history should be part on disk and part in memory, but the mark is %+v", mark)
	}
	for _, backward := range []bool{false, true} {
		var got [][]byte
		for page := (&protocol.Page{More: true}); page.More; {
			page = wallet.ok(&protocol.History{Account: "1", From: page.Next, Backward: backward, Limit: 3}).(*protocol.Page)
			for _, e := range page.Escrows {
				got = append(got, e.Note)
			}
		}
		if !slices.EqualFunc(got, notes, bytes.Equal) {
			t.Fatalf("backward=%v: got %s", backward, got)
		}
		slices.Reverse(notes)
	}
	carol := c.member("carol")
	for watch, want := range map[protocol.Watch]int{
		{}: 330, {After: 110}: 220, {After: 110, Held: true}: 230, {After: protocol.Present, Held: true}: 30, {After: 999}: 0,
	} {
		live, through, shown := false, uint64(0), map[uint64]bool{}
		seen := carol.watch(watch, func(m *protocol.Changes) {
			cursor := uint64(0)
			for _, e := range m.Escrows {
				if older := watch.Held && e.Cursor <= watch.After; e.Cursor <= cursor || shown[e.Cursor] || e.Cursor <= through && !older {
					t.Fatalf("%+v: cursor %d follows %d, in a stream that had come through %d", watch, e.Cursor, cursor, through)
				}
				cursor, shown[e.Cursor] = e.Cursor, true
			}
			through = m.Cursor
			live = m.Complete()
		})
		if c.await("the stream to be live", time.Minute, func() bool { return live }); len(seen) != want {
			t.Errorf("%+v shows %d escrows, and not %d", watch, len(seen), want)
		}
	}
}

func TestAFloodOfForgeriesIsNotAllChecked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	p := escrow(protocol.Universal, slot("1", 1), "carol", c.now.Add(time.Hour))
	c.member("wallet").ok(p)
	mallory, answers := c.member("mallory"), map[protocol.Refusal]int{}
	for range 2000 {
		mallory.tell(c.leader(), &protocol.Request{Body: &protocol.Claim{Escrow: p.On("L")}})
	}
	c.member("carol").ok(claim(p))
	c.pass(time.Second)
	for _, reply := range heard[*protocol.Reply](mallory) {
		answers[reply.Refusal]++
	}
	if checked := answers[protocol.BadSignature]; checked > 2*proofs.ForgeryBurst || checked+answers[protocol.Busy] != 2000 {
		t.Fatalf("the answers are %v", answers)
	}
}

func TestAFloodIsRefusedAndClaimsGoFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.options = Options{}
	c.up()
	p := escrow(protocol.Universal, slot("1", "first"), "carol", c.now.Add(time.Hour))
	c.member("wallet").ok(p)

	// All of this arrives in one round, with the claim last.
	leader, flood := c.leader(), escrow(protocol.Universal, slot("1", 0), "carol", p.Expiry)
	flood.Note = make([]byte, protocol.MaxNote)
	for i := range 15_000 {
		flood.Slot = slot("1", i)
		leader.core.Step(c.now, "wallet", &protocol.Request{Tag: math.MaxUint64, Body: new(*flood)})
	}
	leader.core.Step(c.now, "wallet", &protocol.Request{Tag: math.MaxUint64, Body: claim(p)})
	c.round(leader, "", nil)
	c.pass(50 * ms)
	if e := c.wantState(p, protocol.Executed); e.Cursor != 2 {
		t.Fatalf("the claim came after %d prepares", e.Cursor-2)
	}
	if !slices.ContainsFunc(heard[*protocol.Reply](c.member("wallet")), func(r *protocol.Reply) bool { return r.Refusal == protocol.Busy }) {
		t.Fatal("none of the flood was refused")
	}
}

func TestAClockThatIsBehindNeitherPutsOffTheQuestionNorRepeatsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.trip = 80 * ms // So that the followers' time, as the leader has it, goes to and fro.
	wallet, notary := c.up().member("wallet"), c.member("n3")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	deadline := c.now.Add(3 * time.Second)
	wallet.ok(escrow(protocol.Atomic, slot("1", 1), "carol", deadline))
	c.pass(2 * time.Second)
	c.leader().skew, notary.heard = -20*time.Second, nil
	c.pass(deadline.Sub(c.now) + 10*questions.AskAgain)
	if n := len(heard[*protocol.Ask](notary)); n < 5 || n > 11 {
		t.Fatalf("the ledger has asked %d times, and should have about 10", n)
	}
}

func TestAClockThatWasAheadDoesNotPutOffTheQuestion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).up()
	wallet, notary := c.member("wallet"), c.member("n3")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	wallet.ok(escrow(protocol.Atomic, slot("1", 1), "carol", c.now.Add(10*time.Second)))
	leader := c.leader()
	leader.skew = time.Hour
	c.pass(2 * time.Second) // It asks, far too early for an answer.
	leader.skew, notary.heard = 0, nil
	c.pass(10 * time.Second)
	if len(heard[*protocol.Ask](notary)) == 0 {
		t.Fatal("the deadline has passed, and the ledger has not asked")
	}
}
