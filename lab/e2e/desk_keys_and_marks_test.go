package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/slow"
)

// deskFile makes the desk's network, with a file called secret at its connector. It returns a way to add to that one's first settings.
func deskFile(t terminal, secret string) (_ *local.Network, set func(setting, section string)) {
	t.write("desk.json", deskNetwork)
	t.run("relay init desk.json")
	n := t.network()
	t.check(os.WriteFile(n.Path("savanna", "secret"), []byte(secret), 0o600))
	path := n.Path("savanna", local.ConfigFile)
	first, err := os.ReadFile(path)
	t.check(err)
	return n, func(setting, section string) {
		t.check(os.WriteFile(path, []byte(strings.Replace(string(first), "[connector]\n", "[connector]\n"+setting+"\n", 1)+section), 0o600))
	}
}

func TestTwoKeysOfDeskTransfersNeverBecomeOne(test *testing.T) {
	slow.Medium(test)
	t, token := newTerminal(test), strings.Repeat("desk", 11)
	n, set := deskFile(t, token)
	set("desk_token_file = 'secret'", "")
	t.check(n.Up(t.Context()))
	url, _, _, err := config.ReadAdmin(n.Path("savanna", local.ConfigFile))
	t.check(err)
	moved := 0
	for _, key := range []string{"caf\xe9", "caf\xe8"} {
		if client.NewDesk(url, token).Transfer(t.Context(), client.Transfer{Key: key, To: "japan:1", Amount: 1}) == nil {
			moved++
		}
	}
	for _, key := range []string{"th\xe9", "th\xe8", `a\ud800`, `a\ud801`} { // As another client might send them.
		call, err := http.NewRequest("POST", url+"/v1/transfers", strings.NewReader(`{"key": "`+key+`", "to": "japan:1", "amount": 1}`))
		t.check(err)
		call.Header.Set("Authorization", "Bearer "+token)
		answer, err := http.DefaultClient.Do(call)
		t.check(err)
		said, _ := io.ReadAll(answer.Body)
		answer.Body.Close()
		if !strings.Contains(string(said), "must be UTF-8") {
			t.Errorf("the key %q gets %s: %s", key, answer.Status, said)
		}
	}
	t.run("relay balance japan:1", fmt.Sprintf("100,00%d JPY", moved))
}

func TestAMarkThatAReloadSetsWarnsOfLowLiquidity(test *testing.T) {
	slow.Medium(test)
	var warned sync.Map
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m struct{ Data connector.Liquidity }
		_ = json.NewDecoder(r.Body).Decode(&m)
		warned.LoadOrStore(m.Data.Ledger, int(m.Data.Available))
	}))
	test.Cleanup(endpoint.Close)
	t, hook := newTerminal(test), fmt.Sprintf("\n[webhook]\nurl = '%s'\nsecret_file = 'secret'\n", endpoint.URL)
	n, set := deskFile(t, strings.Repeat("hook", 11))
	set("low_liquidity = {kenya = 2_000_000}", hook)
	t.check(n.Up(t.Context()))
	t.eventually("a warning for the mark of the start", func() bool { _, ok := warned.Load("kenya"); return ok })
	set("low_liquidity = {kenya = 2_000_000, japan = 2_000_000}", hook)
	t.run("relay admin reload " + n.Path("savanna", local.ConfigFile))
	// This brings a warning in any case. One that the reload has caused has the balance from before it.
	t.run("relay issue japan:savanna 1")
	t.eventually("a warning for the mark of the reload", func() bool { _, ok := warned.Load("japan"); return ok })
	if balance, _ := warned.Load("japan"); balance != 1_000_000 {
		t.Errorf("the warning came only when the balance had changed, to %v", balance)
	}
}
