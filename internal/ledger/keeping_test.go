package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const historyPath = "/data/replica/state/history"

// withoutLinks is a disk on which a replica must write whole records.
func withoutLinks(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EPERM
		}
		return nil
	}))
}

// busyCluster's last replica keeps no log, and so shows what the others' records should be.
func busyCluster(t *testing.T, seed uint64) (c *cluster, whole *host) {
	c = newCluster(t, 3, seed)
	c.options.CheckpointBytes, c.options.Segments, c.trace = 64<<10, segment.Limits{Bytes: 128 << 10}, nil
	c.replicas[2].wrap = withoutLinks
	c.up().member("wallet").ok(ours.charter(c.now.Add(time.Hour)))
	return c, c.replicas[2]
}

// trade makes 13 records of every kind in each round. Escrows settle a round after they are prepared, so some span two files.
func (c *cluster) trade(rounds int) {
	wallet, deadline := c.member("wallet"), c.now.Add(time.Minute)
	noise := func(n int) []byte {
		data := make([]byte, n)
		for i := range data {
			data[i] = byte(c.random.IntN(0xf0))
		}
		return data
	}
	fresh := func() protocol.Slot { return slot(fmt.Sprint(c.random.IntN(5)), c.random.Uint64()) }
	var settling []wire.Value
	for round := 0; round <= rounds; round++ {
		commands, grant := settling, noise(64)
		prepare := func(mode protocol.Mode) *protocol.Prepare {
			p := escrow(mode, fresh(), "carol", deadline)
			p.Note, p.Route.Stub = slices.Concat(noise(40), grant), slices.Concat(noise(300), grant)
			p.Route.Letters = [][]byte{noise(50), nil, noise(200)}[c.random.IntN(3):]
			commands = append(commands, p)
			return p
		}
		if round < rounds {
			var batch []protocol.Verdict
			for range 5 {
				batch = append(batch, protocol.Verdict{Payment: prepare(protocol.Atomic).Terms.ID(), Execute: true})
			}
			settling = []wire.Value{
				ours.seal(acceptTogether(batch)), ours.decide(true, prepare(protocol.Atomic).Terms, prepare(protocol.Atomic).Terms),
				ours.decide(false, prepare(protocol.Atomic).Terms), claim(prepare(protocol.Universal)),
			}
			record := func() protocol.Void {
				return protocol.Void{Slot: protocol.PaymentID(noise(32)).Record("3"), Note: append([]byte{protocol.RecordMark}, noise(40)...), Deadline: deadline}
			}
			commands = append(commands, &protocol.Void{Slot: fresh(), Note: noise(100)}, &protocol.Receive{Records: []protocol.Void{record(), record()}},
				&protocol.Transfer{Slot: fresh(), Payee: "4", Amount: protocol.Amount(1 + round), Note: noise(100)})
		}
		left := len(commands)
		for _, m := range commands {
			wallet.do(m, func(r *protocol.Reply) {
				if left--; r.Refusal != protocol.OK {
					c.t.Errorf("a %T is refused as %s", m, r.Refusal)
				}
			})
		}
		c.await("a round of commands", time.Minute, func() bool { return left == 0 })
	}
}

func acceptTogether(batch []protocol.Verdict) (leaves []protocol.Leaf) {
	tree := protocol.NewTree(batch)
	signature := receiver.Sign(protocol.Answers(tree.Root()))
	for i, v := range batch {
		leaves = append(leaves, protocol.Leaf{Payment: v.Payment, Execute: true, Acceptance: &protocol.Proof{Path: tree.Path(i), Signature: signature}})
	}
	return leaves
}

// sizes adds up the files in a folder, by how their names end.
func (h *host) sizes(dir, ending string) (total int, names []string) {
	all, _ := files.List(h.disk, dir)
	for _, name := range all {
		if info, err := h.disk.Stat(dir + "/" + name); err == nil && strings.HasSuffix(name, ending) {
			total, names = total+int(info.Size()), append(names, dir+"/"+name)
		}
	}
	return total, names
}

func (h *host) keptLogs() []string {
	_, names := h.sizes(historyPath, ".entries")
	return names
}

// records has all that an export conceals too.
func (h *host) records() (all []protocol.Escrow) {
	for r := range h.replica.store.History("", 0, false) {
		r.Certificate = h.replica.store.Certificate(r)
		all = append(all, r.Escrow)
	}
	return all
}

func (c *cluster) wantSameRecords(n int) {
	c.t.Helper()
	c.up().pass(time.Second)
	want := c.replicas[2].records()
	for _, h := range c.replicas {
		if got := h.records(); len(got) != n || !reflect.DeepEqual(got, want) {
			c.t.Fatalf("%s has %d records of %d, or has changed some (%v)", h.name, len(got), n, h.replica.store.Err())
		}
	}
}

func TestABusyReplicaWritesItsRecordsOnceAndReadsThemBackWhole(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, whole := busyCluster(t, 0)
	c.trade(200)
	c.wantSameRecords(200 * 13)
	copied := func(h *host) (total int) {
		for _, ending := range []string{".seg", ".open", ".extra"} {
			size, _ := h.sizes(historyPath, ending)
			total += size
		}
		return total
	}
	h := c.replicas[0]
	if len(h.keptLogs()) < 3 || len(whole.keptLogs()) > 0 || copied(h) > copied(whole)/3 {
		t.Fatalf("with %d kept files it has written %d bytes of history, against %d", len(h.keptLogs()), copied(h), copied(whole))
	}
	for _, h := range c.replicas { // Nothing is then in memory.
		c.powerOff(h, 0)
	}
	c.wantSameRecords(200 * 13)
	all := whole.records()
	for _, e := range all {
		if got := h.replica.book.Escrow(e.ID, true); got == nil || !reflect.DeepEqual(*got, e) {
			t.Fatalf("it finds\n%+v, and not\n%+v", got, e)
		}
	}
	for _, sieve := range []*protocol.Sieve{nil, {}, {Brief: true}, {Least: 11, Most: 150}, {With: "4"}, {Party: protocol.Address{Ledger: "B"}}, {ID: protocol.Hash(all[2000].Terms.ID())}, {ID: protocol.Hash(all[2001].ID)}} {
		sift := func(h *host) (cursors []uint64) {
			for from, more := protocol.Present, true; more; {
				more = false
				for r := range h.replica.store.Sift("3", sieve, from, true) {
					if from, more = r.Cursor, r.Pause; !r.Pause {
						cursors = append(cursors, r.Cursor)
					}
				}
			}
			return cursors
		}
		if got, want := sift(h), sift(whole); !slices.Equal(got, want) {
			t.Errorf("%+v lets %d through, and not %d", sieve, len(got), len(want))
		}
	}
}

func TestAWalletsRecordsComeBackFromTheirShortForm(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	const rounds, commands, each = 40, 20, 30
	c, _ := busyCluster(t, 0)
	c.trade(rounds)
	for n := range commands {
		m := new(protocol.Receive)
		for i := range each {
			id, origin := protocol.KeyOf(fmt.Sprint(n, " ", i)), pub(fmt.Sprint(i%3))
			note := slices.Concat([]byte{protocol.RecordMark, 1}, id[:], origin[:], id[:i%5])
			m.Records = append(m.Records, protocol.Void{Slot: protocol.PaymentID(id).Record(fmt.Sprint(i % 5)), Note: note, Deadline: c.now.Add(time.Minute)})
		}
		c.member("wallet").ok(m)
	}
	if !c.replicas[0].replica.store.Borrowing() {
		t.Fatal("the log is not kept")
	}
	c.pass(untilCheckpoint)
	for _, h := range c.replicas {
		c.powerOff(h, 0)
	}
	c.wantSameRecords(rounds*13 + commands*each)
}

func TestKeptLogsOutlastPowerCutsAndAreCopied(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(4) {
		c, _ := busyCluster(t, seed)
		c.sync = 20 * ms
		var cut func()
		cuts := 0
		cut = func() {
			h := c.replicas[c.random.IntN(2)]
			if cuts++; !slices.ContainsFunc(c.replicas, func(h *host) bool { return !h.serving() }) {
				if c.powerOff(h, 50*c.random.IntN(3)); c.random.IntN(6) == 0 {
					h.disk = memdisk.New()
				}
				c.start(h)
			}
			if cuts < 12 {
				c.after(c.upTo(2*time.Second), cut)
			}
		}
		c.after(time.Second, cut)
		c.trade(300)
		c.await("the last cut", time.Minute, func() bool { return cuts == 12 })
		c.wantSameRecords(300 * 13)
		for _, h := range c.replicas {
			c.kill(h)
			_, err := CheckCopy(h.disk, "/data")
			must(t, err)
		}
	}
}

// Its source does no more than read files, and the copy goes on from the segments that it has.
func TestACopyTakesTheEntriesAlongThoughItIsInterrupted(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, whole := busyCluster(t, 0)
	c.trade(300)
	c.pass(time.Second)
	whole.line = 400_000
	c.kill(whole)
	whole.disk = memdisk.New()
	c.start(whole)
	c.await("some segments", time.Minute, func() bool { return len(whole.keptLogs()) >= 3 })
	c.powerOff(whole, 50)
	c.start(whole)
	if reach := whole.replica.store.Reach(); len(reach.Copied) == 0 {
		t.Error("it has kept nothing of the copy")
	}
	c.wantSameRecords(300 * 13)
	if all, _ := c.replicas[0].sizes(historyPath, ""); whole.carried > all*4/3 {
		t.Errorf("it was sent %d bytes for %d", whole.carried, all)
	}
	c.kill(whole)
	_, err := CheckCopy(whole.disk, "/data")
	must(t, err)
}

func TestDamageToAKeptLogIsFoundAndMended(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, _ := busyCluster(t, 0)
	c.trade(150)
	c.pass(time.Second)
	h := c.replicas[0]
	c.kill(h)
	sound, names := h.backUp(), h.keptLogs()
	for _, path := range []string{names[0], names[len(names)-1]} {
		data, err := files.Read(sound, path)
		must(t, err)
		flipped, used := bytes.Clone(data), len(bytes.TrimRight(data, "\x00"))
		for i := used / 8; i < used; i += 1000 {
			flipped[i] ^= 1
		}
		for what, harm := range map[string]func() error{
			"bits are wrong": func() error { return files.Replace(h.disk, path, bytes.Clone(flipped)) },
			"it is cut":      func() error { return files.Replace(h.disk, path, bytes.Clone(data[:used/8])) },
			"it is gone":     func() error { return h.disk.Remove(path) },
		} {
			h.disk = sound.CrashClone(vfs.CrashCloneCfg{})
			must(t, harm())
			if _, err := CheckCopy(h.disk, "/data"); !errors.Is(err, segment.ErrDamaged) || !strings.Contains(err.Error(), path) {
				t.Errorf("%s: %s, and a check gives %v", path, what, err)
			}
		}
	}
	h.disk = sound
	must(t, h.disk.Remove(names[0]))
	c.up()
	for range h.replica.store.History("", 0, false) {
	}
	if err := h.replica.store.Err(); !errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("reading it all gives %v", err)
	}
	c.kill(h)
	c.wantSameRecords(150 * 13)
}

func TestALogIsNotKeptIfItIsQuietOrMakesNoRecordsOrIsToBeShed(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for name, work := range map[string]func(*cluster){
		"quiet": func(c *cluster) {
			for range 40 {
				c.trade(1)
				c.pass(20 * time.Second)
			}
		},
		"refused": func(c *cluster) {
			for i := range 300 {
				c.member("wallet").ask(&protocol.Transfer{Slot: slot("1", i), Payee: "2", Amount: 2 * opening, Note: make([]byte, protocol.MaxNote)})
			}
		},
		"retention": func(c *cluster) {
			c.replicas[0].replica.store.Retention = 24 * time.Hour
			c.trade(100)
		},
	} {
		c, _ := busyCluster(t, 0)
		c.trade(50)
		h := c.replicas[0]
		if !h.replica.log.Keeping() {
			t.Fatal("a busy log is not kept")
		}
		before, _ := h.sizes(historyPath, ".entries")
		work(c)
		if after, _ := h.sizes(historyPath, ".entries"); h.replica.log.Keeping() || after > before+3*c.options.CheckpointBytes {
			t.Errorf("%s: the kept files have grown from %d bytes to %d", name, before, after)
		}
		c.wantSameRecords(len(c.leader().records()))
	}
}

func TestAVolumeHasTheLogThatItsRecordsReferToUntilItIsShed(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c, whole := busyCluster(t, 0)
	c.horizon = 30 * time.Second
	for _, h := range c.replicas {
		c.kill(h)
	}
	c.up().trade(100)
	c.pass(time.Second)
	var want []protocol.EscrowID
	all := whole.records()
	for _, e := range c.export(whole) {
		if e.Payee == "carol" {
			want = append(want, e.ID)
		}
	}
	c.pass(2 * time.Minute)
	c.forget()
	c.kill(whole)
	c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
	h := c.leader()
	archived := func(ending string) (total int) {
		for _, v := range h.volumes() {
			size, _ := h.sizes("/data/archive/"+v.Name, ending)
			total += size
		}
		return total
	}
	check := func(shed bool) {
		t.Helper()
		_, err := segment.VerifyArchive(h.disk, []string{"/data/archive"}, segment.Expected{Trusted: []protocol.PublicKey{h.key.Public()}, Shed: c.now})
		must(t, err)
		shelf, got := segment.NewArchive(h.disk, "/data/archive", archive.Subject("L")), []protocol.Escrow(nil)
		for _, v := range h.volumes() {
			log, err := shelf.Open(v, h.replica.archiveView().Signer)
			must(t, err)
			records := settled.InVolume(log, new(settled.Failure))
			for r := range records.History("", v.After, false) {
				r.Certificate = records.Certificate(r)
				got = append(got, r.Escrow)
			}
			log.Close()
		}
		for i, e := range all {
			if e.Route.Stub != nil && shed {
				if e.Route.Stub = nil; len(e.Route.Letters) > 1 {
					e.Route = protocol.Route{}
				}
				if e.State != protocol.Executed {
					e.Certificate = nil
				}
			}
			if i >= len(got) || !reflect.DeepEqual(got[i], e) {
				t.Fatalf("shed %v: the archive has %d records, and lacks %+v", shed, len(got), e)
			}
		}
	}
	if check(false); archived(".entries") < 300<<10 {
		t.Errorf("the volumes have %d bytes of the log", archived(".entries"))
	}
	c.member("carol").wantHistory("carol", want)

	before := archived("")
	for cuts := 0; archived(".entries") > 0; cuts++ {
		if c.until(time.Minute, func() bool { return h.serving() }); cuts == 100 {
			t.Fatal("the evidence is never shed")
		}
		h.replica.store.Retention = time.Minute
		c.pass(100*ms + time.Duration(cuts)*3*ms)
		c.powerOff(h, 50)
		c.start(h)
	}
	c.up()
	if check(true); archived("") > before*2/3 {
		t.Errorf("the archive had %d bytes, and now has %d", before, archived(""))
	}
}
