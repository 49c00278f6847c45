package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// The stand-in is a wallet that waits its 2 s for a silent ledger, and then tells what the others said.
func TestOneSilentLedgerDoesNotHideTheOtherHops(t *testing.T) {
	slow.Test(t)
	wallet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/trace") {
			io.WriteString(w, `{"state": "paid", "hops": [{}, {}]}`)
			return
		}
		time.Sleep(2 * time.Second)
		io.WriteString(w, `{"state": "paid", "hops": [{"state": "executed"}, {"state": "unknown"}]}`)
	}))
	defer wallet.Close()
	p, err := (&session{ctx: t.Context()}).finish(client.New(wallet.URL, "wallet"), client.Payment{Sender: "A:0", Key: "k"})
	if err != nil || p.Hops[0].State != "executed" || p.Hops[1].State != "unknown" {
		t.Errorf("the hops are %+v: %v", p.Hops, err)
	}
}
