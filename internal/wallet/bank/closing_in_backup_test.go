package bank_test

import (
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// afterClosing calls a function when a replica that has recorded a closing is asked for its cursor, as it is for a change of holder.
type afterClosing struct {
	node.Core
	recorded bool
	call     func()
}

func (c *afterClosing) Step(now protocol.Instant, from string, input any) {
	if r, ok := input.(*protocol.Request); ok {
		switch m := r.Body.(type) {
		case *protocol.Administer:
			c.recorded = c.recorded || strings.Contains(string(m.Note), string(client.Close))
		case *protocol.ListAccounts:
			if c.recorded {
				c.call()
			}
		}
	}
	c.Core.Step(now, from, input)
}

// After a restore, the guide has a closing repeated only if the audit log lacks it.
func TestABackupThatRecordsAPooledClosingHasAllOfIt(t *testing.T) {
	slow.Test(t)
	w, ctx := newWorld(t), t.Context()
	bank := &emptiedCore{core: w.a}
	server := httptest.NewServer(banking.Handler(bank, []byte(strings.Repeat("s", 32))))
	t.Cleanup(server.Close)
	backup := sync.OnceValue(func() *memdisk.Disk { return w.Backup("A/0") })
	w.Restart("A/0", func(n *pocket.Node) {
		n.Wrap = func(c node.Core) node.Core { return &afterClosing{Core: c, call: func() { backup() }} }
	})
	w.Restart("A/wallet", func(n *pocket.Node) { n.Config.Bank.URL = server.URL })
	w.pay("rent", "A:2541", "B:811", 100, "paid")
	w.agree(w.a, "A", map[string]int64{"2541": 898})
	bank.gone.Store(true)
	w.Eventually("the closing", func() bool {
		result, err := w.Wallet("A").ChangeAccounts(ctx, client.AccountChange{Action: client.Close, Accounts: []string{"A:2541"}})
		return err == nil && len(result.Refused) == 0
	})
	bank.gone.Store(false)
	w.restore("A", backup())

	token, err := w.Wallet("A").Token(ctx, "A:2541")
	w.Check(err)
	url, _, _ := w.Local.API("A")
	if history, err := client.New(url, token).History(ctx, "A:2541", 0); err != nil || len(history.Events) > 0 {
		t.Errorf("the next holder is shown %d of the last one's payments (%v)", len(history.Events), err)
	}
}
