package api_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func autoAccepts(n *pocket.Network, address string) bool {
	account, err := n.Wallet(address[:1]).Account(n.Context(), address)
	n.Check(err)
	return account.AutoAccept
}

func TestTheLastOfManyChoicesIsFoundWithAnEmptyDisk(t *testing.T) {
	slow.Medium(t)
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

func TestAnOldFolderChangesNoChoiceAfterTheUpgrade(t *testing.T) {
	n := pocket.New(t, local.Options{})
	n.Check(n.Wallet("B").SetAutoAccept(t.Context(), "B:1", false))
	n.Restart("B/wallet", func(w *pocket.Node) {
		n.Check(files.Replace(w.Disk, w.Disk.PathJoin(w.Config.Resolve(w.Config.Data), "choices.json"), []byte(`{"format":1,"auto_accept":{"1":true,"2":true}}`)))
	})
	if chosen, preset := autoAccepts(n, "B:1"), autoAccepts(n, "B:2"); chosen || preset {
		t.Errorf("the account that chose off has %v, and the one that only the file names has %v", chosen, preset)
	}
}

// Whatever becomes of a call that is cut short, a restart must not change what the wallet has said since.
func TestAChoiceThatIsCutShortIsTheSameAfterARestart(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{})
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

// slowToWrite is a ledger that has yet to get round to any Write.
type slowToWrite struct {
	node.Core
	asked node.Bell
}

func (s slowToWrite) Step(now protocol.Instant, from string, input any) {
	if m, ok := input.(*protocol.Request); ok {
		if _, write := m.Body.(*protocol.Write); write {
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
			pay(n, "early", "A:1", "B:1", 1) // Offers wait until a new wallet has saved its default, so that Write must not be the one that is lost.
			writing := node.NewBell()
			n.Restart("B/0", func(l *pocket.Node) { l.Wrap = func(c node.Core) node.Core { return slowToWrite{c, writing} } })
			pay(n, "first", "A:1", "B:1", 1)
			b := n.Wallet("B")
			go func() { _ = b.SetAutoAccept(t.Context(), chooser, true) }()
			writing.Await(t.Context(), 10*time.Second)
			_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 1, MaxCost: 3})
			n.Check(err)
			n.Eventually("the payment, while the choice is still unsaved", func() bool {
				p, _ := n.Wallet("A").Payment(t.Context(), "A:1", "k")
				return p.State == client.Paid
			})
		})
	}
}

// restoreLedger goes back to a backup of a ledger, in a new era, while its wallet runs.
func restoreLedger(n *pocket.Network, replica string, backup *memdisk.Disk) {
	n.Restart(replica, func(*pocket.Node) { n.Restore(replica, backup) })
	n.LiftHalt(n.Nodes[replica].Config.Self().Ledger)
}

// outcome pays an account of B's, and says whether its wallet asks or the payment is paid.
func outcome(n *pocket.Network, key, receiver string) (state client.State) {
	_, err := n.Wallet("B").Pay(n.Context(), client.Order{Key: key, Sender: "B:0", Receiver: receiver, Amount: 1, MaxCost: 1, Memo: key, Deadline: time.Now().Add(10 * time.Minute)})
	n.Check(err)
	return awaitOutcome(n, "B:0", key)
}

func awaitOutcome(n *pocket.Network, sender, key string) (state client.State) {
	n.Eventually("the payment to end, or to wait for its receiver", func() bool {
		offers, _ := n.Wallet("B").Offers(n.Context())
		p, _ := n.Wallet(sender[:1]).Payment(n.Context(), sender, key)
		if state = p.State; slices.ContainsFunc(offers, func(p client.Payment) bool { return p.Memo == key }) {
			state = client.Offered
		}
		return state == client.Offered || state.Final()
	})
	return state
}

// B:1 withdraws its own choice after the backup, and B:2 opts out of the default. Whatever disk the wallet has, it cannot know that.
func TestNoWithdrawnChoiceComesBackToLifeInANewEra(t *testing.T) {
	slow.Medium(t)
	n := pocket.New(t, local.Options{AutoAccept: true})
	choose := func(address string, on bool) { n.Check(n.Wallet("B").SetAutoAccept(t.Context(), address, on)) }
	choose("B:1", true)
	choose("B:3", true)
	choose("B:4", false)
	backup, old := n.Backup("B/0"), n.Backup("B/wallet")
	choose("B:1", false)
	choose("B:2", false)
	restoreLedger(n, "B/0", backup)
	choose("B:5", true)
	for i, disk := range []*memdisk.Disk{nil, old, memdisk.New()} {
		if disk != nil {
			n.Restart("B/wallet", func(w *pocket.Node) { w.Disk = disk })
		}
		for _, address := range []string{"B:1", "B:2", "B:3", "B:4", "B:5"} {
			chosen := address == "B:5"
			if on, state := autoAccepts(n, address), outcome(n, address+strconv.Itoa(i), address); on != chosen || (state == client.Paid) != chosen {
				t.Errorf("with disk %d, auto_accept of %s is %v, and a payment to it is %s", i, address, on, state)
			}
		}
	}

	suspended, err := n.Wallet("B").Suspended(t.Context(), "")
	if n.Check(err); len(suspended) != 1 {
		t.Fatalf("suspended: %v", suspended)
	}
	token, err := n.Wallet("B").Token(t.Context(), "B:3")
	n.Check(err)
	if found, err := client.New(n.Local.Directory.Member("B/wallet").API, token).Confirm(t.Context(), suspended[0].ID); found != 0 || autoAccepts(n, "B:3") {
		t.Errorf("a customer has confirmed for everybody: %v", err)
	}
	choose("B:1", false)
	_, err = n.Wallet("B").Confirm(t.Context(), suspended[0].ID)
	n.Check(err)
	for address, want := range map[string]client.State{"B:1": client.Offered, "B:3": client.Paid, "B:4": client.Offered, "B:6": client.Paid} {
		if got := outcome(n, address+" confirmed", address); got != want {
			t.Errorf("once the provider has confirmed, a payment to %s is %s", address, got)
		}
	}
	if suspended, err = n.Wallet("B").Suspended(t.Context(), ""); len(suspended) > 0 || err != nil {
		t.Errorf("still suspended: %v, %v", suspended, err)
	}
}
