package openpayments_test

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// B's wallet is hostile. It signs an entry whose api is a private URL of A's provider, ending in #.
func TestAnotherFirmsEntryCannotAimAWalletAtItsProvidersNetwork(t *testing.T) {
	slow.Test(t)
	c := newApp(t)
	const secret = "/internal/jobs/purge?all=1"
	var reached atomic.Bool
	private := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.RequestURI == secret {
			reached.Store(true)
		}
	}))
	defer private.Close()
	aim := func() {
		caller := c
		caller.address = private.URL + secret + "#/op/accounts/1"
		caller.ask(c.a, object{"type": "quote", "actions": []string{"create"}}, nil)
	}
	if aim(); reached.Load() {
		t.Fatal("the control: a stranger alone cannot do it")
	}

	hostile := c.Nodes["B/wallet"].Config
	draft, err := config.Safe(filepath.Join(c.Local.Dir, local.SafeFolder)).Open("B/wallet", hostile.Self().Firm)
	c.Check(err)
	draft.Node("B/wallet").API = private.URL + secret + "#"
	register, err := hostile.Network.Signed.With(&protocol.Directory{Entries: []protocol.Entry{draft.Sign()}}, directory.Self)
	if err != nil {
		t.Logf("the entry is refused: %v", err)
		return
	}
	c.Restart("B/wallet", func(n *pocket.Node) { n.Config = hostile.With(register) })
	for began := time.Now(); time.Since(began) < 5*time.Second && !reached.Load(); time.Sleep(100 * time.Millisecond) {
		aim()
	}
	if reached.Load() {
		t.Errorf("A's wallet sent GET %s to %s, a private address of another firm's choosing", secret, private.URL)
	}
}
