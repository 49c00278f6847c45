package life

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/banks"
)

// issued is what the operator puts in each of the float, the pool and the suspense account.
const issued = 10_000_000

// A provider has a ledger, a wallet with a standby, a core for its pooled customers, and an endpoint for webhooks.
type provider struct {
	*world
	ledger, urls string
	http         *http.Client
	office       *client.Client
	core         *core
	coreLine     *banks.Line
	endpoint     *endpoint
	endpointLine *banks.Line

	fee    int64
	backup *backup // The one from which it is going to be restored.
	// resumed, unless nil, is called after a restore, once money may leave again and before the breaks are settled.
	resumed func()
}

func (w *world) newProvider(ledger string) *provider {
	p := &provider{world: w, ledger: ledger, urls: w.net.Directory.Member(local.Wallet(ledger)).APIs(), http: &http.Client{Transport: &line{world: w}}}
	w.t.Cleanup(p.http.CloseIdleConnections)
	_, token, err := w.net.API(ledger)
	w.check(err)
	p.office, p.core = p.client(token), &core{Memory: banks.NewMemory(nil), at: p}
	p.endpoint = &endpoint{at: p, heard: map[string][]announcement{}, paid: map[[2]string]string{}}

	secretFile := w.write(ledger+".secret", strings.Repeat(ledger, 32))
	secret, err := config.ReadSecret(secretFile)
	w.check(err)
	p.coreLine, p.endpointLine = &banks.Line{To: banking.Handler(p.core, secret)}, &banks.Line{To: p.endpoint}
	settings := fmt.Sprintf("\n[bank]\nurl = '%s'\nsecret_file = '%s'\nprefixes = ['%s']\nscreen = %t\n\n[webhook]\nurl = '%s'\nsecret_file = '%[2]s'\n",
		w.serve(p.coreLine), secretFile, pooledPrefix, w.screens, w.serve(p.endpointLine))
	for _, node := range pair(local.Wallet(ledger)) {
		text, err := os.ReadFile(w.net.Path(node, local.ConfigFile))
		w.check(err)
		w.write(w.config(node), string(text)+settings)
	}
	return p
}

func (w *world) serve(l *banks.Line) (url string) {
	server := httptest.NewServer(l)
	w.t.Cleanup(func() { server.Close(); l.Late.Wait() })
	return server.URL
}

func (p *provider) client(token string) *client.Client {
	c := client.New(p.urls, token)
	c.HTTP = p.http
	return c
}

func (p *provider) replicas() []string {
	return []string{p.ledger + "/0", p.ledger + "/1", p.ledger + "/2"}
}

func pair(firm string) []string { return []string{firm, config.SecondOf(firm)} }

func (p *provider) setUp() {
	p.operate("accounts open %s:%s", p.ledger, client.Float)
	p.operate("open %s:suspense --owner %[1]s/operator", p.ledger)
	for _, account := range []string{client.Float, banking.Pool, "suspense"} {
		p.operate("issue %s:%s %d --key first-%[2]s", p.ledger, account, issued)
	}
}

func (p *provider) charge(fee int64) {
	p.do("setting the fee", func(ctx context.Context) error { return p.office.SetTariffs(ctx, []client.Tariff{{Fixed: fee}}) })
}
