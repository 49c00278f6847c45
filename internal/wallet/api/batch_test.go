package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func TestEachOrderOfAnAnsweredBatchIsPaidThoughTheWalletIsLostAtOnce(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	n.Stop("B/wallet") // So that none can have a slot.
	var batch client.Batch
	for i := range 50 {
		batch.Orders = append(batch.Orders, client.Order{
			Key: fmt.Sprint(i), Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 12, Deadline: time.Now().Add(10 * time.Minute),
		})
	}
	n.Eventually("the news of that", func() bool { info, _ := n.Wallet("A").Info(t.Context()); return info.Unheard > 0 })
	result, err := n.Wallet("A").Batch(t.Context(), batch)
	if n.Check(err); len(result.Orders) > 0 {
		t.Fatal(result.Orders)
	}
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet"); n.Start("B/wallet") })
	for _, o := range batch.Orders {
		if p, err := n.Wallet("A").Wait(t.Context(), o.Sender, o.Key); err != nil || p.State != client.Paid {
			t.Fatalf("%s is %s: %v, %v", o.Key, p.State, p.Failure, err)
		}
	}
	if account, err := n.Wallet("A").Account(t.Context(), "A:1"); err != nil || account.Available != 100000-50*12 {
		t.Errorf("the sender has %+v: %v", account, err)
	}
}

func TestACorrectedRowIsToldThatItsKeyIsUsedAndGetsNoEvent(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	pay(n, "row", "A:1", "B:1", 100)
	_, err := n.Wallet("A").Account(t.Context(), "A:1") // The round that answered has then told its events.
	n.Check(err)
	stream, err := n.Wallet("A").Events(t.Context(), client.Now)
	n.Check(err)
	defer stream.Close()
	row := client.Order{Key: "row", Sender: "A:1", Receiver: "B:1", Amount: 200, MaxCost: 1 << 40, Memo: "row"}
	result, err := n.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{row}})
	if n.Check(err); result.Orders[0] == nil || result.Orders[0].Code != string(protocol.KeyReused) {
		t.Errorf("it is told %v", result.Orders[0])
	}
	refuse(n, "next", 1)
	if keys := readTo(n, stream, "next0"); keys != "next0 " {
		t.Errorf("the stream had %q", keys)
	}

	row.Amount = 100
	result, err = n.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{row}})
	if n.Check(err); result.Orders[0] != nil {
		t.Errorf("a true repeat is told %v", result.Orders[0])
	}
	readTo(n, stream, "row")
}

// The largest amounts, and the cursors of a new era, are read as JavaScript reads them.
func TestEveryNumberReachesAJavaScriptClientExactly(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	beginEra(n, n.Backup("A/0"))
	n.Check(n.Wallet("A").SetAutoAccept(t.Context(), "A:2", true))
	pay(n, "paid", "A:1", "A:2", 10)
	_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "most", Sender: "A:1", Receiver: "A:2", Amount: 1<<53 - 1, MaxCost: 1<<53 - 1})
	n.Check(err)
	url, token, _ := n.Local.API("A")
	for _, path := range []string{"", "/history", "/payments/paid/trace", "/payments/most"} {
		r, _ := http.NewRequest("GET", url+"/v1/accounts/A:1"+path, nil)
		r.Header.Set("Authorization", "bearer "+token)
		response, err := http.DefaultClient.Do(r)
		n.Check(err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || path == "" && !strings.Contains(string(body), `"available_text":"99990"`) {
			t.Errorf("%s gives %s", path, body)
		}
		decoder := json.NewDecoder(strings.NewReader(string(body)))
		decoder.UseNumber()
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			if number, ok := token.(json.Number); ok {
				if _, err := strconv.ParseUint(string(number), 10, 53); err != nil {
					t.Errorf("%s has the number %s", path, number)
				}
			}
		}
	}
}
