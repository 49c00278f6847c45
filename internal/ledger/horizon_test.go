package ledger

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

const shortHorizon = 2 * time.Second

func forgetful(t *testing.T, replicas int, seed uint64) *cluster {
	c := newCluster(t, replicas, seed)
	c.horizon, c.options.Segments = shortHorizon, segment.Limits{}
	return c
}

// forget waits until all that has settled so far has left the stores of the replicas that are up.
func (c *cluster) forget() {
	c.t.Helper()
	cursor := c.leader().replica.book.Cursor()
	for round := 0; slices.ContainsFunc(c.replicas, func(h *host) bool { return h.core != nil && h.replica.store.From() <= cursor }); round++ {
		if round == 200 {
			c.t.Fatalf("the cursor %d is still at hand: %+v", cursor, c.leader().replica.Status())
		}
		c.fill()
	}
}

// fill has time pass, and a segment closed.
func (c *cluster) fill() {
	c.t.Helper()
	c.member("operator").ok(&protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, uuidAt(c.now)), Payee: "99", Amount: 1})
	c.pass(shortHorizon / 4)
}

func uuidAt(t protocol.Instant) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", t/1000>>16, t/1000&0xffff, t%1000)
}

func (h *host) volumes() []segment.Volume {
	volumes, _ := segment.NewArchive(h.disk, "/data/archive", "").Volumes()
	return volumes
}

// moveVolumes does as an operator would, and returns what brings them back.
func (c *cluster) moveVolumes(hosts ...*host) (back func()) {
	var undo []func()
	for _, h := range hosts {
		must(c.t, h.disk.MkdirAll("/cold", 0o700))
		for _, v := range h.volumes() {
			must(c.t, h.disk.Rename("/data/archive/"+v.Name, "/cold/"+v.Name))
			undo = append(undo, func() { must(c.t, h.disk.Rename("/cold/"+v.Name, "/data/archive/"+v.Name)) })
		}
	}
	return func() {
		for _, f := range undo {
			f()
		}
	}
}

func (m *member) history(account string, backward bool) (ids []protocol.EscrowID, _ protocol.Refusal) {
	m.t.Helper()
	for page := (&protocol.Page{More: true}); page.More; {
		reply := m.ask(&protocol.History{Account: account, From: page.Next, Backward: backward, Limit: 3})
		if reply.Refusal != protocol.OK {
			return ids, reply.Refusal
		}
		page = reply.Body.(*protocol.Page)
		for _, e := range page.Escrows {
			ids = append(ids, e.ID)
		}
	}
	if backward {
		slices.Reverse(ids)
	}
	return ids, protocol.OK
}

func (m *member) wantHistory(account string, want []protocol.EscrowID) {
	m.t.Helper()
	for _, backward := range []bool{false, true} {
		if got, refusal := m.history(account, backward); !slices.Equal(got, want) || refusal != protocol.OK {
			m.t.Fatalf("backward %v, the history has %d of %d records, and ends with %q", backward, len(got), len(want), refusal)
		}
	}
}

func (c *cluster) payOverTime(n int) (ids []protocol.EscrowID) {
	c.t.Helper()
	for range n {
		ids = append(ids, c.member("wallet").ok(transfer(c.now)).(*protocol.Escrow).ID)
		c.pass(100 * ms)
	}
	return ids
}

func (c *cluster) wantSameBooks() {
	c.t.Helper()
	c.pass(time.Second)
	for _, h := range c.replicas {
		if want, got := c.leader().replica.book.Balances("", 1000), h.replica.book.Balances("", 1000); !reflect.DeepEqual(got, want) {
			c.t.Fatalf("%s has %+v, and the leader %+v", h.name, got, want)
		}
	}
}

func TestNoKindOfKeyPaysTwiceBeyondTheHorizon(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	wallet := c.member("wallet")
	keys := []string{
		"invoice 7", "3f2c1a9e-5b7d-4c1e-9a2b-6d8e0f1a2b3c", strings.ToUpper(uuidAt(c.now + 10)),
		uuidAt(c.now), uuidAt(c.now.Add(-time.Second)), uuidAt(c.now.Add(8 * time.Second)), uuidAt(c.now.Add(time.Minute)), uuidAt(c.now.Add(year)),
	}
	pay := func(key string) *protocol.Transfer {
		return &protocol.Transfer{Slot: protocol.SlotOf("1", key), Payee: "2", Amount: 1}
	}
	lock := func(key string, attempt int) *protocol.Prepare {
		s := protocol.SlotOf("3", key)
		if s.Attempt = attempt; s.Time > c.now.Add(year/2) { // No connector is paid under such a key.
			return escrow(protocol.Universal, s, "2", c.now.Add(time.Second))
		}
		return escrow(protocol.Universal, s, "carol", c.now.Add(time.Second))
	}
	for _, key := range keys {
		wallet.ok(pay(key))
		first, second := lock(key, 0), lock(key, 1)
		wallet.ok(first)
		c.member(map[string]string{"carol": "carol", "2": "wallet"}[first.Payee]).ok(&protocol.HandBack{Escrow: first.On("L")})
		wallet.ok(second)
		wallet.ok(claim(second))
	}
	unused := uuidAt(c.now)
	wallet.want(protocol.TooOld, pay(uuidAt(c.now.Add(-time.Minute))))
	repeat := func(found protocol.Refusal) {
		t.Helper()
		for _, key := range keys {
			other := with(pay(key), func(m *protocol.Transfer) { m.Amount++ })
			wallet.want(map[bool]protocol.Refusal{false: protocol.TooOld}[found == protocol.OK], pay(key))
			wallet.want(map[bool]protocol.Refusal{true: protocol.KeyReused, false: protocol.TooOld}[found == protocol.OK], other)
			for attempt := range 3 {
				wallet.want(protocol.TooOld, lock(key, attempt))
				wallet.want(protocol.TooOld, &protocol.Void{Slot: lock(key, attempt).Slot})
			}
			if e, _ := wallet.want(found, lock(key, 0).Find()).(*protocol.Escrow); e != nil && (e.Attempt != 1 || e.Acceptance == nil) {
				t.Errorf("%s is found as %+v", key, e)
			}
		}
		wallet.want(protocol.TooOld, pay(unused))
		wallet.want(protocol.NotFound, pay("unused").Find())
		c.member("mallory").want(protocol.NotAuthorized, pay(keys[0]).Find())
		c.wantSameBooks()
	}
	c.forget()
	repeat(protocol.OK)
	back := c.moveVolumes(c.replicas...)
	repeat(protocol.Archived)
	back()
	for _, h := range c.replicas { // Each has only a copy of the digests then.
		c.kill(h)
		h.disk = memdisk.New()
		c.up().pass(10 * time.Second)
	}
	repeat(protocol.OK)
	wallet.ok(pay("unused"))
	// A wallet that had taken an order can still end it, but only if the archive shows that its key was never used.
	end := func(key string) *protocol.Void { return &protocol.Void{Slot: pay(key).Slot, Deadline: pay(key).Time} }
	wallet.want(protocol.TooOld, end(keys[3]))
	back = c.moveVolumes(c.replicas...)
	wallet.want(protocol.TooOld, end(unused))
	back()
	wallet.ok(end(unused))
	c.wantBalance("1", opening-protocol.Amount(len(keys))-1, 0)
}

func TestReplicasDecideAlikeThoughOneCannotWriteItsArchive(t *testing.T) {
	t.Parallel()
	c, full := forgetful(t, 3, 0), true
	stuck := c.replicas[0]
	stuck.wrap = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && strings.Contains(op.Path, "archive") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	wallet := c.up().member("wallet")
	wallet.ok(transfer("once"))
	for range 20 {
		c.fill()
	}
	if s := stuck.replica.Status(); s.Archived != 0 || !strings.Contains(s.ArchiveFault, "no space") || c.replicas[1].replica.store.From() == 0 {
		t.Fatalf("its status is %+v", s)
	}
	wallet.want(protocol.TooOld, escrow(protocol.Universal, transfer("once").Slot, "carol", c.now.Add(time.Second)))
	c.wantSameBooks()
	full = false
	if c.forget(); stuck.replica.Status().ArchiveFault != "" || stuck.replica.Status().ArchiveLacks {
		t.Errorf("its status is %+v", stuck.replica.Status())
	}
}

func TestAHeldEscrowOutlastsAnyHorizonAndItsOrderCanBeEnded(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	wallet := c.member("wallet")
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	paid := escrow(protocol.Atomic, protocol.SlotOf("1", uuidAt(c.now)), "carol", c.now.Add(time.Second))
	refunded := escrow(protocol.Atomic, slot("1", "refunded"), "carol", c.now.Add(time.Second))
	wallet.ok(paid)
	wallet.ok(refunded)
	c.forget()
	c.forget()
	if e := wallet.ok(paid).(*protocol.Escrow); e.State != protocol.Prepared {
		t.Fatalf("a repeat finds %+v", e)
	}
	wallet.ok(ours.decide(true, paid.Terms))
	wallet.ok(ours.decide(false, refunded.Terms))
	receipt := wallet.ok(paid.Find())
	c.forget()
	if again := wallet.ok(paid.Find()); !reflect.DeepEqual(again, receipt) || receipt.(*protocol.Escrow).Certificate == nil {
		t.Errorf("the archive has %+v, and not %+v", again, receipt)
	}
	back := c.moveVolumes(c.replicas...)
	wallet.want(protocol.TooOld, voidAfter(refunded))
	back()
	wallet.ok(voidAfter(refunded))
	if e := wallet.ok(refunded.Find()).(*protocol.Escrow); e.State != protocol.Voided {
		t.Errorf("the order ends with %+v", e)
	}
	c.wantBalance("1", opening-10, 0)
	c.wantSameBooks()
}

func TestAConnectorsSlotCostsNothingAndIsNotFilledAgain(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	carol := c.member("carol")
	p := escrow(protocol.Universal, slot("carol", 1), "2", c.now.Add(20*time.Second))
	p.Note = []byte{protocol.TrailMark}
	carol.ok(p)
	carol.ok(claim(p))
	for c.now.Add(shortHorizon) < p.Expiry { // It is at hand for as long as a repeat would be taken.
		if c.fill(); carol.ok(p) == nil {
			t.Fatal("it has been paid again")
		}
	}
	c.forget()
	if c.leader().replica.store.Used(p.On("L")) != 0 {
		t.Error("its key has a digest")
	}
	find, probe := p.Find(), &protocol.Probe{Escrow: p.On("L"), Payment: p.Terms.ID(), Deadline: p.Terms.Deadline}
	find.Deadline = p.Terms.Deadline
	carol.want(protocol.Expired, p)
	carol.want(protocol.TooOld, &protocol.Void{Slot: p.Slot, Deadline: p.Expiry})
	if carol.ok(find).(*protocol.Escrow).State != protocol.Executed || carol.ok(probe).(*protocol.Sighting).State != protocol.Executed {
		t.Error("it is not found in the archive")
	}
	var executions []protocol.Escrow
	for page := (&protocol.Page{Next: protocol.Present, More: true}); page.More; executions = append(executions, page.Escrows...) {
		page = carol.ok(&protocol.Executions{Account: "carol", Before: page.Next}).(*protocol.Page)
	}
	c.moveVolumes(c.replicas...)
	carol.want(protocol.Archived, find)
	carol.want(protocol.Archived, probe)
	if recent := carol.ok(&protocol.Executions{Account: "carol", Before: protocol.Present, Since: c.now}).(*protocol.Page); len(executions) != 1 || recent.More {
		t.Errorf("it has %d executions, and lately %+v", len(executions), recent)
	}
}

func TestHistoryGoesOnIntoTheArchiveOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	wallet, h, want := c.member("wallet"), c.leader(), c.payOverTime(20)
	c.forget()
	since := c.now
	want = append(want, c.payOverTime(2)...)
	wallet.wantHistory("1", want)

	refused := func(why string) {
		t.Helper()
		for _, backward := range []bool{false, true} {
			if got, refusal := wallet.history("1", backward); refusal != protocol.Archived || len(got) == 0 || len(got) == len(want) {
				t.Errorf("with a volume %s, it reads %d records, and then %q", why, len(got), refusal)
			}
		}
	}
	dir := "/data/archive/" + h.volumes()[2].Name
	must(t, h.disk.Rename(dir, "/moved"))
	refused("missing")
	if page := wallet.ok(&protocol.History{Account: "1", Since: since}).(*protocol.Page); len(page.Escrows) != 2 || h.replica.Status().ArchiveFault != "" {
		t.Errorf("the recent history is %+v, and the status %+v", page, h.replica.Status())
	}
	must(t, h.disk.Rename("/moved", dir))
	wallet.wantHistory("1", want)

	path := c.spoilVolume(h, dir)
	refused("damaged")
	if c.payOverTime(1); !strings.Contains(h.replica.Status().ArchiveFault, path) {
		t.Errorf("the status is %+v", h.replica.Status())
	}
}

func (c *cluster) spoilVolume(h *host, dir string) (path string) {
	names, _ := h.disk.List(dir)
	path = dir + "/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") })]
	data, _ := files.Read(h.disk, path)
	data[60] ^= 1
	must(c.t, files.Replace(h.disk, path, data))
	return path
}

func TestADamagedVolumeIsFetchedAgain(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	wallet, h, want := c.member("wallet"), c.leader(), c.payOverTime(20)
	c.forget()
	c.spoilVolume(h, "/data/archive/"+h.volumes()[2].Name)
	if _, refusal := wallet.history("1", false); refusal != protocol.Archived {
		t.Fatalf("the history ends with %q", refusal)
	}
	c.pass(time.Second)
	wallet.wantHistory("1", want)
	if s := h.replica.Status(); s.ArchiveLacks || s.ArchiveFault == "" {
		t.Errorf("the status is %+v", s)
	}
}

func TestToReplaceEveryReplicaInTurnLosesNoVolumeInSilence(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	var want []protocol.EscrowID
	replace := func(h *host) {
		want = append(want, c.payOverTime(5)...)
		c.forget()
		c.kill(h)
		h.disk = memdisk.New()
		c.up().pass(10 * time.Second)
	}
	for _, h := range c.replicas {
		if replace(h); h.replica.Status().ArchiveLacks {
			t.Fatalf("%s still lacks volumes", h.name)
		}
	}
	c.member("wallet").wantHistory("1", want)

	h := c.follower()
	c.moveVolumes(c.replicas...)
	if replace(h); !h.replica.Status().ArchiveLacks || c.allBut(h)[0].replica.Status().ArchiveLacks {
		t.Fatal("only the replica that never had the volumes should say so")
	}
	c.kill(h)
	if c.up().pass(5 * time.Second); !h.replica.Status().ArchiveLacks {
		t.Fatal("a restart ends the alarm")
	}
	must(t, h.disk.Remove("/data/archive/.lacks"))
	if c.pass(5 * time.Second); h.replica.Status().ArchiveLacks {
		t.Error("the operator's word does not end the alarm")
	}
}

func TestAStreamFromBeyondTheHorizonIsToldSo(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	wallet, missed := c.member("wallet"), 0
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	held := escrow(protocol.Atomic, slot("1", "held"), "carol", c.now.Add(time.Second))
	wallet.ok(held)
	c.member("standby").watch(protocol.Watch{}, func(m *protocol.Changes) {
		if m.Missed {
			t.Error("a stream that was only quiet has missed something")
		}
	})
	c.payOverTime(3)
	c.forget()
	c.kill(c.leader())
	seen := c.up().member("carol").watch(protocol.Watch{After: 2}, func(m *protocol.Changes) {
		if m.Missed {
			missed++
		}
	})
	if c.pass(2 * time.Second); missed != 1 || len(seen) != 1 || !c.member("carol").client.Live() {
		t.Errorf("it was told so %d times, and shown %d escrows", missed, len(seen))
	}
}

func TestAnOutageForgetsNothing(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0)
	c.horizon = time.Minute
	c.up().member("wallet").ok(transfer("once"))
	c.pass(5 * time.Second)
	for _, h := range c.replicas {
		c.kill(h)
	}
	c.now = c.now.Add(year)
	c.up().pass(50 * time.Second)
	c.member("wallet").ok(&protocol.Void{Slot: transfer("once").Slot})
	c.pass(10 * time.Second)
	c.member("wallet").want(protocol.TooOld, &protocol.Void{Slot: transfer("once").Slot})
}

func TestARestoredLedgerDoesNotReadWhatItHasLostFromItsArchive(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	h, want := c.leader(), c.payOverTime(5)
	backup := h.backUp()
	c.payOverTime(10)
	c.forget()
	old := h.disk
	c.kill(c.hosts["wallet"])
	c.kill(c.hosts["operator"])
	era := c.restore(backup, RestoreOptions{})
	_, err := vfs.Clone(old, h.disk, "/data/archive", "/data/archive")
	must(t, err)
	for _, name := range c.up().leader().replica.connectors() {
		c.member(name).ok(&protocol.Reconciled{Era: era.ID, Finished: true})
	}
	want = append(want, c.payOverTime(5)...)
	c.forget()
	c.member("wallet").wantHistory("1", want)
}

func TestPowerCutsWhileArchivingLoseNothing(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(4) {
		c := forgetful(t, 1+2*int(seed%2), seed)
		c.sync = 20 * ms
		var want []protocol.EscrowID
		for range 12 {
			want = append(want, c.up().payOverTime(1+c.random.IntN(12))...)
			c.pass(c.upTo(300 * ms))
			c.powerOff(c.replicas[c.random.IntN(len(c.replicas))], c.random.IntN(100))
		}
		c.up().forget()
		c.pass(5 * time.Second)
		c.member("wallet").wantHistory("1", want)
		for _, h := range c.replicas {
			expected := segment.Expected{Trusted: []protocol.PublicKey{pub("L/0"), pub("L/1"), pub("L/2")}, Through: h.replica.store.From()}
			_, err := segment.VerifyArchive(h.disk, []string{"/data/archive"}, expected)
			must(t, err)
		}
	}
}

func TestAKeyWhoseTimeCameBetweenTwoAttemptsKeepsItsAnswer(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 3, 0).up()
	wallet, s := c.member("wallet"), protocol.SlotOf("1", uuidAt(c.now.Add(15*time.Second)))
	first := escrow(protocol.Universal, s, "carol", c.now.Add(time.Second))
	wallet.ok(first)
	c.member("carol").ok(&protocol.HandBack{Escrow: first.On("L")})
	wallet.ok(ours.charter(c.now.Add(time.Hour)))
	s.Attempt++
	second := escrow(protocol.Atomic, s, "carol", c.now.Add(10*time.Second))
	wallet.ok(second)
	for range 16 {
		c.fill()
	}
	wallet.ok(ours.decide(true, second.Terms))
	c.forget()
	if e := wallet.ok(s.Find()).(*protocol.Escrow); e.State != protocol.Executed {
		t.Errorf("the order was paid, and is found as attempt %d, %v", e.Attempt, e.State)
	}
	wallet.want(protocol.TooOld, voidAfter(first))
}

func TestAConnectorsPrepareThatWouldOutlastItsRecordIsNotPaidTwice(t *testing.T) {
	t.Parallel()
	c := forgetful(t, 1, 0).up()
	carol := c.member("carol")
	c.fill()
	p := escrow(protocol.Universal, slot("carol", 1), "2", c.now.Add(40*time.Hour))
	p.Note = []byte{protocol.TrailMark}
	for range 2 {
		carol.ask(p)
		carol.ask(claim(p))
		c.forget()
	}
	c.wantBalance("2", opening, 0)
	carol.want(protocol.TooMuchTime, p)
}
