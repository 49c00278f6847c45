package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
)

func TestACommandThatMayHaveMovedMoneyShowsItsKey(t *testing.T) {
	type answer struct {
		status     int
		code, told string
		doubt      bool
	}
	var given atomic.Pointer[answer]
	var sent atomic.Pointer[string]
	b, moves := newBench(t), regexp.MustCompile(`/(payments|deposits|withdrawals|transfers)$`)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != "POST" || !moves.MatchString(r.URL.Path) {
			b.ServeHTTP(w, r)
			return
		}
		var order client.Order
		_ = json.NewDecoder(r.Body).Decode(&order) // They all have a key.
		sent.Store(&order.Key)
		http.Error(w, fmt.Sprintf(`{"code": %q}`, given.Load().code), given.Load().status)
	}))
	defer server.Close()
	settings, err := config.ReadSettings("relay-net/nodes/K/node.toml")
	b.check(err)
	settings.Admin.Listen = server.Listener.Addr().String()
	b.check(settings.Write(settings.Path))

	for _, line := range []string{"pay A:1 A:2 5 --max-cost 5 WALLET", "deposit A:1 5 WALLET", "withdraw A:1 5 WALLET", "desk pay K A B:1 5", "desk transfer K A:1 5"} {
		for _, a := range []answer{
			{504, "gateway_timeout", "unavailable", true}, {503, "unavailable", "unavailable", true}, {410, "too_old", "too_old", true},
			{429, "busy", "busy", false}, {422, "frozen", "frozen", false},
		} {
			given.Store(&a)
			out, _, err := execute(t.Context(), strings.Replace(line, "WALLET", "--wallet "+server.URL, 1)+" --json")
			var told struct {
				Error client.Error
				Key   string
			}
			b.check(json.Unmarshal([]byte(out), &told))
			if key := *sent.Load(); err == nil || told.Error.Code != a.told || (told.Key == key) != a.doubt || strings.Contains(err.Error(), key) != a.doubt {
				t.Errorf("after %d %s, %q says %s", a.status, a.code, line, out)
			}
		}
	}
}
