package api_test

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
	"example.com/relay/protocol"
)

// restore puts a backup of A's ledger in place. The wallet is stopped in good order, as the guide says, and so keeps all that it wrote.
func restore(n *pocket.Network, backup *memdisk.Disk) {
	disk := n.Nodes["A/wallet"].Disk
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Disk = disk
		n.Stop("A/0")
		n.Nodes["A/0"].Disk = backup
		n.Start("A/0")
	})
}

func TestAChoiceOutlivesARestoreOfTheLedger(t *testing.T) {
	n := pocket.New(t, local.Options{})
	choose := func(address string, choices ...bool) {
		for _, on := range choices {
			n.Check(n.Wallet("A").SetAutoAccept(t.Context(), address, on))
		}
	}
	choose("A:1", true)
	backup := n.Backup("A/0")
	choose("A:1", false)
	choose("A:2", true)
	choose("A:3", true, false, true)
	restore(n, backup)
	old := n.Backup("A/wallet")
	choose("A:3", false) // It has a lower number than the lost one.
	for _, disk := range []*memdisk.Disk{nil, old, memdisk.New()} {
		if disk != nil {
			n.Restart("A/wallet", func(w *pocket.Node) { w.Disk = disk })
		}
		if one, two, three := autoAccepts(n, "A:1"), autoAccepts(n, "A:2"), autoAccepts(n, "A:3"); one || !two || three {
			t.Errorf("the customers chose false, true and false, and have %v, %v and %v", one, two, three)
		}
	}
}

// The second restore loses the skip that the first made, so only the wallet's folder has that.
func TestARepeatFindsALostPaymentThoughTheSkipBeforeItIsLostToo(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	c, backups := n.Nodes["A/0"].Config, []*memdisk.Disk{n.Backup("A/0"), n.Backup("A/0")}
	order := client.Order{Key: "rent", Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 100, Mode: client.Universal, Deadline: time.Now().Add(time.Minute)}
	var ids []string
	for _, backup := range backups {
		n.Check(files.Touch(backup, filepath.Join(c.Resolve(c.Data), "replica", "restored")))
		restore(n, backup)
		_, err := n.Wallet("A").Pay(t.Context(), order)
		n.Check(err)
		p, err := n.Wallet("A").Wait(t.Context(), "A:1", "rent")
		n.Check(err)
		if p.State != client.Paid {
			t.Fatalf("it is %s: %v", p.State, p.Failure)
		}
		ids = append(ids, p.ID)
	}
	if ids[0] != ids[1] {
		t.Errorf("the receiver is paid twice: %v", ids)
	}
}

// Until the ledger has a record, only this says that a later forgery is not an earlier release's payment.
func TestAWalletRemembersWhereItFirstFollowedItsLedger(t *testing.T) {
	n := pocket.New(t, local.Options{})
	noted := func() (seen struct {
		Furthest struct{ Cursor uint64 }
		Began    *uint64
	}) {
		data, _ := files.Read(n.Nodes["A/wallet"].Disk, filepath.Join(n.Nodes["A/wallet"].Config.Resolve(n.Nodes["A/wallet"].Config.Data), "seen.json"))
		_ = json.Unmarshal(data, &seen)
		return seen
	}
	n.Eventually("the first process has written its note", func() bool { return noted().Began != nil })
	refuse(n, "before", 2)
	restore(n, n.Backup("A/0"))
	refuse(n, "after", 1)
	_, latest := streamed(n, 1, "after0")
	n.Eventually("the second process has written its note", func() bool { return noted().Furthest.Cursor >= latest })
	if began := *noted().Began; began != 0 {
		t.Errorf("it began on an empty ledger, and now notes %d", began)
	}
}

// chosenOn is the ledger's time of the choice that A's wallet has noted for an account.
func chosenOn(n *pocket.Network, account string) protocol.Instant {
	w := n.Nodes["A/wallet"]
	var noted map[string]struct{ At protocol.Instant }
	data, _ := files.Read(w.Disk, filepath.Join(w.Config.Resolve(w.Config.Data), "chosen.json"))
	_ = json.Unmarshal(data, &noted)
	return noted[account].At
}

func TestALostChoiceIsSavedAgainThoughItsAccountIsNotUsed(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	backup := n.Backup("A/0")
	n.Check(n.Wallet("A").SetAutoAccept(t.Context(), "A:1", false))
	n.Eventually("the choice is noted", func() bool { return chosenOn(n, "1") != 0 })
	lost := chosenOn(n, "1")
	restore(n, backup)
	n.Eventually("the choice is saved again", func() bool { return chosenOn(n, "1") != lost })
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	if autoAccepts(n, "A:1") {
		t.Error("the customer's choice is undone")
	}
}

func TestAChoiceOutlivesRestoresOfAnOlderBackupAndThenANewer(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	choose := func(on bool) { n.Check(n.Wallet("A").SetAutoAccept(t.Context(), "A:1", on)) }
	older := n.Backup("A/0")
	choose(false)
	choose(true)
	newer := n.Backup("A/0")
	choose(false)
	choose(true)
	newest := n.Backup("A/0")
	choose(false)
	for i, backup := range []*memdisk.Disk{older, newer, newest} {
		if restore(n, backup); autoAccepts(n, "A:1") {
			t.Errorf("restore %d undoes the customer's choice", i+1)
		}
	}
}

func TestTheOperatorsWordOfARollbackIsNotedOnce(t *testing.T) {
	n := pocket.New(t, local.Options{})
	w := n.Nodes["A/wallet"]
	dir := w.Config.Resolve(w.Config.Data)
	refuse(n, "during", 2)
	_, last := streamed(n, 0, "during1")
	awaitSeen(n)
	n.Restart("A/wallet", func(w *pocket.Node) { n.Check(files.Touch(w.Disk, filepath.Join(dir, "rolled-back"))) })
	n.Eventually("the file is removed", func() bool {
		_, err := n.Backup("A/wallet").Stat(filepath.Join(dir, "rolled-back"))
		return err != nil
	})
	refuse(n, "after", 1)
	_, after := streamed(n, last, "after0")
	n.Restart("A/wallet", nil)
	refuse(n, "next", 1)
	var seen struct {
		Furthest  struct{ Cursor uint64 }
		Rollbacks []struct{ Through uint64 }
	}
	n.Eventually("the next process has written its note", func() bool {
		data, _ := files.Read(w.Disk, filepath.Join(dir, "seen.json"))
		return json.Unmarshal(data, &seen) == nil && seen.Furthest.Cursor > after
	})
	if all := seen.Rollbacks; len(all) != 1 || all[0].Through < last || all[0].Through >= after {
		t.Errorf("the rollback ended between %d and %d, and the wallet notes %v", last, after, all)
	}
}

func inFolder(n *pocket.Network, name string) string {
	c := n.Nodes["A/wallet"].Config
	return filepath.Join(c.Resolve(c.Data), name)
}

// awaitSeen waits until A's wallet has synced its seen.json, and has no word of a rollback left. It returns how many it has noted.
func awaitSeen(n *pocket.Network) int {
	var seen struct{ Rollbacks []struct{} }
	n.Eventually("the note", func() bool {
		disk := n.Backup("A/wallet")
		data, _ := files.Read(disk, inFolder(n, "seen.json"))
		_, err := disk.Stat(inFolder(n, "rolled-back"))
		return err != nil && json.Unmarshal(data, &seen) == nil
	})
	return len(seen.Rollbacks)
}

func TestAWalletNoticesARollbackByItself(t *testing.T) {
	n := pocket.New(t, local.Options{})
	awaitSeen(n)
	n.Restart("A/wallet", func(w *pocket.Node) { n.Check(w.Disk.Remove(inFolder(n, "choices.json"))) }) // Or the earlier release would not start.
	for start := range 2 {
		if noted := awaitSeen(n); noted != 1 {
			t.Fatalf("at start %d it has noted %d rollbacks", start+1, noted)
		}
		n.Restart("A/wallet", nil)
	}
}

func TestTheWordOfARollbackDoesNotCoverAllOfHistory(t *testing.T) {
	n := pocket.New(t, local.Options{})
	n.Restart("A/wallet", func(w *pocket.Node) {
		n.Wipe("A/wallet")
		n.Check(files.Touch(w.Disk, inFolder(n, "rolled-back")))
	})
	if awaitSeen(n) != 0 {
		t.Error("with no note of where the rollback began, the wallet believes all that has ever settled")
	}
}
