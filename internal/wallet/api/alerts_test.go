package api_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestNoCustomersOrderPagesTheProvider(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	n.Check(err)
	document, err := os.ReadFile("openapi.yaml")
	n.Check(err)
	var pages []func(code string) bool
	for _, rule := range regexp.MustCompile(`(?s)failures_total\{code([=!])~"(.*?)".*?severity: (\w+)`).FindAllStringSubmatch(string(alerts), -1) {
		codes := regexp.MustCompile("^(" + rule[2] + ")$")
		if rule[3] == "page" {
			pages = append(pages, func(code string) bool { return codes.MatchString(code) == (rule[1] == "=") })
		}
		for code := range strings.SplitSeq(rule[2], "|") {
			if !strings.Contains(string(document), "{const: "+code+",") {
				t.Errorf("an alert names the code %s, which does not exist", code)
			}
		}
	}
	if len(pages) != 1 || !pages[0](string(protocol.Unavailable)) {
		t.Fatal("one alert should page for a party that does not answer")
	}
	for what, spoil := range map[string]func(*client.Order){
		"another ledger":  func(o *client.Order) { o.Receiver = "nowhere:1" },
		"another account": func(o *client.Order) { o.Receiver = "B:nobody" },
		"no way back":     func(o *client.Order) { o.Sender, o.Receiver = "B:1", "A:1" },
		"atomic":          func(o *client.Order) { o.Mode = client.Atomic },
		"too much":        func(o *client.Order) { o.Amount = int64(protocol.MaxAmount) },
		"over the money":  func(o *client.Order) { o.Amount = 500_000 },
		"too cheap":       func(o *client.Order) { o.MaxCost = 1 },
		"a short lock":    func(o *client.Order) { o.MaxLockMS = 1 },
		"too late":        func(o *client.Order) { o.Deadline = time.Now().Add(-time.Hour) },
		"a name":          func(o *client.Order) { o.ReceiverName = "Ada Obi" },
	} {
		o := client.Order{Key: what, Sender: "A:1", Receiver: "B:2", Amount: 10, MaxCost: int64(protocol.MaxAmount)}
		spoil(&o)
		_, err := n.Wallet(o.Sender[:1]).Pay(t.Context(), o)
		n.Check(err)
		p, err := n.Wallet(o.Sender[:1]).Wait(t.Context(), o.Sender, o.Key)
		if n.Check(err); p.Failure == nil || pages[0](p.Failure.Code) {
			t.Errorf("an order for %s should fail with no page, and its failure is %+v", what, p.Failure)
		}
	}
}
