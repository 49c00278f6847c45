package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet/customer"
)

func TestAnOrderLikeAnotherIsHeldBackAtEveryStageOfThatOne(t *testing.T) {
	event := func(key, state string, amount int, ago time.Duration) string {
		return fmt.Sprintf(`{"payment": {"key": %q, "state": %q, "sender": "A:1", "receiver": "B:2", "amount": %d, "updated": %q}}`,
			key, state, amount, time.Now().Add(-ago).Format(time.RFC3339))
	}
	arrived, release := make(chan bool, 9), make(chan bool)
	wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == "POST":
			arrived <- true
			<-release
			fmt.Fprint(w, "{}")
		case r.FormValue("before") == "0":
			fmt.Fprintf(w, `{"before": 9, "events": [%s, %s]}`, event("refunded", "refunded", 5, 0), event("more", "paid", 6, 0))
		case r.FormValue("before") == "9":
			fmt.Fprintf(w, `{"events": [%s, %s]}`, event("paid", "paid", 5, time.Minute), event("old", "paid", 5, time.Hour))
		default:
			fmt.Fprint(w, `{"payments": [{"key": "open", "state": "pending", "sender": "A:1", "receiver": "B:2"}, {"key": "other", "state": "pending", "sender": "A:1", "receiver": "B:3"}]}`)
		}
	}))
	defer wallet.Close()
	c := &Console{Credentials: Credentials{wallets: map[string]*client.Client{"A": client.New(wallet.URL, "")}}}
	pay := func(key, shown string) string {
		body := fmt.Sprintf(`{"key": %q, "sender": "A:1", "receiver": "B:2", "amount": 5, "shown": [%s]}`, key, shown)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.pay(httptest.NewRequestWithContext(ctx, "POST", "/", strings.NewReader(body)))
		return string(customer.RefusalOf(err))
	}
	first := make(chan string)
	go func() { first <- pay("first", `"open", "paid"`) }()
	select {
	case <-arrived:
	case refusal := <-first:
		t.Fatalf("an order that was shown all like it gets %q", refusal)
	}
	for _, shown := range []string{`"open", "paid"`, `"first", "paid"`, `"first", "open"`} {
		if got := pay("second", shown); got != "alike" {
			t.Errorf("an order that was shown only %s gets %q", shown, got)
		}
	}
	close(release)
	if got := <-first + pay("second", `"first", "open", "paid"`); got != "" || len(c.unanswered.orders) > 0 {
		t.Errorf("the orders get %q, and leave %v", got, c.unanswered.orders)
	}
}

func TestACommitteeIsStillShownWhileNoMemberIsReady(t *testing.T) {
	status := &admin.Status{Ready: true, Notary: &notary.Status{Seats: []notary.SeatStatus{{Members: []string{"N"}, Charter: time.Now().Add(time.Hour)}}}}
	w := &watch{reports: map[string]report{}}
	for i, step := range []struct {
		report
		shown int
	}{{report{Status: status, answered: true}, 1}, {report{}, 1}, {report{answered: true}, 1}, {report{Status: &admin.Status{Ready: true}, answered: true}, 0}} {
		if w.reports["N"] = step.report; len(w.committees()) != step.shown {
			t.Errorf("step %d shows %v", i, w.seated)
		}
	}
}
