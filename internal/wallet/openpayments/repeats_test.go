package openpayments_test

import (
	"net/http"
	"testing"
	"time"

	"example.com/relay/client"
)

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
	c := newApp(t)
	grant, bill := c.spender(nil), c.bill(nil)
	first, _ := c.payBill(grant, bill, 90)
	same := "error.details.id=" + first.want(201).at("id")
	grant = c.manage("POST", grant).want(200)
	c.Restart("A/wallet", nil)
	second, replay := c.payBill(grant, bill, 60)
	second.want(409, same)
	underAnother, _ := c.payBill(c.spender(nil), bill, 30)
	underAnother.want(409, same)
	c.outcome(grant, first).want(200, "failed=false")
	replay().want(409, same)
	c.wantDebited(102)

	meant, _ := c.payBill(grant, bill, 0) // The application has read the first, so it means another.
	c.outcome(grant, meant).want(200, "failed=false")
	c.wantDebited(204)
}

func TestARepeatThatIsSignedAnewAfterARestorePaysOnce(t *testing.T) {
	c := newApp(t)
	bill, backup := c.bill(nil), c.Backup("A/0")
	first, replay := c.payBill(c.spender(nil), bill, 30)
	same := "error.details.id=" + first.want(201).at("id")
	c.awaitReceived(bill, "100")
	c.restore("A", backup, nil)
	grant := c.spender(nil)
	c.patiently(func() answer { a, _ := c.payBill(grant, bill, 0); return a }).want(409, same)
	replay().want(409, same)
	c.read(grant, first).want(410)
	c.wantDebited(102)
}

func TestAQuoteForABillsAmountKeepsItsFee(t *testing.T) {
	c := newApp(t)
	c.Check(c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 5}}))
	grant, quote := c.spender(nil), c.quoteFor(100).want(201, "debitAmount.value=107")
	c.Check(c.Wallet("A").SetTariffs(t.Context(), []client.Tariff{{Fixed: 6}}))
	c.outcome(grant, c.pay(grant, quote)).want(200, "failed=false", "sentAmount.value=107")
}
