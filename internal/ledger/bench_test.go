package ledger

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/protocol"
)

// BenchmarkEscrow is the work of three replicas and their callers for one atomic
// escrow, prepared and executed, at the busiest ledger's 2,000 a second. It leaves
// out sockets and syncs, whose cost is by the entry and not by the escrow.
func BenchmarkEscrow(b *testing.B) {
	const batch = 40 // Escrows under one seal.
	c := newCluster(b, 3, 0)
	c.options, c.genesis.Customers, c.trace = Options{}, 80_000, nil
	c.genesis.Accounts[0].Balance = protocol.MaxAmount
	var written atomic.Int64
	for _, h := range c.replicas {
		h.data, h.wrap = b.TempDir(), func(vfs.FS) vfs.FS { return meter{vfs.Default, &written} }
	}
	wallet, carol := c.up().member("wallet"), c.member("carol")
	wallet.ok(ours.charter(epoch.Add(24 * time.Hour)))
	for _, m := range []*member{wallet, carol} {
		m.hear = func(string, any) {}
		m.client.Watch(protocol.Watch{Proofs: m == wallet}, func(*protocol.Changes) {})
	}
	letters := [][]byte{make([]byte, 70), make([]byte, 70), make([]byte, 200)}
	var undecided []protocol.Leaf
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		m, payer, payee := carol, "carol", fmt.Sprint(c.random.IntN(80_000))
		if i%4 == 0 {
			m, payer, payee = wallet, payee, payer
		}
		p := escrow(protocol.Atomic, slot(payer, i), payee, c.now.Add(time.Minute))
		p.Route.Letters = letters
		m.client.Do(c.now, p, nil)
		undecided = append(undecided, protocol.Leaf{Payment: p.Terms.ID(), Execute: true, Acceptance: &protocol.Proof{Signature: accept(p.Terms)}})
		if len(undecided) == batch {
			wallet.flush()
			carol.flush()
			c.pass(batch * time.Second / 2000)
			wallet.tell(c.leader(), ours.seal(undecided))
			undecided = nil
		}
	}
	b.ReportMetric(float64(written.Load())/float64(3*b.N), "disk-B/replica")
	if c.pass(time.Second); c.leader().replica.book.HeldCount() >= batch {
		b.Fatal("the escrows were not settled")
	}
}

// BenchmarkExpiries is how long three replicas together take to refund 20,000
// escrows that expire at one instant, and to tell both parties.
func BenchmarkExpiries(b *testing.B) {
	c := newCluster(b, 3, 0)
	c.options, c.trace = Options{}, nil
	wallet := c.up().member("wallet")
	for _, m := range []*member{wallet, c.member("carol")} {
		m.hear = func(string, any) {}
		m.client.Watch(protocol.Watch{}, func(*protocol.Changes) {})
	}
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		expiry := c.now.Add(5 * time.Second)
		for j := range 20_000 {
			wallet.client.Do(c.now, escrow(protocol.Universal, slot(fmt.Sprint(j%100), [2]int{i, j}), "carol", expiry), nil)
		}
		wallet.flush()
		c.pass(4 * time.Second)
		held := c.leader().replica.book.HeldCount()
		b.StartTimer()
		if c.pass(1500 * ms); held != 20_000 || c.follower().replica.book.HeldCount() > 0 {
			b.Fatal("the escrows were not held and then refunded")
		}
	}
}

// A meter counts the bytes written, and skips their syncs.
type meter struct {
	vfs.FS
	bytes *atomic.Int64
}

type meteredFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (m meter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	return meteredFile{file, m.bytes}, err
}

func (m meter) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(name, category, options...)
	return meteredFile{file, m.bytes}, err
}

func (f meteredFile) SyncData() error { return nil }

func (f meteredFile) Write(p []byte) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}
