package openpayments_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/accounts/holders"
	"example.com/relay/internal/wallet/accounts/payee"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/resources"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// plant writes to A's rows, as a thief of its wallet's key could. The provider then changes its token, as the guide says after a theft.
func (c app) plant(f func(*state.Tx)) {
	c.Check(c.rowsOf("A/wallet").Do(c.Context(), func(t *state.Tx) error { f(t); return nil }))
	c.changeToken("A/wallet")
}

// No index lists these grants, so the account's holder cannot see them. The second claims to need no consent.
func TestNoGrantThatAThiefPlantedSpendsAfterTheRemedy(t *testing.T) {
	slow.Medium(t)
	for _, account := range []string{"1", ""} {
		c := newApp(t)
		g := &auth.Grant{
			Head:   records.NewHead(records.Grants, account, "thief", time.Now()),
			Party:  auth.Party{Key: &client.Key{Type: "OKP", Curve: "Ed25519", ID: "k", X: base64.RawURLEncoding.EncodeToString(c.key.Public().(ed25519.PublicKey))}},
			Access: []auth.Access{{Type: records.Payments, Actions: []string{"create"}}},
		}
		token := g.ID + "~secret"
		g.SetToken(records.Digest(token), time.Now())
		c.plant(func(t *state.Tx) { records.Save(t, g) })
		body := object{"walletAddress": c.sender(), "quoteId": c.quoteFor(100).at("id")}
		if paid := c.call("POST", c.a+"/outgoing-payments", token, body); paid.status != 401 {
			t.Errorf("the grant of account %q spends: %d %s", account, paid.status, paid.body)
		}
	}
}

// The payment is dated ahead, so it waits until long after the theft has been dealt with.
func TestNoPaymentThatAThiefPlantedIsSentAfterTheRemedy(t *testing.T) {
	c := newApp(t)
	p := &resources.Payment{Head: records.NewHead(records.Payments, "1", "thief", time.Now().Add(3*time.Hour)), State: client.Pending}
	p.Address, p.Debit.Value, p.Receive.Value = "A:2", 100, 100
	c.plant(p.Save)
	c.token(c.a, "quote", "create")
	c.Restart("A/wallet", func(n *pocket.Node) {
		c.Stop("A/0")
		n.Ahead.Store(int64(3 * time.Hour))
		c.Nodes["A/0"].Ahead.Store(int64(3 * time.Hour))
		c.Nodes["A/0"].Flags.ClockIsRight = true
		c.Start("A/0")
	})
	c.awaitEnd(p.ID)
	c.wantDebited(0)
}

// rob plants rows, and follows the rest of the guide too: it revokes the wallet's key.
func (c app) rob(f func(*state.Tx)) {
	c.plant(f)
	c.revokeKey(false)
}

// revokeKey does as "relay keygen --replace" does if the key file is lost, and otherwise as "relay keys change --stolen".
func (c app) revokeKey(lost bool) {
	wallet := *c.Nodes["A/wallet"].Config
	draft, err := config.Safe(filepath.Join(c.Local.Dir, local.SafeFolder)).Open("A/wallet", wallet.Network.Signed.Firm("A/wallet").Entry)
	c.Check(err)
	key := config.NewKey()
	if lost {
		wallet.Inherited = wallet.RowKeys()
		wallet.Key, wallet.Keys = key, nil
	} else {
		wallet.Key, wallet.Keys = key, append(wallet.Held(), key)
	}
	draft.Replace("A/wallet", key, protocol.InstantOf(time.Now()))
	register, err := wallet.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Editor)
	c.Check(err)
	c.Restart("A/wallet", func(n *pocket.Node) { n.Config = wallet.With(register) })
}

func TestWhatAThiefPlantedIsInDoubtAfterTheRemedy(t *testing.T) {
	c := newApp(t)
	bill := &resources.Bill{Head: records.NewHead(records.Bills, "1", "thief", time.Now()), Expires: time.Now().Add(time.Hour), Received: 100}
	complete := *bill
	complete.ID, complete.Completed = bill.ID+"2", true
	c.rob(func(t *state.Tx) {
		bill.Save(t)
		complete.Save(t)
	})
	for _, id := range []string{bill.ID, complete.ID} {
		c.fetch(c.a+"/incoming-payments/"+id).want(200, "relay.inDoubt=true")
	}
	c.confirmAll("A")
	c.Restart("A/wallet", nil)
	c.fetch(c.a+"/incoming-payments/"+bill.ID).want(200, "relay.open=true")
	if c.fetch(c.a+"/incoming-payments/"+complete.ID).at("relay.inDoubt") == "true" {
		t.Error("a complete bill is still in doubt, though all that was suspended is confirmed")
	}
}

func TestWhatAThiefPlantedIsInDoubtOnceALostKeyIsReplaced(t *testing.T) {
	c := newApp(t)
	bill := &resources.Bill{Head: records.NewHead(records.Bills, "1", "thief", time.Now()), Expires: time.Now().Add(time.Hour), Received: 100, Completed: true}
	c.plant(bill.Save)
	c.revokeKey(true)
	c.fetch(c.a+"/incoming-payments/"+bill.ID).want(200, "relay.inDoubt=true")
}

func TestBillsAreCountedThoughAThiefMovedTheirPlace(t *testing.T) {
	c := newApp(t)
	c.rob(func(t *state.Tx) { t.Put(resources.PlaceKey, []byte(`{"Cursor":1000000}`)) })
	c.confirmAll("A")
	bill, grant := c.billAt(c.a+"/accounts/2", usd(100)), c.spender(nil)
	c.outcome(grant, c.pay(grant, c.quote(bill, "receiveAmount", nil))).want(200, "failed=false")
	c.Eventually("the payment to be counted", func() bool { return c.fetch(bill).at("receivedAmount.value") == "100" })
}

func TestAutomaticAcceptanceThatAThiefTurnedOnEndsWithTheRemedy(t *testing.T) {
	c := newApp(t)
	c.Check(c.Wallet("A").SetAutoAccept(t.Context(), "A:1", false))
	c.rob(func(t *state.Tx) { choices.Set(t, "1", choices.Choice{On: true}) })
	if account, err := c.Wallet("A").Account(t.Context(), "A:1"); err != nil || account.AutoAccept {
		t.Errorf("automatic acceptance is %v: %v", account.AutoAccept, err)
	}
}

func TestAPooledAccountsBillCanBeConfirmedAfterATheft(t *testing.T) {
	slow.Medium(t)
	c, _ := newPooledApp(t)
	bill := c.billAt(c.a+"/accounts/2542", usd(100))
	c.rob(func(*state.Tx) {})
	c.fetch(bill).want(200, "relay.inDoubt=true")
	c.confirmAll("A")
	c.fetch(bill).want(200, "relay.open=true")
}

func TestAReloadThatRevokesAStolenKeySuspendsItsGrants(t *testing.T) {
	slow.Heavy(t)
	c := realApp(t, build(t)).as("B:8")
	grant := c.spender(nil)
	guide := exec.Command("sh", "-ec", `"$0" keys change "$1" --stolen 1h >entry.json; "$0" directory add entry.json; "$0" admin reload "$1"; "$0" admin wait "$1"`,
		c.Local.Executable, c.Local.Path("A/wallet", local.ConfigFile))
	guide.Dir = c.Local.Dir
	if output, err := guide.CombinedOutput(); err != nil {
		t.Fatalf("%s%v", output, err)
	}
	c.patiently(func() answer { return c.spent(grant) }).want(401)
	c.Ready()
	c.confirmAll("A")
	c.outcome(grant, c.pay(grant, c.quote(c.billAt(c.a+"/accounts/2", usd(100)), "receiveAmount", nil))).want(200, "failed=false")
}

func TestNoRowStopsOpenPayments(t *testing.T) {
	slow.Medium(t)
	late := `{"Kind":"incoming-payment","ID":"1.x","Expires":"9999-12-31T23:00:00Z"}`
	for _, value := range []string{"not JSON", "null", `{"Behind":true}`, late, `{"Kind":"outgoing-payment","ID":"1.x","Metadata":null}`} {
		c := newApp(t)
		c.rob(func(t *state.Tx) {
			for _, key := range strings.Fields("place restore keys/1. charge/x allowed/1.x grant/1.x pending/1.x outgoing-payment/1.x incoming-payment/1.x") {
				t.Put("op/"+key, []byte(value))
			}
		})
		c.confirmAll("A")
		grant := c.spender(nil)
		c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false")
		c.fetch(c.sender()+"/jwks.json").want(200, "keys=[]")
	}
}

func TestAPaymentThatAThiefWroteIsCheckedAgainstTheLedger(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant := c.spender(nil)
	made := c.outcome(grant, c.pay(grant, c.quoteFor(100))).want(200, "failed=false").at("id")
	forge := func() *resources.Payment {
		return &resources.Payment{Head: records.NewHead(records.Payments, "1", c.address, time.Now()), State: client.Paid, Sent: 100}
	}
	read, listed := forge(), forge()
	c.rob(func(t *state.Tx) { read.Save(t); listed.Save(t) })
	token := c.spender(nil).at("access_token.value")
	c.call("GET", c.a+"/outgoing-payments/"+read.ID, token, nil).want(200, "failed=true", "metadata.relay.state=refused", "sentAmount.value=0")
	page := string(c.call("GET", c.a+"/outgoing-payments?wallet-address="+c.sender(), token, nil).want(200).body)
	if strings.Count(page, `"state":"paid"`) != 1 || strings.Count(page, `"state":"refused"`) != 2 || strings.Contains(page, "inDoubt") {
		t.Errorf("one payment was made, and two were forged, and the list is %s", page)
	}
	c.call("GET", made, token, nil).want(200, "metadata.relay.state=paid")
}

func TestAFeeThatAThiefSetEndsWithTheRemedy(t *testing.T) {
	c := newApp(t)
	wantCost := func(when string, want int64) {
		var cost int64
		c.Eventually("a quote", func() bool {
			q, err := c.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "A:2", Amount: 100})
			cost = q.Cost
			return err == nil
		})
		if listed := slices.Contains(c.suspended("A"), "fees"); cost != want || listed != (want == 100) {
			t.Errorf("%s a payment of 100 costs %d; the fees are listed as suspended: %v", when, cost, listed)
		}
	}
	c.rob(func(t *state.Tx) { _ = (&fees.Schedule{Rules: []fees.Rule{{Tariff: fees.Tariff{Fixed: 50}}}}).Save(t) })
	wantCost("after the remedy", 100)
	for range 2 {
		c.confirm("A", "fees")
		wantCost("once the provider has confirmed the fee,", 150)
	}
	c.Restart("A/wallet", nil)
	wantCost("after a restart", 150)
}

func TestANameThatAThiefSetEndsWithTheRemedy(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	const name = "Grace Otieno"
	wantCheck := func(when, account, want string, listed bool) {
		t.Helper()
		var result string
		c.Eventually("an answer", func() bool {
			answer, err := c.Wallet("A").CheckName(t.Context(), client.NameCheck{Sender: "A:3", Receiver: account, Name: name})
			result = answer.Result
			return err == nil
		})
		if suspended := c.suspended("A"); result != want || slices.Contains(suspended, "names") != listed {
			t.Errorf("%s the check of %s gives %s, and %v are suspended", when, account, result, suspended)
		}
	}
	c.rob(func(t *state.Tx) {
		payee.SetName(t, "1", name)
		t.Put("confirmed names", make([]byte, len(state.Theft{})))
	})
	wantCheck("after the remedy", "A:1", "no_name", true)
	c.plant(func(t *state.Tx) { payee.SetName(t, "2", name) })
	wantCheck("with a name from after the remedy,", "A:2", "match", true)
	c.confirm("A", "names")
	wantCheck("once the provider has confirmed the names,", "A:1", "match", false)
	c.restore("A", c.Backup("A/0"), nil)
	wantCheck("after a later restore", "A:1", "match", false)
	c.revokeKey(false)
	wantCheck("after a second theft", "A:1", "no_name", true)
}

func TestAChangeOfHolderThatAThiefWroteEndsWithTheRemedy(t *testing.T) {
	c := newApp(t)
	bill := c.billAt(c.a+"/accounts/2", usd(100))
	c.rob(func(t *state.Tx) { holders.Begin(t, "2", 1, 1) })
	c.confirmAll("A")
	c.fetch(bill).want(200, "relay.open=true")
}

// The backup has the payment as pending. It fails in the lost time, and its application is told so.
func TestARestoreDoesNotSendAPaymentAgainThatHadFailed(t *testing.T) {
	slow.Medium(t)
	c := newApp(t).as("A:8") // B serves no keys while it is down.
	grant := c.spender(nil)
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", false))
	quote := c.quoteFor(100)
	c.Stop("B/wallet")
	c.Eventually("the news of that", func() bool { info, _ := c.Wallet("A").Info(t.Context()); return info.Unheard > 0 })
	payment := c.pay(grant, quote).want(201)
	backup := c.Backup("A/0")
	c.Start("B/wallet")
	c.Eventually("the decline", func() bool {
		offers, _ := c.Wallet("B").Offers(t.Context())
		return len(offers) > 0 && c.Wallet("B").Decline(t.Context(), offers[0].ID) == nil
	})
	c.outcome(grant, payment).want(200, "failed=true")
	c.Check(c.Wallet("B").SetAutoAccept(t.Context(), "B:2", true))
	c.Restart("A/0", func(*pocket.Node) { c.Restore("A/0", backup) })
	c.LiftHalt("A")
	c.awaitEnd(path.Base(payment.at("id")))
	c.wantDebited(0)
}

// awaitEnd waits until A's ledger has the end of an outgoing payment's order.
func (c app) awaitEnd(id string) {
	c.Eventually("its end", func() bool {
		p, _ := c.Wallet("A").Payment(c.Context(), "A:1", resources.MemoPrefix+id)
		return p.State.Final()
	})
}
