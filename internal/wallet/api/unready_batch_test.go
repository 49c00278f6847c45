package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// Only the last order is at fault, so a wallet that names its fault has decoded all the others.
func TestAWalletThatIsNotServingRefusesABatchUndecoded(t *testing.T) {
	n := pocket.New(t, local.Options{})
	url, token, err := n.Local.API("A")
	n.Check(err)
	n.Stop("A/0")
	n.Stop("A/wallet")
	n.Start("A/wallet")
	defer n.Start("A/0")
	order := `{"key": "k", "sender": "A:1", "receiver": "B:1", "amount": 1, "max_cost": 3},`
	body := `{"orders": [` + strings.Repeat(order, 500) + `{"amount": "no number"}]}`
	var answer *http.Response
	n.Eventually("the wallet to listen", func() bool {
		call, err := http.NewRequestWithContext(t.Context(), "POST", url+"/v1/batch", strings.NewReader(body))
		n.Check(err)
		call.Header.Set("Authorization", "Bearer "+token)
		answer, err = http.DefaultClient.Do(call)
		return err == nil
	})
	defer answer.Body.Close()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("it answers %d %s", answer.StatusCode, text)
	}
}
