package treasury

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client"
)

func TestNoMoneyIsBroughtToAFrozenTreasuryAccount(t *testing.T) {
	wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "quote") && !strings.HasSuffix(r.URL.Path, "-treasury") {
			http.Error(w, `{"code": "not_found"}`, http.StatusNotFound)
			return
		}
		fmt.Fprint(w, `{"amount": 5, "cost": 5, "standing": "frozen"}`)
	}))
	defer wallet.Close()
	o := client.Order{Key: "k", Sender: "A:K-treasury", Receiver: "B:1", Amount: 5}
	_, err := order(t.Context(), client.New(wallet.URL, "token"), o, func(context.Context, string, int64) error {
		t.Error("money was brought")
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "is frozen") {
		t.Errorf("the answer is %v", err)
	}
}
