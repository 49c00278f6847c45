package attacks_test

// Ledger A has changed each of its keys three times since C's operator last fetched the directory's file. It need not fetch it,
// since entries spread by themselves. H, an ordinary member, has kept those that went by. C loses its data folder, and is back at once.

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

func TestOldEntriesKeepNoConnectorFromItsLedger(t *testing.T) {
	slow.Heavy(t)
	n := start(t, strings.Replace(spec, "50000002", "90000000", 1), "H", "C")
	superseded := rotateKeysOfA(n, 3)
	h := thiefIn(t, n)

	// C runs in this process, so that H can be nearer to it than the others are. Their links take 60 ms longer to make.
	run := func() (stop func()) {
		world, listening, ended := node.Real(), make(chan struct{}), make(chan struct{})
		world.Attach = func(*node.Shell) { close(listening) }
		world.Socket = func(peer string, _ syscall.RawConn) {
			if peer != "H" {
				time.Sleep(60 * time.Millisecond)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { defer close(ended); must(0, connector.Run(ctx, must(n.Config("C")), world)) }()
		<-listening
		return func() { cancel(); <-ended }
	}
	stop := run()
	defer func() { stop() }()

	for _, test := range []struct {
		name         string
		lost, replay bool
	}{
		{"control: a lost disk", true, false},
		{"control: old entries, and the disk is kept", false, true},
		{"a lost disk, and old entries", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h.t = t
			p := h.bait(5 * time.Second)
			h.until(func() bool { return now() >= p.lastMoment().Add(-2*time.Second) })
			down := time.Now()
			if stop(); test.lost {
				must(0, os.RemoveAll(n.Path("C", local.DataFolder)))
			}
			stop = run()
			t.Logf("C was down for %v of the 1 s that it allows itself", time.Since(down).Round(time.Millisecond))
			for round := 0; test.replay && round < 20; round++ { // All are genuine. They go the oldest first, again and again until H's link is up.
				for i := range superseded {
					h.out.Send("C", &protocol.Directory{Entries: superseded[i : i+1]})
				}
				next := now().Add(5 * time.Millisecond)
				h.until(func() bool { return now() >= next })
			}
			balance := func(ledger string) protocol.Amount {
				b := h.do(ledger, &protocol.GetBalance{Account: "H"}).Body.(*protocol.Balance)
				return b.Available + b.Held
			}
			before := balance("A") + balance("B")
			h.claim(p)
			for h.sight("A", p.in, p).State == protocol.Prepared {
				time.Sleep(50 * time.Millisecond)
			}
			h.wantPrompt(p)
			if gain := balance("A") + balance("B") - before; gain > 0 {
				t.Errorf("PROMISES 2 AND 8 BROKEN: H gained %d cents of honest C's money, and has all its own back", gain)
			}
		})
	}
}

// rotateKeysOfA does at once what would take A's operator some months, and returns all its entries but the first and the last.
func rotateKeysOfA(n *local.Network, rounds int) []protocol.Entry {
	path, own := filepath.Join(n.Dir, local.DirectoryFile), n.Path("C", local.ConfigFile)
	must(0, os.WriteFile(n.Path("C", local.DirectoryFile), must(os.ReadFile(path)), 0o600))
	must(0, os.WriteFile(own, bytes.Replace(must(os.ReadFile(own)), []byte("../../"+local.DirectoryFile), []byte(local.DirectoryFile), 1), 0o600))

	signed, entries := n.Directory.Signed, []protocol.Entry{}
	draft := directory.Edit(*signed.Firm("A").Entry, must(config.ReadKey(filepath.Join(n.Dir, local.SafeFolder, "A.key"))))
	for range rounds {
		for _, member := range signed.Firm("A").Entry.Nodes {
			key := config.NewKey()
			draft.Change(member.Name, key, now(), time.Minute)
			must(0, config.AddKey(n.Path(member.Name, local.KeyFile), key))
			entries = append(entries, draft.Sign())
		}
	}
	last := len(entries) - 1
	must(0, config.WriteDirectory(path, must(signed.With(&protocol.Directory{Entries: entries[last:]}, directory.Operator))))
	for _, replica := range n.Directory.Ledger("A").Replicas {
		n.Kill(replica)
	}
	for _, replica := range n.Directory.Ledger("A").Replicas {
		must(0, n.Start(replica))
	}
	time.Sleep(3 * time.Second)
	return entries[:last]
}
