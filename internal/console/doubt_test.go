package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client"
)

// A page says "Nothing was paid" after any code but "failed" and "unavailable".
func TestAPageIsNotToldNoOfAnOrderThatMayHavePaid(t *testing.T) {
	for _, c := range []struct {
		status     int
		code, told string
		doubts     int
	}{{504, "gateway_timeout", "failed", 1}, {410, "archived", "unavailable", 1}, {422, "frozen", "frozen", 0}} {
		wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == "POST" {
				w.WriteHeader(c.status)
			}
			fmt.Fprintf(w, `{"code": %q}`, c.code)
		}))
		console := &Console{Credentials: Credentials{wallets: map[string]*client.Client{"A": client.New(wallet.URL, "")}}, token: "t"}
		request, page := httptest.NewRequest("POST", "/", strings.NewReader(`{"key": "k", "sender": "A:1", "receiver": "B:2", "amount": 5, "shown": []}`)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer t")
		console.serve(console.pay)(page, request)
		if !strings.Contains(page.Body.String(), `"code":"`+c.told) || len(console.unanswered.orders) != c.doubts {
			t.Errorf("after %d %s the page is told %s, and %d orders are in doubt", c.status, c.code, page.Body, len(console.unanswered.orders))
		}
		wallet.Close()
	}
}
