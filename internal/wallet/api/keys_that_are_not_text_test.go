package api_test

import (
	"net/http"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// A Go program makes its keys from bytes, here two row numbers. The wallet may refuse them, but must not confuse them.
func TestKeysThatAreNotUTF8AreRefusedOrKeptApart(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	wallet, confirmed := n.Wallet("A"), int64(0)
	for _, key := range []string{"row-\x01", "row-\x02", "row-\x81", "row-\x82"} { // The first two are the control.
		p, err := wallet.Pay(t.Context(), client.Order{Key: key, Sender: "A:1", Receiver: "A:2", Amount: 100, MaxCost: 100})
		if err != nil {
			t.Logf("%q: %v", key, err)
			continue
		}
		if p, err = wallet.Wait(t.Context(), "A:1", p.Key); err == nil && p.State == client.Paid {
			confirmed += 100
		}
		if _, err := wallet.Payment(t.Context(), "A:1", key); err != nil {
			t.Errorf("%q is %s, and asking after it by the same key gives %v", key, p.State, err)
		}
	}
	account, err := wallet.Account(t.Context(), "A:2")
	if n.Check(err); account.Available-100000 != confirmed {
		t.Errorf("orders for %d cents, each with a key of its own, were said to be paid, and %d arrived", confirmed, account.Available-100000)
	}
}

// Clients in other languages send such keys as they are, or as escapes.
func TestTheWalletRefusesABodyThatIsNotText(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	api, token, err := n.Local.API("A")
	n.Check(err)
	for key, good := range map[string]bool{
		`\ud83d\ude00`: true, `\\ud83d`: true, `\u00e9\ufffd`: true,
		"\x81": false, `\ud83d`: false, `\ude00\ud83d`: false, `\ud83d\u0041`: false, `\\\ud83d`: false,
	} {
		body := `{"key": "` + key + `", "sender": "A:1", "receiver": "A:2", "amount": 1, "max_cost": 1}`
		request, err := http.NewRequest("POST", api+"/v1/payments", strings.NewReader(body))
		n.Check(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		n.Check(err)
		response.Body.Close()
		if refused := response.StatusCode == http.StatusBadRequest; refused == good {
			t.Errorf("the key %q gets %s", key, response.Status)
		}
	}
}
