package ledger

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/loopback"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// A payer is a core that sends each transfer posted to it.
type payer struct {
	out     node.Outbox
	client  *ledgerclient.Client
	replies chan *protocol.Reply
	watched string        // A replica,
	cursor  atomic.Uint64 // and how far it had got when last it served.
}

func (p *payer) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Transfer:
		p.client.Do(now, m, func(r *protocol.Reply) { p.replies <- r })
	case node.Tick:
		p.out.Send(p.watched, &protocol.Request{Body: &protocol.GetStatus{}})
	case *protocol.Reply:
		if status, ok := m.Body.(*protocol.Status); ok && status.Serving && from == p.watched {
			p.cursor.Store(status.Cursor)
		}
	}
	p.client.Step(now, from, input)
}

func (p *payer) Ready(now protocol.Instant) node.Effects {
	p.client.Ready(now)
	return p.out.Take()
}

// This test has real sockets and real files.
func TestADeadReplicaIsReplacedWhileTheLedgerRuns(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	model, folder := newCluster(t, 3, 0), t.TempDir()
	members, path := model.directory.Members[:4], filepath.Join(folder, "directory.json")
	move := func(replica int, key string) {
		members[replica].Address, members[replica].Key = loopback.Address(t), pub(key)
		data, err := json.Marshal(config.Directory{Format: config.Format, Ledgers: model.directory.Ledgers, Members: members})
		must(t, err)
		must(t, os.WriteFile(path, data, 0o600))
	}
	var reloads []func(*config.Directory)
	configure := func(member int, key string) (*config.Node, node.World) {
		directory, err := config.ReadMembers(path)
		must(t, err)
		m, world := members[member], node.Real()
		file := config.File{Name: m.Name, Directory: path, Data: filepath.Join(folder, key), Listen: m.Address, Ledger: &model.genesis}
		attached := make(chan *node.Shell, 1)
		world.Attach = func(s *node.Shell) { attached <- s }
		reloads = append(reloads, func(next *config.Directory) {
			must(t, (<-attached).Reload(t.Context(), &config.Node{File: file, Key: keyOf(key), Network: next}))
		})
		return &config.Node{File: file, Key: keyOf(key), Network: directory}, world
	}
	run := func(f func(context.Context) error) (stop func()) {
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- f(ctx) }()
		stop = sync.OnceFunc(func() {
			cancel()
			must(t, <-done)
		})
		t.Cleanup(stop)
		return stop
	}
	start := func(replica int, key string) (stop func()) {
		c, world := configure(replica, key)
		return run(func(ctx context.Context) error { return Run(ctx, c, world) })
	}

	for i, key := range []string{"a", "b", "c"} {
		move(i, key)
		must(t, MarkFirstStart(node.Real().Disk, filepath.Join(folder, key)))
	}
	stopA, stopB := start(0, "a"), start(1, "b")
	start(2, "c")
	shell, p := node.NewShell(configure(3, "wallet")), &payer{replies: make(chan *protocol.Reply, 1), watched: members[0].Name}
	shell.TickEvery = 50 * ms
	p.client = ledgerclient.New(model.directory.Ledger("L"), &p.out)
	run(func(ctx context.Context) error { return shell.Run(ctx, p) })
	pay := func(key int, wantCursor uint64) {
		t.Helper()
		must(t, shell.Post(t.Context(), &protocol.Transfer{Slot: slot("1", key), Payee: "carol", Amount: 1}))
		select {
		case r := <-p.replies:
			if r.Refusal != protocol.OK || r.Body.(*protocol.Escrow).Cursor != wantCursor {
				t.Fatalf("transfer %d got %+v", key, r)
			}
		case <-time.After(time.Minute):
			t.Fatalf("transfer %d got no reply", key)
		}
	}
	pay(1, 1)
	stopA()
	pay(2, 2)

	move(0, "new")
	next, err := config.ReadMembers(path)
	must(t, err)
	for _, reload := range reloads[1:] { // The first is the dead replica's.
		reload(next)
	}
	start(0, "new")
	for start := time.Now(); p.cursor.Load() < 2; time.Sleep(20 * ms) {
		if time.Since(start) > time.Minute {
			t.Fatal("the new replica does not catch up")
		}
	}
	stopB() // From here on, nothing commits without the new replica.
	pay(3, 3)
	pay(1, 1)
}

func TestAReplicaStopsThoughItsArchiveHangs(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	model, path := newCluster(t, 1, 0), filepath.Join(t.TempDir(), "directory.json")
	self := model.directory.Members[0]
	self.Address = loopback.Address(t)
	data, err := json.Marshal(config.Directory{Format: config.Format, Ledgers: model.directory.Ledgers, Members: []config.Member{self}})
	must(t, err)
	must(t, os.WriteFile(path, data, 0o600))
	network, err := config.ReadMembers(path)
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	world := node.Real()
	world.Disk = errorfs.Wrap(model.replicas[0].disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "/cold" {
			stop()
			<-t.Context().Done()
		}
		return nil
	}))
	file := config.File{Name: self.Name, Directory: path, Data: "/data", Archive: "/cold", Listen: self.Address, Ledger: &model.genesis}
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, &config.Node{File: file, Key: keyOf(self.Name), Network: network}, world) }()
	select {
	case err := <-ended:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("it is still there")
	}
}
