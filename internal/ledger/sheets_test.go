package ledger

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// payMany makes enough changes for a sheet of balances to be due, and gives it time.
func (c *cluster) payMany() {
	c.t.Helper()
	wallet := c.member("wallet")
	for i := range 1100 {
		wallet.do(&protocol.Transfer{Slot: protocol.SlotOf(strconv.Itoa(i%100), uuidAt(c.now+protocol.Instant(i))), Payee: strconv.Itoa(i % 7), Amount: 1}, func(*protocol.Reply) {})
	}
	wallet.flush()
	c.forget()
	c.pass(2 * shortHorizon)
}

func (c *cluster) accounts(m protocol.ListAccounts) *protocol.Balances {
	c.t.Helper()
	return c.member("wallet").ok(&m).(*protocol.Balances)
}

// wantSheet expects old balances, which the history since must turn into the present ones.
func (c *cluster) wantSheet(m protocol.ListAccounts) (cursor uint64) {
	c.t.Helper()
	old, present, got, want := c.accounts(m), c.accounts(protocol.ListAccounts{}), map[string]int64{}, map[string]int64{}
	if old.Cursor < m.From || old.Cursor >= present.Cursor {
		c.t.Fatalf("%+v gets the cursor %d of %d", m, old.Cursor, present.Cursor)
	}
	for i, b := range present.Accounts {
		got[old.Accounts[i].Account], want[b.Account] = int64(old.Accounts[i].Available), int64(b.Available)
	}
	for page := (&protocol.Page{Next: old.Cursor, More: true}); page.More; {
		page = c.member("wallet").ok(&protocol.History{From: page.Next, Limit: 1000}).(*protocol.Page)
		for _, e := range page.Escrows {
			if e.SettledAt < m.Since {
				c.t.Fatalf("%+v gets the cursor %d, and %d settled at %d", m, old.Cursor, e.Cursor, e.SettledAt)
			}
			got[e.Payer] -= int64(e.Amount)
			got[e.Payee] += int64(e.Amount)
		}
	}
	if delete(got, protocol.Mint); !reflect.DeepEqual(got, want) {
		c.t.Errorf("the balances at %d lead to %v, and not to %v", old.Cursor, got, want)
	}
	return old.Cursor
}

func (c *cluster) wantNoSheet(m protocol.ListAccounts) {
	c.t.Helper()
	if got, want := c.accounts(m).Cursor, c.leader().replica.book.Cursor(); got != want {
		c.t.Errorf("%+v gets the cursor %d, and not the present %d", m, got, want)
	}
}

func TestOldBalancesComeFromTheStoreUnlessItHasChangedThem(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, b := storing(t, 3, 0, true)
	c.up().payMany()
	between := c.now
	c.payMany()
	c.payOverTime(5)
	c.ship()
	names, err := files.List(b.disk, "/store/.balances")
	if len(names) != 2 {
		t.Fatalf("the store has %v: %v", names, err)
	}
	var first, second uint64
	for _, h := range c.replicas { // Each leads in turn.
		if left, _ := files.List(h.disk, "/data/archive/.balances"); len(left) > 0 {
			t.Errorf("%s still has %v", h.name, left)
		}
		first = c.wantSheet(protocol.ListAccounts{From: 1})
		second = c.wantSheet(protocol.ListAccounts{From: first + 1})
		if got := c.wantSheet(protocol.ListAccounts{Since: between}); got != second {
			t.Errorf("a time between %d and %d gets %d", first, second, got)
		}
		c.wantNoSheet(protocol.ListAccounts{From: second + 1})
		c.wantNoSheet(protocol.ListAccounts{Since: c.now})
		c.kill(h)
		c.pass(5 * time.Second)
		c.up().pass(time.Second)
	}

	path := "/store/.balances/" + names[0]
	data, err := files.Read(b.disk, path)
	must(t, err)
	for _, at := range []int{20, len(data) - 100, len(data) - 1} { // In a page, in the contents, and in their length.
		data[at] ^= 1
		must(t, files.Replace(b.disk, path, data))
		data[at] ^= 1
		c.kill(c.leader())
		c.up().pass(time.Second)
		if got := c.wantSheet(protocol.ListAccounts{From: 1}); got != second {
			t.Errorf("with its byte %d changed, the sheet of %d is read", at, got)
		}
	}
	b.down = true
	c.kill(c.leader())
	c.up().pass(time.Second)
	c.wantNoSheet(protocol.ListAccounts{From: 1})
}

func TestBalancesThatARestoreGaveUpAreNotShown(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, _ := storing(t, 3, 0, true)
	c.up().payMany()
	c.payOverTime(5)
	kept := c.wantSheet(protocol.ListAccounts{From: 1})
	backup := c.replicas[1].backUp()
	c.payMany()
	c.payOverTime(5)
	c.wantSheet(protocol.ListAccounts{From: kept + 1})
	c.ship()
	c.kill(c.hosts["wallet"])
	c.kill(c.hosts["operator"])
	era := c.restore(backup, RestoreOptions{})
	for _, name := range c.up().leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	c.pass(2 * shortHorizon)
	c.payOverTime(5)
	if got := c.wantSheet(protocol.ListAccounts{From: 1}); got != kept {
		t.Errorf("the first sheet is of %d, and was of %d", got, kept)
	}
	if got := c.wantSheet(protocol.ListAccounts{From: kept + 1}); got < era.Cursor {
		t.Errorf("the next is of %d, and the era begins at %d", got, era.Cursor)
	}
}
