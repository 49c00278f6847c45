package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// rotHistory flips one bit in the nth of a replica's files of history, which no start and no payment reads, and returns its name.
func rotHistory(t *testing.T, h *host, nth int) string { return rotBytes(t, h, nth, 1) }

// rotBytes does that to so many bytes in a row.
func rotBytes(t *testing.T, h *host, nth, size int) string {
	const dir = "/data/replica/state/history/"
	names, err := h.disk.List(dir)
	must(t, err)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasSuffix(name, ".seg") {
			continue
		}
		if nth--; nth >= 0 {
			continue
		}
		file, err := h.disk.OpenReadWrite(dir+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		b := make([]byte, size)
		_, err = file.ReadAt(b, 1000)
		must(t, err)
		for i := range b {
			b[i] ^= 4
		}
		_, err = file.WriteAt(b, 1000)
		must(t, errors.Join(err, file.Sync(), file.Close()))
		return name
	}
	t.Fatal("there are too few files of history")
	return ""
}

// payWithLongNotes is like pay, and makes the files of history large.
func (c *cluster) payWithLongNotes(transfers int) {
	for i := range transfers {
		note := make([]byte, protocol.MaxNote)
		for j := range note {
			note[j] = byte(c.random.Uint32())
		}
		c.member("wallet").ok(&protocol.Transfer{Slot: slot("1", i), Payee: "carol", Amount: 1, Note: note})
	}
}

// Each replica has one flipped bit, in a different old record. So every record has two good copies, and every log and every
// balance has three. The ledger may mend itself, or stop for its operator. It may not serve as if nothing had ever happened.
func TestOneBadBitOnEachReplicaDoesNotStartTheLedgerAgainFromGenesis(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const transfers = 200
	for name, rotten := range map[string]int{"control, on one replica": 1, "on each replica": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 0).up()
			c.payWithLongNotes(transfers)
			c.pass(time.Second)
			for i, h := range c.replicas[:rotten] {
				c.kill(h)
				rotHistory(t, h, 1+i)
				c.up() // It starts, and finds nothing wrong.
			}
			c.pay(1)

			// One replica is audited, and so reads its history. From then on, whichever stops is started again, as systemd does.
			for after := range uint64(transfers) {
				c.member("operator").tell(c.replicas[0], &protocol.Request{Body: &protocol.Export{After: after}})
			}
			stops := 0
			for range 60 {
				c.pass(time.Second)
				for _, h := range c.replicas {
					if h.core != nil {
						continue
					}
					stops++
					if replica, err := c.open(h, c.options); err == nil {
						must(t, replica.Close())
						c.start(h)
					}
				}
			}
			if stops == 0 {
				t.Fatal("nobody found the damage, so this tests nothing")
			}

			var reply *protocol.Reply
			c.member("carol").do(&protocol.GetBalance{Account: "carol"}, func(r *protocol.Reply) { reply = r })
			if !c.until(time.Minute, func() bool { return reply != nil }) {
				if rotten == 1 {
					t.Fatal("one corrupt disk has stopped the ledger")
				}
				return // It waits for its operator, which costs only time.
			}
			if got := reply.Body.(*protocol.Balance).Available - opening; got != transfers+1 {
				t.Errorf("after %d stops the ledger serves again, with %d of the %d transfers that it had confirmed", stops, got, transfers+1)
			}
		})
	}
}
