package e2e

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// To the node, a silent ledger is just as if it were cut off, and its partner had taken over.
func TestAPairedWalletThatHearsNoLedgerSendsItsClientsAway(test *testing.T) {
	slow.Test(test) // It waits out the ledger's bounds.
	t := newPairs(test)
	t.quit.Store(true)
	t.payers.Wait()
	var url string
	t.rested("japan/wallet")
	stream, err := t.japan.Events(t.Context(), client.Now)
	t.check(err)
	t.check(t.japan.AtActive(t.Context(), func(_ context.Context, active string, _ bool) error { url = active; return nil }))
	var ended atomic.Bool
	go func() {
		for _, err := stream.Next(); err == nil; _, err = stream.Next() {
		}
		ended.Store(true)
	}()

	t.check(t.Signal("japan/0", syscall.SIGSTOP))
	defer func() { t.check(t.Signal("japan/0", syscall.SIGCONT)) }()
	if _, err := client.New(url, "a token of the partner's").Info(t.Context()); wallet.RefusalOf(err) != protocol.Unavailable {
		t.Errorf("a token that it does not know gets %v", err)
	}
	if info, err := t.japan.Info(t.Context()); err == nil && info.Ready {
		t.Error("it says that it is ready")
	}
	_, token, err := t.API("japan")
	t.check(err)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for name, call := range map[string]func(*client.Client) (any, error){
		"a check of a name": func(c *client.Client) (any, error) {
			return c.CheckName(ctx, client.NameCheck{Sender: "japan:1", Receiver: "japan:2", Name: "Ada Obi"})
		},
		"the webhooks": func(c *client.Client) (any, error) { return c.Webhooks(ctx, 0) },
	} {
		calls.Go(func() {
			if _, err := call(client.New(url, token)); wallet.RefusalOf(err) != protocol.Unavailable {
				t.Errorf("%s gets %v", name, err)
			}
		})
	}
	calls.Wait()
	t.eventually("the stream to end", ended.Load)
	if _, err := t.japan.Events(t.Context(), stream.Cursor()); err == nil {
		t.Error("it opens another stream")
	}
}
