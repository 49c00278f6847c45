package bank_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
)

// A ponderous core never makes up its mind about a payment with one memo.
type ponderous struct{ *core }

func (c ponderous) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	if slices.ContainsFunc(calls, func(call banking.Call) bool { return call.Do == banking.Reserve && call.Memo == "slow" }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return c.core.Do(ctx, calls)
}

// An undecided core says so instead, and also of every other reserve when it is first asked.
type undecided struct {
	*core
	asked sync.Map
}

func (c *undecided) Do(ctx context.Context, calls []banking.Call) ([]banking.Answer, error) {
	answers, err := c.core.Do(ctx, calls)
	for i, call := range calls {
		if _, again := c.asked.LoadOrStore(call.ID, true); call.Do == banking.Reserve && (call.Memo == "slow" || !again) {
			answers[i] = banking.Answer{State: banking.Pending}
		}
	}
	return answers, err
}

func TestOneSlowAnswerFromACoreFailsNoOtherPayment(t *testing.T) {
	bugs.Open(t, 3423, bugs.Always)
	payBesideSlowAnswers(t, func(c *core) banking.Core { return ponderous{c} })
}

func TestAPendingAnswerIsAskedAgainAndFailsNoOtherPayment(t *testing.T) {
	slow.Test(t)
	payBesideSlowAnswers(t, func(c *core) banking.Core { return &undecided{core: c} })
}

func payBesideSlowAnswers(t *testing.T, slowly func(*core) banking.Core) {
	w := newWorld(t)
	w.Restart("B/wallet", func(n *pocket.Node) {
		text, err := os.ReadFile(n.Config.Bank.SecretFile)
		w.Check(err)
		secret, err := base64.StdEncoding.DecodeString(strings.TrimSpace(string(text)))
		w.Check(err)
		server := httptest.NewServer(banking.Handler(slowly(w.b), secret))
		t.Cleanup(server.Close)
		n.Config.Bank.URL = server.URL
	})
	var batch client.Batch
	for i := range 100 {
		o := order(fmt.Sprint(i), "A:1", "B:811", 1)
		if o.Deadline = time.Now().Add(20 * time.Second); i%20 == 0 {
			o.Memo = "slow"
		}
		batch.Orders = append(batch.Orders, o)
	}
	_, err := w.Wallet("A").Batch(t.Context(), batch)
	w.Check(err)
	failed := 0
	for _, o := range batch.Orders {
		p, err := w.Wallet("A").Wait(t.Context(), o.Sender, o.Key)
		if w.Check(err); o.Memo != "slow" && p.State != client.Paid {
			failed++
		} else if o.Memo == "slow" && p.State == client.Paid {
			t.Error("a payment was made that the core never agreed to")
		}
	}
	if failed > 0 {
		t.Errorf("%d of the other 95 payments failed", failed)
	}
}
