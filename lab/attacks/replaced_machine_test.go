package attacks_test

// A replica's machine is given up for lost and replaced, as docs/guides/ledger.md says. It was only cut off, and its
// process still runs. Later another replica loses its disk. No more than one disk is lost at a time, and nobody lies.

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A replicaSite is one replica's machine, with real links and a real disk, and a cable that can be pulled.
type replicaSite struct {
	folder string
	stop   func()

	mu    sync.Mutex
	cut   bool
	conns []net.Conn
}

func (s *replicaSite) run(t *testing.T) {
	c, world := must(config.Load(filepath.Join(s.folder, "node.toml"))), node.Real()
	world.Tap = func(_ string, conn net.Conn) net.Conn {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.conns = append(s.conns, conn); s.cut {
			conn.Close()
		}
		return conn
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := ledger.Run(ctx, c, world); err != nil {
			t.Logf("%s stopped: %v", s.folder, err)
		}
	})
	s.stop = func() { cancel(); running.Wait() } // A replica saves nothing as it stops, so this is a crash.
	t.Cleanup(s.stop)
}

func (s *replicaSite) setCut(cut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = cut
	for _, conn := range s.conns {
		if cut {
			conn.Close()
		}
	}
}

func TestAReplacedMachineThatStillRunsDoesNotHelpToLoseACommit(t *testing.T) {
	slow.Heavy(t)
	binary := os.Getenv("RELAY_BINARY")
	if binary == "" {
		binary = filepath.Join(t.TempDir(), "relay")
		must(exec.Command("go", "build", "-o", binary, "example.com/relay/cmd/relay").Output())
	}
	t.Run("control, the old machine stays cut off", func(t *testing.T) { loseADiskAfterAReplacement(t, binary, false) })
	t.Run("the old machine is reachable again", func(t *testing.T) { loseADiskAfterAReplacement(t, binary, true) })
}

func loseADiskAfterAReplacement(t *testing.T, binary string, returns bool) {
	dir := t.TempDir()
	sh := func(script string) {
		cmd := exec.Command("sh", "-ec", script, binary)
		cmd.Dir = dir
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, output)
		}
	}
	keygen := func(name, folder, flags string) *replicaSite {
		sh(fmt.Sprintf(`"$0" keygen ledger kenya/%s --folder %s --address %s %s >kenya.%s.json`, name, folder, loopback.Address(t), flags, name))
		return &replicaSite{folder: filepath.Join(dir, folder)}
	}
	// as runs something with the operator's key and a directory that is up to date.
	var latest *config.Node
	as := func(f func(operator *holder)) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f(newHolder(ctx, latest))
	}
	issue := func(key string, amount protocol.Amount) {
		as(func(operator *holder) {
			operator.do("kenya", &protocol.Open{Account: "ada", Owner: latest.Self().Identity()})
			if r := operator.do("kenya", &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, key), Payee: "ada", Amount: amount}); r.Refusal != protocol.OK {
				t.Fatal(r.Refusal)
			}
		})
	}

	sh(`"$0" keygen operator kenya/operator --asset KES --scale 2 >kenya.operator.json`)
	oldA, b, c := keygen("a", "a", ""), keygen("b", "b", ""), keygen("c", "c", "")
	sh(`"$0" directory add kenya.*.json && cp directory.json first.json`)
	latest = must(config.Load(filepath.Join(dir, "kenya.operator", "node.toml")))
	for _, s := range []*replicaSite{oldA, b, c} {
		s.run(t)
	}
	issue("first", 1)

	// 1. Nobody can reach a, so it is replaced. "Nobody need reload", and the other machines keep their directory.json.
	oldA.setCut(true)
	newA := keygen("a", "new-a", "--replace")
	sh(`"$0" directory add kenya.a.json`)
	latest = must(config.Load(filepath.Join(dir, "kenya.operator", "node.toml")))
	newA.run(t)
	time.Sleep(4 * time.Second)

	// 2. While c is cut off, the new a and b confirm a transfer. That shows that the new a has caught up.
	c.setCut(true)
	issue("second", 1000)

	// 3. The new a crashes, and b loses its disk. Now the transfer is on one disk, and b must wait for that one.
	newA.stop()
	b.stop()
	must(0, os.RemoveAll(filepath.Join(b.folder, "data")))
	oldA.setCut(!returns)
	sh(`mv directory.json latest.json && cp first.json directory.json`)
	b.run(t)
	sh(`mv latest.json directory.json`)
	time.Sleep(3 * time.Second)
	c.setCut(false)
	balance := func(when string, patience time.Duration) (answered bool) {
		as(func(operator *holder) {
			operator.ledgers.Of("kenya").Do(now(), &protocol.GetBalance{Account: "ada"}, func(r *protocol.Reply) {
				if answered = true; r.Body.(*protocol.Balance).Available != 1001 {
					t.Errorf("PROMISES 3 AND 8 BROKEN: the ledger confirmed 1001 in the account, and %s it answers %+v", when, r.Body)
				}
			})
			end := time.Now().Add(patience)
			operator.until(func() bool { return answered || time.Now().After(end) })
		})
		return answered
	}
	balance("while the new a is down", 6*time.Second) // No answer is a right answer.

	// 4. Every replica is up again.
	newA.run(t)
	time.Sleep(3 * time.Second)
	if !balance("with every replica up", time.Minute) {
		t.Error("the ledger has not come back")
	}
}
