package openpayments_test

import (
	"strings"
	"testing"
)

func TestWhatNewerClientsOfOpenPaymentsExpect(t *testing.T) {
	c := newApp(t)
	public := c.fetch(c.bill(yen(100))).want(200)
	for _, field := range []string{"id", "completed", "createdAt", "methods"} {
		if public.at(field) == "<nil>" {
			t.Errorf("the public view of an incoming payment has no %s", field)
		}
	}
	if got := c.fetch(c.a + "/nothing").status; got != 404 {
		t.Errorf("an unknown path gets %d", got)
	}
	display := object{"name": "Shop", "logo_uri": "data:image/png;base64," + strings.Repeat("A", 9<<10)}
	quoting := object{"type": "quote", "actions": []string{"create"}}
	if got := c.ask(c.a, quoting, object{"client": object{"walletAddress": c.address, "display": display}}); got.status != 200 {
		t.Errorf("a client with a logo gets %d: %s", got.status, got.body)
	}
	c.ask(c.a, quoting, object{"user": display}).want(400) // Only the display is sure not to be kept.
}
