package client_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/relay/client"
)

// A wire stands for the network, and keeps the URLs that were sent a token. It redirects HTTPS to plain HTTP, as a careless proxy does.
type wire []string

func (w *wire) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Authorization") != "" {
		*w = append(*w, r.URL.Scheme+"://"+r.URL.Host)
	}
	answer := httptest.NewRecorder()
	if r.URL.Scheme == "https" {
		http.Redirect(answer, r, "http://"+r.URL.Host+r.URL.Path, http.StatusTemporaryRedirect)
	} else {
		_, _ = answer.WriteString("{}")
	}
	return answer.Result(), nil
}

func TestNoTokenLeavesTheMachineInTheClear(t *testing.T) {
	for _, c := range []struct {
		urls    string
		allowed bool
		sent    string
		works   bool
	}{
		{"http://wallet.example", false, "", false},
		{"HTTP://192.0.2.1:7400/", false, "", false},
		{"http://localhost.example", false, "", false},
		{"http://127.0.0.1:7400,http://standby.example", false, "", false},
		{"https://wallet.example", false, "https://wallet.example", false},
		{"https://wallet.example", true, "https://wallet.example http://wallet.example", true},
		{"http://wallet.example", true, "http://wallet.example", true},
		{"http://localhost:7400", false, "http://localhost:7400", true},
		{"http://[::1]:7400", false, "http://[::1]:7400", true},
	} {
		var sent wire
		wallet := client.New(c.urls, "token")
		wallet.HTTP, wallet.PlainHTTP = &http.Client{Transport: &sent}, c.allowed
		if _, err := wallet.Info(t.Context()); (err == nil) != c.works || strings.Join(sent, " ") != c.sent {
			t.Errorf("%+v: the token went to %q (%v)", c, sent, err)
		}
	}
}
