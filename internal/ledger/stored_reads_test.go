package ledger

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/objects"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/testkit/weed"
	"example.com/relay/protocol"
)

// The same payments are in one volume of a real store, and then in about 365. Run it with -v for the times.
func TestOldHistoryTakesFewRequestsOfAStore(t *testing.T) {
	slow.Heavy(t)
	server := weed.New(t)
	const payments = 7300
	for _, rounds := range []int{1, 214} {
		c, b := storing(t, 1, 0, true)
		local := b.Store // It is far quicker to fill.
		wallet := c.up().member("wallet")
		keys := []string{"invoice 7", uuidAt(c.now)}
		pay := func(key string) *protocol.Transfer {
			return &protocol.Transfer{Slot: protocol.SlotOf("3", key), Payee: "4", Amount: 1}
		}
		quiet := make([]protocol.EscrowID, len(keys))
		for i, key := range keys {
			wallet.do(pay(key), func(r *protocol.Reply) { quiet[i] = r.Body.(*protocol.Escrow).ID })
		}
		for made := 0; made < payments; c.pass(shortHorizon / 3) {
			for range payments / rounds {
				made++
				wallet.do(transfer(made), func(*protocol.Reply) {})
			}
			wallet.flush()
		}
		c.ship()
		remote, err := objects.Open(t.Context(), weed.URL(time.Now().Format("150405")), server.Settings(), vfs.Default)
		must(t, err)
		folders, err := local.List("")
		for _, folder := range folders {
			entries, _ := local.List(folder.Name)
			for _, e := range entries {
				must(t, objects.KeepFile(remote, folder.Name+"/"+e.Name, b.disk, "/store/"+folder.Name+"/"+e.Name))
			}
		}
		must(t, err)
		b.Store, c.horizon = remote, 24*time.Hour // So that it is not swept meanwhile.

		measure := func(what string, most int, read func()) {
			c.kill(c.replicas[0]) // It forgets all that it has read.
			c.up().pass(30 * time.Second)
			wallet.ok(&protocol.GetBalance{Account: "1"})
			b.reads = 0
			began := time.Now()
			read()
			if t.Logf("%3d volumes: %-28s %5d requests, %v", len(b.volumes()), what, b.reads, time.Since(began).Round(time.Millisecond)); b.reads > most {
				t.Errorf("that is over %d", most)
			}
		}
		measure("a quiet account's history", 50, func() {
			if ids, refusal := wallet.history("3", false); len(ids) != len(quiet) || ids[0] != quiet[0] || refusal != protocol.OK {
				t.Errorf("it has %v: %v", ids, refusal)
			}
		})
		measure("a receipt", 20, func() { wallet.ok(pay(keys[1]).Find()) })
		measure("a repeat of a key", 20, func() { wallet.ok(pay(keys[0])) })
		measure("an export's old balances", 20, func() {
			if old := c.accounts(protocol.ListAccounts{From: 1}); old.Cursor >= c.leader().replica.book.Cursor() {
				t.Errorf("it has only the present ones, at %d", old.Cursor)
			}
		})
		measure("every record", 10*len(b.volumes())+payments/100, func() {
			all := 0
			for page := (&protocol.Page{More: true}); page.More; all += len(page.Escrows) {
				page = wallet.ok(&protocol.History{From: page.Next, Limit: 1000}).(*protocol.Page)
			}
			if all < payments {
				t.Errorf("it has %d", all)
			}
		})
		measure("verifying", 10*len(b.volumes())+20, func() {
			_, err := segment.VerifyArchive(objects.NewMount(vfs.Default, b), []string{b.URL()}, segment.Expected{Trusted: []protocol.PublicKey{c.replicas[0].key.Public()}})
			must(t, err)
		})
	}
}

func TestAnOldSlotThatIsEmptyIsNotSoughtInEveryLaterVolume(t *testing.T) {
	bugs.Open(t, 4561, bugs.Always)
	c, b := storing(t, 1, 0, true)
	find := protocol.Slot{Payer: "3", Key: protocol.Hash{1}}.Find()
	find.Deadline = c.up().now
	c.payOverTime(200)
	c.ship()
	b.reads = 0
	if c.member("wallet").want(protocol.NotFound, find); b.reads > 50 {
		t.Errorf("with %d volumes, that takes %d requests", len(b.volumes()), b.reads)
	}
}

func TestAnOldSlotIsNotSoughtInEveryVolumeOfTheHoursBeforeIt(t *testing.T) {
	bugs.Open(t, 7137, bugs.Always)
	c, b := storing(t, 1, 0, true)
	c.up().payOverTime(200)
	find := protocol.Slot{Payer: "3", Key: protocol.Hash{1}}.Find()
	find.Deadline = c.now
	c.forget()
	c.ship()
	b.reads = 0
	if c.member("wallet").want(protocol.NotFound, find); b.reads > 50 {
		t.Errorf("with %d volumes, that takes %d requests", len(b.volumes()), b.reads)
	}
}
