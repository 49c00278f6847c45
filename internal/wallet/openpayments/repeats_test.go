package openpayments_test

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

const possibleRepeat = "error.code=possible_repeat"

// payBill pays 1.02 with no quote, under a signature that is some seconds old. It also returns a way to send the same bytes again.
func (c app) payBill(grant answer, bill string, age time.Duration) (first answer, replay func() answer) {
	c.ahead = -age * time.Second
	c.tamper = func(r *http.Request) {
		replay = func() answer {
			again := r.Clone(c.Context())
			again.Body, _ = r.GetBody()
			return c.send(again)
		}
	}
	body := object{"walletAddress": c.sender(), "incomingPayment": bill, "debitAmount": usd(102)}
	first = c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body)
	return first, replay
}

func (c app) read(grant, payment answer) answer {
	return c.call("GET", payment.at("id"), grant.at("access_token.value"), nil)
}

func (c app) listPayments(grant answer) {
	c.call("GET", c.a+"/outgoing-payments?wallet-address="+url.QueryEscape(c.sender()), grant.at("access_token.value"), nil).want(200)
}

func TestTheSameBytesNameTheirPaymentThoughTheirTokenHasEnded(t *testing.T) {
	c := newApp(t)
	grant := c.spender(nil)
	first, replay := c.payBill(grant, c.bill(nil), 0)
	same := "error.details.id=" + first.want(201).at("id")
	c.manage("POST", grant).want(200)
	replay().want(409, same)
	never, _ := c.payBill(grant, c.bill(nil), 0)
	never.want(401)
	c.revoke(grant)
	replay().want(409, same)
	c.Check(c.Wallet("B").WithdrawKey(t.Context(), "B:8", "k"))
	replay().want(409, same)
}

func TestARepeatThatIsSignedAnewPaysOnce(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, bill := c.spender(nil), c.bill(nil)
	first, _ := c.payBill(grant, bill, 90)
	same := "error.details.id=" + first.want(201).at("id")
	grant = c.manage("POST", grant).want(200)
	c.Restart("A/wallet", nil)
	second, replay := c.payBill(grant, bill, 60)
	second.want(400, possibleRepeat, same)
	underAnother, _ := c.payBill(c.spender(nil), bill, 30)
	underAnother.want(400, possibleRepeat, same)
	c.outcome(grant, first).want(200, "failed=false")
	replay().want(400, possibleRepeat, same)
	c.wantDebited(102)

	meant, _ := c.payBill(grant, bill, 0) // The application has read the first, so it means another.
	c.outcome(grant, meant).want(200, "failed=false")
	c.wantDebited(204)
}

func TestALikePaymentIsMadeOnceItsMakerKnowsOfTheFirst(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, bill := c.spender(nil), c.bill(nil)
	pay := func(age time.Duration) answer { a, _ := c.payBill(grant, bill, age); return a }
	first := pay(120).want(201)
	stranger := c.as("A:8")
	stranger.read(stranger.spender(nil), first).want(403)
	pay(90).want(400, possibleRepeat)
	c.read(grant, first).want(200)
	second := pay(60).want(201)
	pay(30).want(400, possibleRepeat, "error.details.id="+second.at("id"))
	c.call("GET", second.at("id"), c.token(c.a, "quote", "create"), nil).want(403) // It may not read, but it has the URL.
	third := pay(0).want(201)
	for _, made := range []answer{first, second, third} {
		c.outcome(grant, made).want(200, "failed=false")
	}
	c.wantDebited(306)
}

// A page of recent payments lists them and reads each, while another part of the application repeats a request whose answer was lost.
func TestARepeatPaysOnceThoughAListHasShownItsPayment(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, bill := c.spender(nil), c.bill(nil)
	pay := func(age time.Duration) answer { a, _ := c.payBill(grant, bill, age); return a }
	first := pay(120).want(201)
	same := "error.details.id=" + first.at("id")
	c.listPayments(grant)
	pay(90).want(400, possibleRepeat, same)
	c.Restart("A/wallet", nil)
	c.outcome(grant, first).want(200, "failed=false")
	pay(60).want(400, possibleRepeat, same)
	c.wantDebited(102)

	body := object{"walletAddress": c.sender(), "incomingPayment": bill, "debitAmount": usd(102), "metadata": object{"instalment": 2}}
	c.outcome(grant, c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body).want(201)).want(200, "failed=false")
	c.wantDebited(204)
}

func TestARepeatPaysOnceThoughARestoreHasForgottenAList(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	grant, bill := c.spender(nil), c.bill(nil)
	first, _ := c.payBill(grant, bill, 60)
	c.awaitReceived(bill, "100")
	backup := c.Backup("A/0")
	c.listPayments(grant)
	c.restore("A", backup, nil)
	grant = c.spender(nil)
	c.patiently(func() answer { return c.read(grant, first) }).want(200)
	c.patiently(func() answer { a, _ := c.payBill(grant, bill, 0); return a }).want(400, possibleRepeat, "error.details.id="+first.at("id"))
	c.wantDebited(102)
}

func TestARepeatOfAPaymentThatOnlyABanksCoreHasKeptIsNotDebited(t *testing.T) {
	slow.Medium(t)
	c, core := newPooledApp(t)
	grant, bill, earlier := c.spender(nil), c.billAt(c.a+"/accounts/2", nil), c.billAt(c.a+"/accounts/2", nil)
	kept, _ := c.payBill(grant, earlier, 60)
	c.outcome(grant, kept).want(200, "failed=false")
	other := c.billAt(c.a+"/accounts/2", nil)
	backup := c.Backup("A/0")
	lost, replay := c.payBill(grant, bill, -120) // The client's clock is fast.
	c.Eventually("the postings", func() bool { return core.Account("2541").Balance == 1000-2*102 })
	c.restore("A", backup, nil)
	c.confirmAll("A")
	c.patiently(func() answer { a, _ := c.payBill(grant, bill, -5); return a }).want(400, possibleRepeat)
	replay().want(409, "error.details.id="+lost.at("id"))
	for _, unaffected := range []string{earlier, other} {
		meant, _ := c.payBill(grant, unaffected, 0)
		c.outcome(grant, meant.want(201)).want(200, "failed=false")
	}
	c.Eventually("four postings", func() bool { return core.Account("2541").Balance == 1000-4*102 })
}

func TestARepeatThatIsSignedAnewAfterARestorePaysOnce(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	bill, backup := c.bill(nil), c.Backup("A/0")
	first, replay := c.payBill(c.spender(nil), bill, 30)
	same := "error.details.id=" + first.want(201).at("id")
	c.awaitReceived(bill, "100")
	c.restore("A", backup, nil)
	grant := c.spender(nil)
	c.patiently(func() answer { a, _ := c.payBill(grant, bill, 0); return a }).want(400, possibleRepeat, same)
	replay().want(409, same)
	c.read(grant, first).want(410)
	c.wantDebited(102)
}

// The restore has lost any note that a list had shown their URLs.
func TestNoReadLetsALikePaymentFollowThoseThatARestorePutBack(t *testing.T) {
	slow.Medium(t)
	c := newApp(t)
	bill, backup := c.bill(nil), c.Backup("A/0")
	grant := c.spender(nil)
	pay := func(age time.Duration) answer {
		return c.patiently(func() answer { a, _ := c.payBill(grant, bill, age); return a })
	}
	first := pay(60).want(201)
	c.outcome(grant, first).want(200, "failed=false")
	made := []answer{first, pay(30).want(201)}
	c.awaitReceived(bill, "200")
	c.restore("A", backup, nil)
	grant = c.spender(nil)
	for i, lost := range made {
		c.patiently(func() answer { return c.read(grant, lost) }).want(410)
		pay(time.Duration(-30*i)).want(400, possibleRepeat, "error.details.id="+made[1].at("id")) // The latest of the unread.
	}
	c.wantDebited(204)

	body := object{"walletAddress": c.sender(), "incomingPayment": bill, "debitAmount": usd(102), "metadata": object{"instalment": 3}}
	c.outcome(grant, c.call("POST", c.a+"/outgoing-payments", grant.at("access_token.value"), body).want(201)).want(200, "failed=false")
	c.wantDebited(306)
}

func TestAQuoteForABillsAmountKeepsItsFee(t *testing.T) {
	c := newApp(t)
	c.Check(c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 5}}))
	grant, quote := c.spender(nil), c.quoteFor(100).want(201, "debitAmount.value=107")
	c.Check(c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 6}}))
	c.outcome(grant, c.pay(grant, quote)).want(200, "failed=false", "sentAmount.value=107")
}
