package payroll_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/cli/payroll"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// A wary wallet finds one name wrong, and has then been asked about too many.
type wary struct{ *client.Client }

func (wary) Quote(_ context.Context, o client.Order) (client.Quote, error) {
	if o.Receiver == "B:0" {
		return client.Quote{}, &client.Error{Code: "no_match", Message: "the account has another name"}
	}
	return client.Quote{}, &client.Error{Code: "busy", Message: "too many payments are under way"}
}

func TestWrongNamesAreListedThoughNoMoreCanBeChecked(t *testing.T) {
	n := pocket.New(t, local.Options{})
	run := &payroll.Run{Name: "january", Wallet: wary{n.Wallet("A")}, Order: client.Order{Sender: "A:1"}, Rows: wages(), Within: time.Minute, Patience: time.Minute}
	if err := run.Survey(t.Context()); err == nil || !strings.HasSuffix(err.Error(), "rows:\n  line 2: the account has another name") {
		t.Errorf("the check ends with %v", err)
	}
}
