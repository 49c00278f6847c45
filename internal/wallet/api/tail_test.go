package api_test

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/local"
	"example.com/relay/lab/memdisk"
	"example.com/relay/lab/pocket"
)

// markRestored has A's ledger skip its cursors when it starts on a disk.
func markRestored(n *pocket.Network, disk *memdisk.Disk) *memdisk.Disk {
	c := n.Nodes["A/0"].Config
	n.Check(files.Touch(disk, filepath.Join(c.Resolve(c.Data), "replica", "restored")))
	return disk
}

// leaveTail returns a disk like that of a leader that was cut off. It ends in the payments "tail0" and "tail1",
// which A's ledger goes on without, and of which its wallet knows nothing.
func leaveTail(n *pocket.Network) *memdisk.Disk {
	refuse(n, "kept", 1)
	shared := n.Backup("A/0")
	refuse(n, "tail", 2)
	survivor := n.Backup("A/0")
	n.Restart("A/wallet", func(*pocket.Node) {
		n.Wipe("A/wallet")
		swapLedger(n, shared)
	})
	return markRestored(n, survivor)
}

func swapLedger(n *pocket.Network, disk *memdisk.Disk) {
	n.Stop("A/0")
	n.Nodes["A/0"].Disk = disk
	n.Start("A/0")
}

// resumeAfterTail resumes a stream by the cursor of a lost payment, once the survivor's tail has committed.
func resumeAfterTail(t *testing.T, lostKey string) {
	n := pocket.New(t, local.Options{})
	survivor := leaveTail(n)
	refuse(n, "lost", 5)
	_, lost := streamed(n, 0, lostKey)
	restore(n, survivor)
	refuse(n, "new", 1)
	for _, disk := range []string{"its own", "a new one"} {
		if keys, _ := streamed(n, lost, "new0"); !strings.HasSuffix(keys, "tail0 tail1 new0 ") {
			t.Errorf("with the wallet's disk %s, the stream from %d had %q", disk, lost, keys)
		}
		n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	}
}

func TestAResumedStreamTellsOfTheTailOfASurvivorsLog(t *testing.T) { resumeAfterTail(t, "lost4") }

func TestAStreamResumedByACursorThatTheTailHasTooTellsOfTheTail(t *testing.T) {
	resumeAfterTail(t, "lost0")
}

func TestAStreamGetsThroughATailAnEventAtATime(t *testing.T) { stepThroughTail(t, "lost4") }

func TestAStreamGetsThroughATailFromACursorThatItHasToo(t *testing.T) { stepThroughTail(t, "lost0") }

// The client takes one event at each call, and resumes by the highest cursor that it has seen.
func stepThroughTail(t *testing.T, lostKey string) {
	n := pocket.New(t, local.Options{})
	survivor := leaveTail(n)
	refuse(n, "lost", 5)
	_, highest := streamed(n, 0, lostKey)
	restore(n, survivor)
	refuse(n, "new", 1)
	for _, next := range []string{"kept0", "tail0", "tail1", "new0"} {
		keys, reached := streamed(n, highest, next)
		if keys != next+" " {
			t.Fatalf("the stream from %d had %q, want only %s", highest, keys, next)
		}
		highest = max(highest, reached)
	}
}

func TestARunningWalletPostsTheTailOfASurvivorsLog(t *testing.T) {
	n := pocket.New(t, local.Options{})
	survivor, e := leaveTail(n), newEndpoint(n)
	n.Restart("A/wallet", func(w *pocket.Node) { w.Config.Webhook = e.hook })
	e.post("lost", 5)
	swapLedger(n, survivor)
	n.Ready()
	refuse(n, "new", 1)
	e.await("outgoing.refused tail0", 1)
}

func TestAnOpenStreamTellsOfATailThatIsNoShorterThanWhatWasLost(t *testing.T) {
	for lost := 1; lost <= 2; lost++ {
		t.Run(strconv.Itoa(lost), func(t *testing.T) {
			n := pocket.New(t, local.Options{})
			survivor := leaveTail(n)
			ctx, cancel := context.WithTimeout(n.Context(), 10*time.Second)
			defer cancel()
			stream, err := n.Wallet("A").Events(ctx, 0)
			n.Check(err)
			defer stream.Close()
			await := func(key string) {
				for {
					if event, err := stream.Next(); err != nil {
						t.Fatalf("the stream never had %s: %v", key, err)
					} else if event.Payment.Key == key {
						return
					}
				}
			}
			refuse(n, "lost", lost)
			await("lost" + strconv.Itoa(lost-1))
			swapLedger(n, survivor)
			n.Ready()
			await("tail0")
			await("tail1")
		})
	}
}

// The wallet's disk is from before the tail, so all that it witnessed is still there.
func TestAStreamGoesBackOnlyToWhatTheWalletWitnessed(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "kept", 3)
	streamed(n, 0, "kept2")
	disk := n.Nodes["A/wallet"].Disk // This has what the wallet writes as it stops, and the next runs on a copy.
	n.Restart("A/wallet", nil)
	shared := n.Backup("A/0")
	refuse(n, "tail", 2)
	survivor := markRestored(n, n.Backup("A/0"))
	restore(n, shared)
	refuse(n, "lost", 1)
	_, lost := streamed(n, 0, "lost0")
	n.Restart("A/wallet", func(w *pocket.Node) {
		w.Disk = disk
		swapLedger(n, survivor)
	})
	refuse(n, "new", 1)
	if keys, _ := streamed(n, lost, "new0"); keys != "tail0 tail1 new0 " {
		t.Errorf("the stream had %q", keys)
	}
}

// With a new disk the wallet cannot tell that nothing was lost. The client is sent back, but only once.
func TestAStreamGetsPastASkipThatTheWalletDidNotSee(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "old", 3)
	_, highest := streamed(n, 0, "old1")
	restore(n, markRestored(n, n.Backup("A/0")))
	n.Restart("A/wallet", func(*pocket.Node) { n.Wipe("A/wallet") })
	refuse(n, "new", 1)
	for _, next := range []string{"old0", "old1", "old2", "new0"} {
		keys, reached := streamed(n, highest, next)
		if keys != next+" " {
			t.Fatalf("the stream from %d had %q, want only %s", highest, keys, next)
		}
		highest = max(highest, reached)
	}
}

func TestAnOpenStreamTellsOfTheTailOfASurvivorsLog(t *testing.T) {
	n := pocket.New(t, local.Options{})
	survivor := leaveTail(n)
	refuse(n, "lost", 5)
	_, lost := streamed(n, 0, "lost3")
	ctx, cancel := context.WithTimeout(n.Context(), 10*time.Second)
	defer cancel()
	stream, err := n.Wallet("A").Events(ctx, lost)
	n.Check(err)
	defer stream.Close()
	readTo := func(key string) (keys string) {
		for !strings.HasSuffix(keys, key+" ") {
			event, err := stream.Next()
			n.Check(err)
			keys += event.Payment.Key + " "
		}
		return keys
	}
	readTo("lost4")

	swapLedger(n, survivor)
	n.Ready()
	refuse(n, "new", 1)
	if keys := readTo("new0"); !strings.Contains(keys, "tail0 tail1 ") {
		t.Errorf("the open stream had %q", keys)
	}
}

// A client that takes one event at each call must get past a skip.
func TestAStreamResumedFromBeforeASkipGoesOnFromItsCursor(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "old", 3)
	_, cursor := streamed(n, 0, "old0")
	restore(n, markRestored(n, n.Backup("A/0"))) // This loses nothing.
	refuse(n, "new", 1)
	for _, next := range []string{"old1", "old2", "new0"} {
		keys, reached := streamed(n, cursor, next)
		if keys != next+" " {
			t.Errorf("the stream from %d had %q, want only %s", cursor, keys, next)
		}
		cursor = reached
	}
}

func TestAnOpenStreamRepeatsNothingAfterSkipsThatLostNothing(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "old", 2)
	_, cursor := streamed(n, 0, "old1")
	ctx, cancel := context.WithTimeout(n.Context(), 30*time.Second)
	defer cancel()
	stream, err := n.Wallet("A").Events(ctx, cursor)
	n.Check(err)
	defer stream.Close()
	for _, name := range []string{"first", "second"} {
		swapLedger(n, markRestored(n, n.Backup("A/0")))
		n.Ready()
		refuse(n, name, 1)
		if event, err := stream.Next(); err != nil || event.Payment.Key != name+"0" {
			t.Fatalf("after the %s skip the stream had %q: %v", name, event.Payment.Key, err)
		}
	}
}

// wrongCursor returns one that no change has had, an hour beyond that of the payment "early0".
// It is from another history. Only a wrong clock takes one so far from this history's.
func wrongCursor(n *pocket.Network) uint64 {
	restore(n, markRestored(n, n.Backup("A/0")))
	refuse(n, "early", 1)
	_, early := streamed(n, 0, "early0")
	return early + uint64(time.Hour.Microseconds())
}

func TestAStreamResumedByACursorBeyondTheLedgersMissesNothing(t *testing.T) {
	n := pocket.New(t, local.Options{})
	if keys, _ := streamed(n, wrongCursor(n), "early0"); keys != "early0 " {
		t.Errorf("the stream had %q", keys)
	}
}

func TestAStreamResumedByAWrongCursorThatWasSkippedMissesNothing(t *testing.T) {
	n := pocket.New(t, local.Options{})
	wrong := wrongCursor(n)
	n.Nodes["A/0"].Flags.ClockIsRight = true
	for _, node := range n.Nodes {
		node.Ahead.Store(int64(2 * time.Hour))
	}
	restore(n, markRestored(n, n.Backup("A/0")))
	refuse(n, "late", 1)
	if keys, _ := streamed(n, wrong, "late0"); keys != "early0 late0 " {
		t.Errorf("the stream had %q", keys)
	}
}

// The ledger goes back with no skip, which only the wallet notices. Over a minute later it skips beyond the client's cursor.
func TestALaterSkipDoesNotHideWhereTheWalletSawTheHistoriesPart(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "kept", 1)
	backup := n.Backup("A/0")
	refuse(n, "lost", 20)
	_, lost := streamed(n, 0, "lost19")
	restore(n, backup)
	refuse(n, "early", 3)
	for _, name := range []string{"late", "later"} {
		for _, node := range n.Nodes {
			node.Ahead.Add(int64(40 * time.Second))
		}
		refuse(n, name, 1)
	}
	restore(n, markRestored(n, n.Backup("A/0")))
	refuse(n, "new", 1)
	if keys, _ := streamed(n, lost, "new0"); !strings.HasSuffix(keys, "early0 early1 early2 late0 later0 new0 ") {
		t.Errorf("the stream had %q", keys)
	}
}

// The stream is opened while the ledger is down, so its replay knows of no skip. The client takes one event at each call.
func TestAStreamThatWaitsOutTheRecoveryKeepsItsCursorBehindTheTail(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, "kept", 1)
	shared := n.Backup("A/0")
	refuse(n, "tail", 2)
	restore(n, markRestored(n, n.Backup("A/0")))
	refuse(n, "new", 1)
	recovered := n.Backup("A/0")
	n.Restart("A/wallet", func(*pocket.Node) {
		n.Wipe("A/wallet")
		swapLedger(n, shared)
	})
	refuse(n, "lost", 5)
	_, highest := streamed(n, 0, "lost4")
	n.Stop("A/0")
	ctx, cancel := context.WithTimeout(n.Context(), 10*time.Second)
	defer cancel()
	stream, err := n.Wallet("A").Events(ctx, highest)
	n.Check(err)
	defer stream.Close()
	n.Nodes["A/0"].Disk = recovered
	n.Start("A/0")
	first, err := stream.Next()
	n.Check(err)
	n.Ready()
	refuse(n, "last", 1)
	if keys, _ := streamed(n, max(highest, first.Cursor), "last0"); !strings.Contains(keys, "tail1") {
		t.Errorf("the first stream had %s, and the next had %q", first.Payment.Key, keys)
	}
}
