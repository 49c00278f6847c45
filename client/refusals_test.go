package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
)

func refusing(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, fmt.Sprintf(`{"code": %q}`, code), status) }
}

func TestOnlyTheWalletsOwnRefusalSaysThatNothingWasDone(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   client.Class
	}{
		{504, "gateway_timeout", client.Unknown}, {408, "timeout", client.Unknown}, {502, "not_found", client.Unknown}, {500, "busy", client.Unknown},
		{503, "unavailable", client.Unknown}, {410, "too_old", client.Unknown}, {410, "archived", client.Unknown}, {422, "already_debited", client.Unknown},
		{429, "busy", client.TryAgain}, {503, "disk_full", client.TryAgain}, {422, "busy", client.TryAgain},
		{404, "not_found", client.Final}, {401, "not_authorized", client.Final}, {422, "no_route", client.Final}, {422, "a_later_releases", client.Final},
	} {
		server := httptest.NewServer(refusing(c.status, c.code))
		if _, err := client.New(server.URL, "").Pay(t.Context(), client.Order{}); err == nil || client.ClassOf(err) != c.want {
			t.Errorf("%d %s is of class %d, and not %d: %v", c.status, c.code, client.ClassOf(err), c.want, err)
		}
		server.Close()
	}
}

func TestARefusalAtTheOtherNodeSaysNothingOfATryThatWasUnavailable(t *testing.T) {
	var tried atomic.Bool
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" && !tried.Load() {
			return
		}
		tried.Store(true)
		refusing(503, "unavailable")(w, r)
	}))
	defer first.Close()
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" || !tried.Load() {
			refusing(422, "frozen")(w, r)
		}
	}))
	defer second.Close()
	_, err := client.New(first.URL+","+second.URL, "").Pay(t.Context(), client.Order{})
	if err == nil || client.ClassOf(err) != client.Unknown {
		t.Errorf("an order that may have been taken got %v", err)
	}
}
