package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// upAlone starts a ledger of one replica, and returns a way to call its wallet with any text.
func (t terminal) upAlone() (*local.Network, func(method, path, body string) (int, string)) {
	t.write("one.json", sameCommandTwiceNetwork)
	t.run("relay init one.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	api, token, err := n.API("kenya")
	t.check(err)
	return n, func(method, path, body string) (int, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, api+"/v1"+path, strings.NewReader(body))
		t.check(err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		t.check(err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		t.check(err)
		return response.StatusCode, string(text)
	}
}

func TestAWaitingOrderIsListedAndOwnsItsKey(test *testing.T) {
	slow.Test(test)
	t := newTerminal(test)
	t.write("pair.json", strings.ReplaceAll(pair, `"replicas": 3`, `"replicas": 1`))
	t.run("relay init pair.json")
	n := t.network()
	t.check(n.Up(t.Context()))
	n.Kill("japan/wallet")

	const order = "relay pay kenya:1 japan:1 --send 5 --min-amount 3 --key rent --deadline 10m --no-wait"
	t.run("relay accounts open kenya:amina && relay issue kenya:provider-float 9 && relay deposit kenya:1 9 --key rent") // Cash has keys of its own.
	t.run(order)
	t.run("relay history kenya:1", "pending", "rent")
	t.run("relay history kenya:2", "no payments yet")
	t.expect(1, "relay pay kenya:1 japan:1 --send 500 --min-amount 3 --key rent --no-wait", "key_reused")
	t.run(order, "will not pay twice")

	t.check(n.Start("japan/wallet"))
	t.await("relay status kenya:1 rent", "Paid.")
	if history := t.run("relay history kenya:1"); strings.Count(history, "to japan:1") != 1 {
		t.Errorf("one payment is listed as:\n%s", history)
	}
}

func TestARepeatOfAQuoteWithADeadlineGetsItsFirstAnswer(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.upAlone()
	var quotes [2]client.Quote
	for i := range quotes {
		t.read(fmt.Sprint("relay quote kenya:1 kenya:2 --json ", 25+i), &quotes[i])
	}
	const pay = "relay pay kenya:1 kenya:2 --key rent --deadline 2m --quote "
	t.run(pay+quotes[0].ID, "Paid.")
	t.run(pay+quotes[0].ID, "will not pay twice", "Paid.")
	t.expect(1, pay+quotes[1].ID, "key_reused")
	t.run("relay balance kenya:2", "1,025.00 KES")
}

func TestAWalletThatLacksACallDoesNotMakeAKeyFree(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	n, _ := t.upAlone()
	api, token, err := n.API("kenya")
	t.check(err)
	target, _ := url.Parse(api)
	older := http.NewServeMux()
	older.Handle("/", httputil.NewSingleHostReverseProxy(target))
	older.HandleFunc("/v1/repeats", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code": "not_found", "message": "there is no POST /v1/repeats"}`, http.StatusNotFound)
	})
	proxy := httptest.NewServer(older)
	defer proxy.Close()
	pay := "RELAY_TOKEN=" + token + " relay pay kenya:1 kenya:2 25 --key rent --wallet " + proxy.URL
	t.run(pay, "Paid.")
	t.expect(1, pay, "unavailable", "which is paid")
}

func TestAReturnOfNothingIsRefused(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	n, call := t.upAlone()
	var original client.Payment
	t.read("relay pay kenya:1 kenya:2 25 --json", &original)
	for _, path := range []string{"/payments", "/quotes"} {
		for _, amount := range []string{`"send": 0`, `"amount": 0`, `"send": null`, `"quote": ""`} {
			order := fmt.Sprintf(`{"key": "back", "sender": "kenya:2", "returns": %q, "min_amount": 1, %s}`, original.ID, amount)
			if status, answer := call("POST", path, order); status != http.StatusBadRequest || !strings.Contains(answer, "bad_amount") {
				t.Errorf("%s with %s: %d %s", path, amount, status, answer)
			}
		}
	}
	wallet, err := n.Client("kenya")
	t.check(err)
	back := client.Order{Key: "back", Sender: "kenya:2", Returns: original.ID, MinAmount: 1}
	if p, err := wallet.Pay(t.Context(), back); err == nil {
		t.Errorf("the Go client sent a return of zero as %+v", p)
	}
	t.run("relay balance kenya:2", "has 1,025.00 KES.")

	back.Whole = true
	_, err = wallet.Pay(t.Context(), back)
	t.check(err)
	t.await("relay balance kenya:1", "has 1,000.00 KES.")
}

func TestNoPartOfAQueryIsIgnored(test *testing.T) {
	t := newTerminal(test)
	_, call := t.upAlone()
	for path, cause := range map[string]string{
		"/accounts/kenya:1/statement?to=2020-01-01":                     "takes from, until",
		"/accounts/kenya:1/statement?from=2020-01-01;until=2020-01-02":  "cannot be read",
		"/accounts/kenya:1/statement?until=":                            "is empty",
		"/accounts/kenya:1/statement?until=2020-01-01&until=2020-01-02": "given 2 times",
		"/accounts/kenya:1/payments/rent?wait=True":                     "true or false",
		"/accounts/kenya:1?at=2020-01-01":                               "takes none",
	} {
		if status, answer := call("GET", path, ""); status != http.StatusBadRequest || !strings.Contains(answer, cause) {
			t.Errorf("%s: %d %s", path, status, answer)
		}
	}
}

func TestNothingIsPaidIfItsReceiptCannotBeSaved(test *testing.T) {
	t := newTerminal(test)
	t.upAlone()
	t.expect(1, "relay pay kenya:1 kenya:2 25 --receipt no/such/folder", "no order was sent")
	t.run("relay balance kenya:2", "1,000.00 KES")
}
