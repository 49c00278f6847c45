package e2e

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

// Another clerk changes another fee before each call that the command makes.
func TestSettingAFeeUndoesNoOtherClerksChange(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	n, _ := t.upAlone()
	api, token, err := n.API("kenya")
	t.check(err)
	target, err := url.Parse(api)
	t.check(err)
	other := client.New(api, token)
	var latest atomic.Int64
	between := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if _, err := other.SetTariff(t.Context(), client.Tariff{Fixed: latest.Add(1)}); err != nil {
			t.Error(err)
		}
		r.SetURL(target)
	}})
	defer between.Close()
	for _, change := range []struct {
		flag string
		own  []client.Tariff
	}{{"--fixed 7", []client.Tariff{{To: "kenya", Fixed: 700}}}, {"--remove", nil}} {
		t.run(fmt.Sprintf("RELAY_TOKEN=%s relay fees set kenya --to kenya %s --wallet %s", token, change.flag, between.URL))
		want := append([]client.Tariff{{Fixed: latest.Load()}}, change.own...)
		if got, err := other.Tariffs(t.Context()); !slices.Equal(got, want) {
			t.Errorf("after %s the fees are %v (%v), and should be %v", change.flag, got, err, want)
		}
	}
}
