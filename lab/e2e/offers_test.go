package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestOffersDoesNotSayThatNothingWaitsForAnAccountThatItCannotSee(test *testing.T) {
	slow.Medium(test)
	t := twoLedgers(test)
	n := t.network()
	t.check(n.Up(t.Context()))
	api, _, err := n.API("A")
	t.check(err)
	provider, err := n.Client("A")
	t.check(err)
	token, err := provider.Token(t.Context(), "A:1")
	t.check(err)
	t.run("RELAY_TOKEN="+token+" relay offers A:1 --wallet "+api, "Nothing is waiting")
	t.expect(1, "RELAY_TOKEN="+token+" relay offers A:2 --wallet "+api, "not_authorized")
	t.expect(1, "relay offers A:nobody", "unknown_account")
}

// The wallet signs, and its stream then ends, as at a restart.
func TestAcceptDoesNotReportAnOfferThatWasSignedForAsAFailure(test *testing.T) {
	t := newTerminal(test)
	wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/offers":
			fmt.Fprint(w, `[{"id": "abc", "receiver": "A:1"}]`)
		case "/v1/events":
		default:
			fmt.Fprint(w, `{"ledger": "A", "ledgers": [{"id": "A", "asset": "USD"}]}`)
		}
	}))
	defer wallet.Close()
	t.expect(1, "relay accept A:1 abc --json --wallet "+wallet.URL, `"code": "unavailable"`, "may still be paid")
}

func TestPayGivesOneAnswerThoughItsReceiptCannotBeSaved(test *testing.T) {
	t := newTerminal(test)
	t.write("one.json", busyAfterPayingNetwork)
	t.run("relay init one.json")
	t.check(t.network().Up(t.Context()))
	t.expect(4, "relay pay kenya:1 kenya:2 25 --json --receipt relay-net >answer.json", "the payment was made")
	if answer, _ := t.try("cat answer.json"); !json.Valid([]byte(answer)) || !strings.Contains(answer, `"paid"`) {
		t.Errorf("a program reads: %s", answer)
	}
}
