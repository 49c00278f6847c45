package bank_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A corridor is a world whose connector trades both ways, and whose first provider charges 10 and 1%. Its sender has 9,000 or more.
type corridor struct {
	*world
	sender, receiver string
}

// eachCorridor runs a test for accounts on the ledger, and for pooled ones.
func eachCorridor(t *testing.T, test func(*corridor)) {
	t.Parallel()
	for kind, ends := range map[string][2]string{"on the ledger": {"A:2", "B:2"}, "pooled": {"A:2542", "B:811"}} {
		t.Run(kind, func(t *testing.T) {
			c := &corridor{newWorld(t), ends[0], ends[1]}
			c.Restart("AB", func(n *pocket.Node) {
				n.Config.Connector.Pairs = append(n.Config.Connector.Pairs, config.Pair{From: "B", To: "A", Rate: [2]uint64{1, 1}, Fee: 2})
			})
			c.Eventually("the way back", func() bool {
				_, err := c.Wallet("B").Quote(t.Context(), client.Order{Sender: "B:1", Receiver: "A:1", Amount: 1})
				return wallet.RefusalOf(err) == protocol.NoLiquidity
			})
			c.Eventually("the connector to tell its room on the way there too", func() bool {
				_, err := c.Wallet("A").Quote(t.Context(), client.Order{Sender: "A:1", Receiver: "B:1", Amount: 2_000_000})
				return wallet.RefusalOf(err) == protocol.NoLiquidity
			})
			c.Check(c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 10, BasisPoints: 100}, {To: "A"}}))
			test(c)
		})
	}
}

// ends sends an order, and wants its state, its amount, cost and fee if it is paid, and otherwise its failure.
func (c *corridor) ends(o client.Order, want string) client.Payment {
	c.Helper()
	api := c.Wallet(o.Sender[:1])
	p, err := api.Pay(c.Context(), o)
	got := string(wallet.RefusalOf(err))
	if err == nil {
		p, err = api.Wait(c.Context(), o.Sender, o.Key)
		if got = fmt.Sprint(p.State, " ", p.Amount, p.Cost, p.Fee); p.Failure != nil {
			got = fmt.Sprint(p.State, " ", p.Failure.Code)
		}
	}
	if got != want {
		c.Fatalf("%s ends as %q (%v, %v), and should as %q", o.Key, got, p.Failure, err, want)
	}
	return p
}

func (c *corridor) sending(key string, send int64) client.Order {
	return client.Order{Key: key, Sender: c.sender, Receiver: c.receiver, Send: send, MinAmount: 1}
}

func (c *corridor) has(address string, want int64) {
	c.Helper()
	c.Eventually(fmt.Sprint(address, " to have ", want), func() bool {
		a, err := c.Wallet(address[:1]).Account(c.Context(), address)
		return err == nil && a.Available == want && a.Held == 0
	})
}

func (c *corridor) loseDisks() {
	for _, name := range []string{"A/wallet", "B/wallet"} {
		c.Restart(name, func(*pocket.Node) { c.Wipe(name) })
	}
}

func TestTheSenderFixesEitherAmountAndAFeeGoesWithThePayment(t *testing.T) {
	eachCorridor(t, func(c *corridor) {
		before, err := c.Wallet("A").Account(c.Context(), c.sender)
		c.Check(err)
		c.ends(c.sending("send", 1020), "paid 998 1020 20")
		c.loseDisks()
		c.ends(c.sending("send", 1020), "paid 998 1020 20")
		c.ends(c.sending("send", 1021), "key_reused")
		receive := client.Order{Key: "dear", Sender: c.sender, Receiver: c.receiver, Amount: 98, MaxCost: 110}
		c.ends(receive, "refused too_expensive")
		receive.Key, receive.MaxCost = "receive", 200
		c.ends(receive, "paid 98 111 11")
		greedy := c.sending("greedy", 1020)
		greedy.MinAmount = 999
		c.ends(greedy, "refused too_little")
		c.ends(client.Order{Key: "home", Sender: c.sender, Receiver: "A:3", Send: 9, MinAmount: 9}, "paid 9 9 0")

		c.Check(c.Wallet("B").SetAutoAccept(c.Context(), c.receiver, false))
		_, err = c.Wallet("A").Pay(c.Context(), c.sending("declined", 500))
		c.Check(err)
		c.Eventually("the offer", func() bool {
			offers, _ := c.Wallet("B").Offers(c.Context())
			return len(offers) == 1 && c.Wallet("B").Decline(c.Context(), offers[0].ID) == nil
		})
		c.ends(c.sending("declined", 500), "refunded declined")
		c.has(c.sender, before.Available-1020-111-9)
		c.has("A:"+client.FeesAccount, 31)
		c.agree(c.a, "A", nil)

		var statement, export bytes.Buffer
		c.Check(c.Wallet("A").Statement(c.Context(), c.sender, time.Time{}, time.Time{}, &statement))
		c.Check(c.Wallet("A").Export(c.Context(), client.Period{}, &export))
		if !strings.Contains(statement.String(), ",10.20,") || strings.Contains(statement.String(), "fee for") {
			c.Errorf("the statement is\n%s", &statement)
		}
		if !strings.Contains(export.String(), "A:provider-fees,0.00,0.00,0.31,0.31,") || strings.Count(export.String(), "fee for") != 4 {
			c.Errorf("the export is\n%s", &export)
		}
	})
}

func TestAQuoteSaysWhatIsChargedAndIsPaidExactlyOrRefused(t *testing.T) {
	slow.Medium(t)
	eachCorridor(t, func(c *corridor) {
		q, err := c.Wallet("A").Quote(c.Context(), client.Order{Sender: c.sender, Receiver: c.receiver, Send: 1020})
		c.Check(err)
		if got := fmt.Sprint(q.Amount, q.Cost, q.MinSend, q.Fees, q.Rate, q.FirmUntil.IsZero()); got != "998 1020 14 [{A/wallet A 20} {AB A 2}]100true" {
			c.Errorf("the quote is %s", got)
		}
		for want, orders := range map[protocol.Refusal][]client.Order{
			"unknown_account": {{Receiver: "B:nobody", Amount: 1}, {Receiver: "B:819", Amount: 1}, {Receiver: "A:nobody", Amount: 1}},
			"no_liquidity":    {{Receiver: c.receiver, Amount: 2_000_000}, {Receiver: c.receiver, Send: 3_000_000}},
			"too_little":      {{Receiver: c.receiver, Send: 13}, {Receiver: c.receiver, Send: 1}},
			"not_firm":        {{Receiver: c.receiver, Amount: 1, FirmMS: 1000}},
			"malformed":       {{Receiver: c.receiver, Amount: 1, Send: 1}, {Receiver: c.receiver, Amount: 1, Parties: "[]"}},
		} {
			for _, o := range orders {
				o.Sender = c.sender
				if q, err := c.Wallet("A").Quote(c.Context(), o); wallet.RefusalOf(err) != want {
					c.Errorf("a quote gets %v, unchecked for %v, and not %s: %+v", err, q.Unchecked, want, o)
				}
			}
		}
		c.Check(c.Wallet("A").SetTariffs(c.Context(), []client.Tariff{{Fixed: 500}}))
		c.loseDisks()
		o := client.Order{Key: "quoted", Sender: c.sender, Receiver: c.receiver, Quote: q.ID}
		c.ends(o, "paid 998 1020 20")
		o.Key, o.Receiver = "another's", "B:3"
		c.ends(o, "refused bad_quote")
		sealed, _ := base64.RawURLEncoding.DecodeString(q.ID)
		sealed[bytes.Index(sealed, []byte{0, 2 * 20})+1] = 0 // The fee follows the last hop's expiry.
		o.Key, o.Receiver, o.Quote = "forged", c.receiver, base64.RawURLEncoding.EncodeToString(sealed)
		c.ends(o, "refused bad_quote")

		c.Restart("AB", func(n *pocket.Node) { n.Config.Connector.Pairs[0].Fee = 3 })
		c.Eventually("the new price", func() bool {
			now, err := c.Wallet("A").Quote(c.Context(), client.Order{Sender: c.sender, Receiver: c.receiver, Amount: 1})
			return err == nil && now.Cost == 504
		})
		o.Key, o.Quote = "moved", q.ID
		c.ends(o, "refused price_moved")
	})
}

func TestAReturnNamesItsOriginalAndIsLimitedByIt(t *testing.T) {
	slow.Medium(t)
	eachCorridor(t, func(c *corridor) {
		c.Check(c.Wallet("B").SetTariffs(c.Context(), []client.Tariff{{Fixed: 7}}))
		c.ends(client.Order{Key: "for the way back", Sender: "A:1", Receiver: "B:1", Send: 50_510, MinAmount: 1}, "paid 49998 50510 510")
		original, other := c.ends(c.sending("first", 1020), "paid 998 1020 20"), c.ends(c.sending("second", 1020), "paid 998 1020 20")
		c.agree(c.b, "B", nil)
		back := func(key string, send int64) client.Order {
			return client.Order{Key: key, Sender: c.receiver, Returns: original.ID, Send: send, Whole: send == 0, MinAmount: 1}
		}
		part := c.ends(back("part", 600), "paid 598 600 0")
		c.loseDisks()
		c.ends(back("over", 399), "refused over_return")
		c.ends(back("rest", 398), "paid 396 398 0")
		c.ends(back("rest", 398), "paid 396 398 0")
		whole := back("elsewhere", 0)
		whole.Returns, whole.Receiver = other.ID, "A:3"
		c.ends(whole, "refused no_original")
		c.agree(c.b, "B", nil)
		whole.Key, whole.Receiver = "whole", ""
		c.ends(whole, "paid 996 998 0")
		whole.Sender = "B:3"
		c.ends(whole, "no_original")

		var receipt protocol.Receipt
		c.Check(json.Unmarshal(part.Receipt, &receipt))
		seen, err := c.Wallet("A").Received(c.Context(), c.sender, part.ID)
		if err != nil || seen.Returns != original.ID || part.Returns != original.ID || receipt.Details.Returns.String() != original.ID {
			c.Errorf("the first sender sees %+v, %v", seen, err)
		}
	})
}

func TestANameIsConfirmedAndAGuesserIsStopped(t *testing.T) {
	slow.Medium(t)
	eachCorridor(t, func(c *corridor) {
		c.b.With(func(r *books.Round) { r.Accounts["811"].Holder = "佐藤 花子" })
		_, err := c.Wallet("B").ChangeAccounts(c.Context(), client.AccountChange{Action: client.Open, Accounts: []string{"B:2"}, Names: []string{"佐藤 花子"}})
		c.Check(err)
		c.loseDisks()
		check := func(sender, receiver, name string) string {
			answer, err := c.Wallet("A").CheckName(c.Context(), client.NameCheck{Sender: sender, Receiver: receiver, Name: name})
			return answer.Result + string(wallet.RefusalOf(err))
		}
		for name, want := range map[string][2]string{"佐藤花子": {"match", "paid 998 1020 20"}, "佐藤 華子": {"close_match", "refused close_match"}, "Amina": {"no_match", "refused no_match"}} {
			if got := check(c.sender, c.receiver, name); got != want[0] {
				c.Errorf("%s gets %s", name, got)
			}
			o := c.sending(name, 1020)
			o.ReceiverName = name
			c.ends(o, want[1])
		}
		if got := check(c.sender, "B:819", "Amina") + check(c.sender, "B:nobody", "Amina") + check(c.sender, "B:3", "Amina"); got != "no_matchno_matchno_name" {
			c.Errorf("strangers get %s", got)
		}
		c.Eventually("the guesser to be stopped", func() bool { return check(c.sender, c.receiver, "Baraka") == "busy" })
		if got := check("A:3", c.receiver, "佐藤花子"); got != "match" {
			c.Errorf("another sender then gets %s", got)
		}
	})
}

func TestAPaymentThatNamesItsReceiverDoesNotReachWhoeverACoreGivesTheAccountTo(t *testing.T) {
	slow.Medium(t)
	c := &corridor{newWorld(t), "A:2", "B:811"}
	c.b.With(func(r *books.Round) { r.Accounts["811"].Holder = "Ada Obi" })
	c.Stop("AB")
	c.Eventually("the link to end", func() bool {
		info, err := c.Wallet("A").Info(t.Context())
		return err == nil && info.Unheard > 0
	})
	o := order("gift", c.sender, c.receiver, 100)
	o.ReceiverName, o.Deadline = "Ada Obi", time.Now().Add(30*time.Minute)
	_, err := c.Wallet("A").Pay(t.Context(), o)
	c.Check(err)
	c.b.With(func(r *books.Round) { r.Accounts["811"].Holder = "Brian Otieno" })
	before := c.b.Account("811").Balance
	c.Start("AB")
	if p, err := c.Wallet("A").Wait(t.Context(), o.Sender, o.Key); p.Failure == nil || p.Failure.Code != "no_match" {
		t.Fatalf("it is %s (%v, %v)", p.State, p.Failure, err)
	}
	c.agree(c.b, "B", map[string]int64{"811": before})
}

const parties = `{"beneficiary":{"name":"佐藤 花子"},"originator":{"id":12345678901234567890,"name":"أمينة <&>"}}`

func TestPartyDataIsBoundToTheReceiptAndShownOnlyToTheProviders(t *testing.T) {
	slow.Medium(t)
	eachCorridor(t, func(c *corridor) {
		o := c.sending("rent", 1020)
		o.Parties = parties
		paid := c.ends(o, "paid 998 1020 20")
		c.loseDisks()
		o.Parties = `{"originator": {"name": "أمينة <&>", "id": 12345678901234567890}, "beneficiary": {"name": "\u4f50藤 花子"}}`
		c.ends(o, "paid 998 1020 20")
		o.Parties = `{}`
		c.ends(o, "key_reused")
		o.Key, o.Memo, o.Parties = "longest", strings.Repeat("\x01", protocol.MaxMemo), client.Parties(`{"a":"`+strings.Repeat("<", protocol.MaxParties-8)+`"}`)
		c.ends(o, "paid 998 1020 20")
		o.Key, o.Parties = "too long", `{"ab`+o.Parties[3:]
		c.ends(o, "malformed")

		sent, err := c.Wallet("A").SentParties(c.Context(), c.sender, "rent")
		c.Check(err)
		received, err := c.Wallet("B").ReceivedParties(c.Context(), c.receiver, paid.ID, time.Time{})
		c.Check(err)
		var receipt protocol.Receipt
		if c.Check(json.Unmarshal(paid.Receipt, &receipt)); receipt.Parties != nil || !bytes.Equal(sent, received) {
			c.Fatalf("the receipt has %v, and the providers %s and %s", receipt.Parties, sent, received)
		}
		c.Check(json.Unmarshal(sent, &receipt.Parties))
		if flaw := receipt.Verify(receipt.Grant.Identity, protocol.Trust{}); flaw != protocol.OK || receipt.Parties.Data != parties {
			c.Errorf("with %s the receipt is %q", receipt.Parties.Data, flaw)
		}
		if receipt.Parties.Data = "{}"; receipt.Verify(receipt.Grant.Identity, protocol.Trust{}) != protocol.BadTerms {
			c.Error("it verifies with other parties")
		}
		token, err := c.Wallet("B").Token(c.Context(), c.receiver)
		c.Check(err)
		url, _, _ := c.Local.API("B")
		if _, err := client.New(url, token).ReceivedParties(c.Context(), c.receiver, paid.ID, time.Time{}); wallet.RefusalOf(err) != protocol.NotAuthorized {
			c.Errorf("the receiver itself gets %v", err)
		}
	})
}

func TestEitherProviderScreensFirstAndNoAnswerMeansNo(t *testing.T) {
	slow.Medium(t)
	eachCorridor(t, func(c *corridor) {
		for _, name := range []string{"B/wallet", "A/wallet"} {
			c.Restart(name, func(n *pocket.Node) { n.Config.Bank.Screen = true })
		}
		c.a.With(func(r *books.Round) { r.Watched = []string{"Mallory"} })
		c.b.With(func(r *books.Round) { r.Watched = []string{"Trudy"} })
		for name, want := range map[string]string{"Amina": "paid 998 1020 20", "Mallory": "refused not_approved", "Trudy": "refused declined"} {
			o := c.sending(name, 1020)
			o.Parties = client.Parties(`{"name":"` + name + `"}`)
			c.ends(o, want)
		}
		c.b.fails.Store(banking.Screen)
		o := c.sending("unanswered", 1020)
		o.Mode, o.Deadline = client.Universal, time.Now().Add(2*time.Second)
		c.ends(o, "refused unavailable")
		c.agree(c.a, "A", nil)
		c.has("A:"+client.FeesAccount, 20)
	})
}

func TestARestoreKeepsFeesAndTheLimitOnReturns(t *testing.T) {
	slow.Test(t)
	for _, ledger := range []string{"A", "B"} {
		t.Run(ledger, func(t *testing.T) {
			eachCorridor(t, func(c *corridor) {
				c.ends(client.Order{Key: "for the way back", Sender: "A:1", Receiver: "B:1", Send: 50_510, MinAmount: 1}, "paid 49998 50510 510")
				backup, o := c.Backup(ledger+"/0"), c.sending("first", 1020)
				o.Parties = parties
				original := c.ends(o, "paid 998 1020 20")
				c.ends(c.sending("second", 1020), "paid 998 1020 20")
				c.agree(c.b, "B", nil)
				back := client.Order{Key: "part", Sender: c.receiver, Returns: original.ID, Send: 600, MinAmount: 1}
				c.ends(back, "paid 598 600 0")
				c.agree(c.a, "A", nil)

				c.restore(ledger, backup)
				_, err := c.Wallet(ledger).Confirm(c.Context(), "freezes")
				c.Check(err)
				c.ends(o, "paid 998 1020 20")
				c.Eventually("the original", func() bool { _, err := c.Wallet("B").Received(c.Context(), c.receiver, original.ID); return err == nil })
				c.ends(back, "paid 598 600 0")
				back.Key, back.Send = "over", 399
				c.ends(back, "refused over_return")
				back.Key, back.Send = "rest", 398
				c.ends(back, "paid 396 398 0")
				c.has("A:"+client.FeesAccount, 550)
				c.agree(c.a, "A", nil)
				c.agree(c.b, "B", nil)
				if _, err := c.Wallet("B").ReceivedParties(c.Context(), c.receiver, original.ID, time.Time{}); err != nil {
					c.Error(err)
				}
			})
		})
	}
}
