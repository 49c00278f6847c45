package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

func autoAccepts(n *pocket.Network, address string) bool {
	account, err := n.Wallet(address[:1]).Account(n.Context(), address)
	n.Check(err)
	return account.AutoAccept
}

func TestTheLastOfManyChoicesIsFoundWithAnEmptyDisk(t *testing.T) {
	n := pocket.New(t, local.Options{})
	for _, count := range []int{1, 2, 5, 14} {
		for left := count; left > 0; left-- {
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", left == 1))
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:2", left != 1))
		}
		n.Restart("B/wallet", func(*pocket.Node) { n.Wipe("B/wallet") })
		if !autoAccepts(n, "B:1") || autoAccepts(n, "B:2") {
			t.Fatalf("after %d more choices each, an earlier one applies", count)
		}
	}
	n.Restart("B/wallet", func(*pocket.Node) { n.Wipe("B/wallet") })
	pay(n, "unasked", "A:1", "B:1", 1)
	history, err := n.Wallet("B").History(t.Context(), "B:1", 0)
	if n.Check(err); len(history.Events) != 1 || history.Events[0].Payment.State != client.Paid {
		t.Errorf("the history should have one paid payment, and no choice: %+v", history.Events)
	}
}

func TestAChoiceOnTheLedgerOverridesAnOldFile(t *testing.T) {
	n := pocket.New(t, local.Options{})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Check(api.WriteChoices(w.Disk, w.Config.Resolve(w.Config.Data), map[string]bool{"1": true, "2": true}))
	})
	if chosen, preset := autoAccepts(n, "B:1"), autoAccepts(n, "B:2"); chosen || !preset {
		t.Errorf("the account that chose off has %v, and the one that only the file names has %v", chosen, preset)
	}
}

// Whatever becomes of a call that is cut short, a restart must not change what the wallet has said since.
func TestAChoiceThatIsCutShortIsTheSameAfterARestart(t *testing.T) {
	n := pocket.New(t, local.Options{})
	others := map[string]bool{} // So many that a wallet which saved them all with each choice would be caught at it.
	for i := range 20_000 {
		others["other"+strconv.Itoa(i)] = true
	}
	n.Restart("B/wallet", func(w *pocket.Node) { n.Check(api.WriteChoices(w.Disk, w.Config.Resolve(w.Config.Data), others)) })
	said := map[string]bool{}
	for i := range 10 {
		address := "B:" + strconv.Itoa(i)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i)*500*time.Microsecond)
		_ = n.Wallet("B").SetAutoAccept(ctx, address, true)
		cancel()
		said[address] = false
		time.Sleep(30 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
	for address := range said {
		said[address] = autoAccepts(n, address)
	}
	n.Restart("B/wallet", nil)
	for address, before := range said {
		if autoAccepts(n, address) != before {
			t.Errorf("auto_accept of %s was %v, and a restart has changed it", address, before)
		}
	}
}

// slowToVoid is a ledger that has yet to get round to any Void.
type slowToVoid struct {
	node.Core
	asked node.Bell
}

func (s slowToVoid) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if _, void := m.Body.(*protocol.Void); void {
			s.asked.Ring()
			return
		}
	}
	s.Core.Step(now, from, input)
}

// A customer can always have a choice on its way to the ledger, and 63 more behind it.
func TestAChoiceThatIsBeingSavedDoesNotHoldUpAPromptPayment(t *testing.T) {
	for _, chooser := range []string{"B:2", "B:1"} {
		t.Run(chooser, func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: true})
			voiding := node.NewBell()
			n.Restart("B/0", func(l *pocket.Node) { l.Wrap = func(c node.Core) node.Core { return slowToVoid{c, voiding} } })
			pay(n, "first", "A:1", "B:1", 1)
			b := n.Wallet("B")
			go func() { _ = b.SetAutoAccept(t.Context(), chooser, true) }()
			voiding.Await(t.Context(), 10*time.Second)
			_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 3})
			n.Check(err)
			n.Eventually("the payment, while the choice is still unsaved", func() bool {
				p, _ := n.Wallet("A").Payment(t.Context(), "A:1", "k")
				return p.State == client.Paid
			})
		})
	}
}

// A voidWatcher is a ledger that tells when it is asked to void one of an account's slots.
type voidWatcher struct {
	node.Core
	account string
	asked   *atomic.Bool
}

func (w voidWatcher) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if void, ok := m.Body.(*protocol.Void); ok && void.Payer == w.account {
			w.asked.Store(true)
		}
	}
	w.Core.Step(now, from, input)
}

// An earlier release reads no choice from the ledger. It stops at a file whose format is above 1.
func TestAnEarlierReleaseIsKeptFromAWalletsFolder(t *testing.T) {
	n := pocket.New(t, local.Options{})
	w := n.Nodes["B/wallet"]
	path := w.Disk.PathJoin(w.Config.Resolve(w.Config.Data), "choices.json")
	for _, old := range []string{"", `{"format":1,"auto_accept":{"1":true}}`} {
		if old != "" {
			n.Restart("B/wallet", func(w *pocket.Node) { n.Check(files.Replace(w.Disk, path, []byte(old))) })
		}
		var saved struct{ Format int }
		if data, err := files.Read(n.Backup("B/wallet"), path); json.Unmarshal(data, &saved) != nil || saved.Format <= 1 {
			t.Errorf("an earlier release would start, and go by %q (%v)", data, err)
		}
	}
	if n.Restart("B/wallet", nil); !autoAccepts(n, "B:1") {
		t.Error("the file's choice is lost")
	}
}

func TestAChoiceFromAnEarlierReleaseOutlivesTheDisk(t *testing.T) {
	for _, standard := range []bool{true, false} {
		t.Run(fmt.Sprint("default=", standard), func(t *testing.T) {
			n := pocket.New(t, local.Options{AutoAccept: standard})
			var copied atomic.Bool
			n.Restart("B/0", func(l *pocket.Node) { l.Wrap = func(c node.Core) node.Core { return voidWatcher{c, "2", &copied} } })
			n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", standard))
			n.Restart("B/wallet", func(w *pocket.Node) {
				file := fmt.Appendf(nil, `{"format":1,"auto_accept":{"0-gone":%[1]v,"1":%[1]v,"2":%[1]v}}`, !standard)
				n.Check(files.Replace(w.Disk, w.Disk.PathJoin(w.Config.Resolve(w.Config.Data), "choices.json"), file))
			})
			if autoAccepts(n, "B:2") == standard {
				t.Fatal("the file was not read")
			}
			n.Eventually("the copy", copied.Load)
			autoAccepts(n, "B:2") // It waits behind the copy.
			n.Restart("B/wallet", func(*pocket.Node) { n.Wipe("B/wallet") })
			if autoAccepts(n, "B:2") == standard {
				t.Error("the customer's confirmed choice went with the disk")
			}
			if autoAccepts(n, "B:1") != standard {
				t.Error("the file has overruled a later choice")
			}
		})
	}
}
