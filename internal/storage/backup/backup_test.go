package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A lone is a ledger of one replica on the real disk, which makes a checkpoint and closes a segment every few transfers.
type lone struct {
	*config.Node
	replica   *ledger.Replica
	now       protocol.Instant
	confirmed atomic.Uint64
}

func newLone(t *testing.T) *lone {
	key := func(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }
	network := &config.Directory{Format: config.Format, Ledgers: []config.Ledger{{ID: "L", Operator: "operator", MessageMS: 100, SkewMS: 50, FailoverMS: 1500}}}
	for name, role := range map[string]config.Role{"L/0": config.Replica, "operator": config.Client, "wallet": config.Wallet} {
		network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: key(name).Public(), Ledger: "L"})
	}
	check(network.Index())
	file := config.File{Name: "L/0", Data: t.TempDir(), Ledger: &config.LedgerSettings{Customers: 2, CustomerOwner: key("wallet").Public()}}
	check(ledger.MarkFirstStart(vfs.Default, file.Data))
	return &lone{Node: &config.Node{File: file, Key: key("L/0"), Network: network}, now: 1_800_000_000_000_000}
}

func (l *lone) start() *lone {
	o := ledger.Options{CheckpointBytes: 4 << 10, Segments: segment.Limits{Bytes: 6 << 10}, ClockIsRight: true}
	rand.Read(o.Seed[:])
	l.replica = must(ledger.Open(l.Node, vfs.Default, o))
	for range 30 {
		l.now = l.now.Add(ledger.TickEvery)
		l.step("", node.Tick{})
	}
	return l
}

func (l *lone) step(from string, input any) (reply *protocol.Reply) {
	l.replica.Step(l.now, from, input)
	effects := l.replica.Ready(l.now)
	for _, e := range effects.Send {
		if r, ok := e.Message.(*protocol.Reply); ok {
			reply = r
		}
	}
	for _, job := range append([]node.Job(nil), effects.Jobs...) {
		if r := l.step("", must(job())); r != nil {
			reply = r
		}
	}
	return reply
}

func (l *lone) ask(body wire.Value) wire.Value { return l.askAs("operator", body) }

func (l *lone) askAs(caller string, body wire.Value) wire.Value {
	l.now = l.now.Add(ledger.TickEvery)
	l.step("", node.Tick{})
	reply := l.step(caller, &protocol.Request{Tag: 1, Body: body})
	if reply == nil || reply.Refusal != protocol.OK {
		panic(fmt.Sprintf("a %T is answered with %+v", body, reply))
	}
	return reply.Body
}

func (l *lone) pay(transfers int) {
	for range transfers {
		note := make([]byte, 1000)
		rand.Read(note)
		l.ask(&protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, rand.Text()), Payee: "1", Amount: 1, Note: note})
		l.confirmed.Add(1)
	}
}

// transfersIn restores a backup on another machine, and reads its whole history.
func transfersIn(t *testing.T, folder string) (count uint64) {
	l := newLone(t)
	l.now = l.now.Add(1000 * time.Hour)
	must(ledger.Restore(l.Node, vfs.Default, ledger.RestoreOptions{From: []string{folder}, Now: l.now, Seed: [32]byte{1}}))
	defer func() { check(l.replica.Close()) }()
	l.start()
	for page := (&protocol.Page{More: true}); page.More; count += uint64(len(page.Escrows)) {
		page = l.ask(&protocol.Export{After: page.Next}).(*protocol.Page)
	}
	if issued := l.replica.Status().Issued; uint64(issued) != count {
		t.Errorf("it has issued %d, in %d transfers", issued, count)
	}
	return count
}

func TestEveryBackupOfABusyReplicaHasAllThatWasConfirmedBeforeIt(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, folder := newLone(t).start(), t.TempDir()
	defer l.replica.Close()
	for range 8 {
		before := l.confirmed.Load()
		var paying sync.WaitGroup
		paying.Go(func() { l.pay(20) })
		_, err := Take(l.Node, folder)
		if paying.Wait(); err != nil {
			t.Fatal(err)
		}
		if got := transfersIn(t, folder); got < before {
			t.Fatalf("it has %d transfers of %d", got, before)
		}
	}
	must(Take(l.Node, folder))
	if r := must(Take(l.Node, folder)); r.Copied*2 > r.Kept {
		t.Errorf("with nothing new, it copied %d bytes and kept %d", r.Copied, r.Kept)
	}
	if r := must(Verify(folder)); r.Segments < 8 {
		t.Errorf("it has %d segments", r.Segments)
	}
}

func TestAWorseCopyNeverReplacesABackup(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, folder, old := newLone(t).start(), t.TempDir(), t.TempDir()
	l.pay(5)
	must(Take(l.Node, old))
	l.pay(15)
	must(Take(l.Node, folder))
	l.pay(20)
	check(l.replica.Close())

	closed := must(filepath.Glob(filepath.Join(l.Data, currentDir, historyDir, "*.seg")))
	rotten := closed[len(closed)-1]
	data := must(os.ReadFile(rotten))
	data[500] ^= 1
	check(os.WriteFile(rotten, data, 0o600))
	if _, err := Take(l.Node, folder); !errors.Is(err, segment.ErrDamaged) || !strings.Contains(err.Error(), filepath.Base(rotten)) {
		t.Errorf("a damaged replica gives %v", err)
	}
	if _, err := Take(l.Node, l.Data); err == nil {
		t.Error("a data folder is taken for a backup's")
	}

	check(os.Rename(filepath.Join(folder, currentDir), filepath.Join(folder, previousDir))) // As a crash may leave it.
	l.Data = old
	if _, err := Take(l.Node, folder); !errors.Is(err, ledger.ErrBehindBackup) {
		t.Errorf("a replica that has gone back gives %v", err)
	}
	other := newLone(t).start()
	defer other.replica.Close()
	other.pay(30)
	if _, err := Take(other.Node, folder); !errors.Is(err, ledger.ErrBehindBackup) {
		t.Errorf("a replica of another history gives %v", err)
	}
	if got := transfersIn(t, folder); got != 20 {
		t.Errorf("the backup has %d transfers", got)
	}
}

func TestATableThatARunningReplicaRemovesIsNotTakenForDamage(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	l, overtaken := newLone(t).start(), false
	defer l.replica.Close()
	l.pay(20)
	err := Borrow(l.Data, func(copied string) error {
		for tables := must(filepath.Glob(filepath.Join(copied, currentDir, stateDir, "*.sst"))); !overtaken; l.pay(5) {
			if len(tables) == 0 || l.confirmed.Load() > 5000 {
				t.Fatalf("set-up: it keeps some of %v", tables)
			}
			overtaken = !slices.ContainsFunc(tables, func(link string) bool { _, err := os.Stat(link); return err == nil })
		}
		_, err := ledger.OutstandingIn(l.Node, vfs.Default, copied, l.now)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
