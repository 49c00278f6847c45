package settled

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var accounts = []string{"1", "20", "300000", "carol", "a-connector-with-a-name-that-is-long", "b-connector-with-a-name-that-is-long", protocol.Mint}

// fill gives every field a value, so a field that is added to an escrow and not stored fails these tests. Many repeat, or end alike.
func fill(random *rand.Rand, v reflect.Value) {
	if random.IntN(6) == 0 {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(random, v.Field(i))
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case reflect.Slice, reflect.Array:
		octets := v.Type().Elem().Kind() == reflect.Uint8
		if n := 1 + random.IntN(3); v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
			for octets && v.Len() < 90 && random.IntN(30) > 0 {
				v.Set(reflect.Append(v, reflect.ValueOf(byte(0))))
			}
		}
		family, head := random.IntN(5), []int{0, 3, 100}[random.IntN(3)]
		for i := range v.Len() {
			if !octets {
				fill(random, v.Index(i))
			} else if v.Index(i).SetUint(uint64(byte(family * (v.Len() - i)))); i < head {
				v.Index(i).SetUint(uint64(0xff - random.IntN(1<<min(2+8*i, 8))))
			}
		}
	case reflect.String:
		v.SetString(accounts[random.IntN(len(accounts))])
	case reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case reflect.Uint8:
		v.SetUint(random.Uint64N(3))
	case reflect.Uint64:
		v.SetUint(random.Uint64() >> random.IntN(64))
	default:
		v.SetInt(random.Int64() >> random.IntN(64))
	}
}

// A model is some records beside a list of them.
type model struct {
	*Records
	t      testing.TB
	disk   vfs.FS
	end    End
	all    []protocol.Escrow
	random *rand.Rand
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, disk: vfs.NewMem(), random: rand.New(rand.NewPCG(seed, 0))}
	m.restart()
	return m
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) Fail(err error) { m.must(err) }

func (m *model) Err() error { return nil }

func (m *model) restart() {
	var err error
	m.Records, err = Open(m.disk, "/history", m.end, m)
	m.must(err)
	m.SetLedger("L")
	m.SetLimits(segment.Limits{Bytes: 8 << 10})
	m.all = slices.DeleteFunc(m.all, func(e protocol.Escrow) bool { return e.Cursor > m.end.Last })
}

func (m *model) save(retention time.Duration) {
	var err error
	m.end, err = m.Flush(retention)()
	m.must(err)
}

func (m *model) add(n int) {
	for range n {
		var e, before protocol.Escrow
		if fill(m.random, reflect.ValueOf(&e).Elem()); len(m.all) > 0 {
			before = m.all[len(m.all)-1]
		}
		e.Barred, e.Consents = false, nil // Only a stream shows these.
		e.State, e.Cursor, e.SettledAt = protocol.State(1+m.random.IntN(3)), before.Cursor+1+m.random.Uint64N(3), before.SettledAt.Add(time.Second)
		if e.Certificate != nil && before.Certificate != nil && m.random.IntN(2) == 0 {
			e.Certificate.Seal = before.Certificate.Seal
		}
		if m.random.IntN(2) == 0 {
			e.PreparedAt = e.SettledAt
		}
		e.ID = e.On("L")
		m.AddOf(protocol.PaymentID{}, &e)
		m.all = append(m.all, e)
	}
}

func (m *model) compare() {
	m.t.Helper()
	same := func(what string, got []*Record, want []protocol.Escrow) {
		m.t.Helper()
		for i, r := range got[:min(len(got), len(want))] {
			if r.Certificate = m.Certificate(r); !reflect.DeepEqual(r.Escrow, want[i]) {
				m.t.Fatalf("%s has\n%+v, and not\n%+v", what, r.Escrow, want[i])
			}
		}
		if len(got) != len(want) {
			m.t.Fatalf("%s has %d records, and not %d", what, len(got), len(want))
		}
	}
	random := rand.New(rand.NewPCG(m.through, 0))
	latest := map[protocol.EscrowID]protocol.Escrow{}
	for _, e := range m.all {
		latest[e.ID] = e
	}
	for id, e := range latest {
		same("a slot", []*Record{m.Find(id)}, []protocol.Escrow{e})
		if id[20]++; m.Find(id) != nil {
			m.t.Fatal("an empty slot is filled")
		}
	}
	for _, from := range []uint64{0, 1, random.Uint64N(m.through + 1), m.through - min(m.through, 3), m.through, protocol.Present} {
		only := func(backward bool, wanted func(*protocol.Escrow) bool) []protocol.Escrow {
			some := slices.DeleteFunc(slices.Clone(m.all), func(e protocol.Escrow) bool { return e.Cursor == from || e.Cursor > from == backward || !wanted(&e) })
			if backward {
				slices.Reverse(some)
			}
			return some
		}
		account := accounts[random.IntN(len(accounts))]
		for _, backward := range []bool{false, true} {
			same("the history", slices.Collect(m.History("", from, backward)), only(backward, func(*protocol.Escrow) bool { return true }))
			same(account, slices.Collect(m.History(account, from, backward)), only(backward, func(e *protocol.Escrow) bool {
				return !e.IsInscription() && (e.Payer == account || e.Payee == account)
			}))
		}
		same("the executions", slices.Collect(m.Executions(account, from)), only(true, func(e *protocol.Escrow) bool {
			return e.Payer == account && e.State == protocol.Executed && e.Terms.Mode == protocol.Universal
		}))
	}
}

func TestRecordsAnswerAsAListWould(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for seed := range uint64(3) {
		m := newModel(t, seed)
		for range 14 {
			m.add(m.random.IntN(1 << m.random.IntN(9)))
			switch m.random.IntN(6) {
			case 0, 1, 2:
				m.save(0)
			case 3:
				m.restart()
			}
			m.compare()
		}
	}
}

// copyFrom takes some parts of a peer's checkpoint, and returns the cursor after which they began. If that is all, it installs them.
func (m *model) copyFrom(peer *model, parts int) (began uint64) {
	began = peer.Resume(m.Reach(), peer.end.Last)
	for after := began; parts > 0; parts-- {
		part, last, _ := peer.PartAfter(after, 0, nil)
		job, err := m.Receive([]Part{part}, nil, after == began, last == peer.end.Last, peer.end.Last)
		var end End
		if m.must(err); job != nil {
			end, err = job()
			m.must(err)
		}
		if after = last; last == peer.end.Last {
			m.Adopt()
			m.end, m.all = end, slices.Clone(peer.all)
			break
		}
	}
	return began
}

func TestACopyIsOutOfSightUntilItIsWholeAndGoesOnWhereItCan(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	for _, had := range []int{0, 25} {
		for _, then := range []string{"it asks again", "it restarts", "it applies its log", "its peer has another history"} {
			m, peer := newModel(t, 5), newModel(t, 5)
			m.add(had)
			m.save(0)
			peer.add(400)
			peer.save(0)
			m.copyFrom(peer, 4)
			m.compare()
			if r := m.Find(peer.all[had+60].ID); r != nil && r.Cursor > m.through {
				t.Fatal("a record that has yet to happen is found")
			}
			switch then {
			case "it restarts":
				m.restart()
			case "it applies its log":
				m.add(3)
			case "its peer has another history":
				peer = newModel(t, 5)
				peer.add(had)
				peer.random = rand.New(rand.NewPCG(6, 0))
				peer.add(400)
				peer.save(0)
			}
			before := m.through
			if resumed := m.copyFrom(peer, 1000) > before; resumed != (then == "it asks again" || then == "it restarts" && had == 0) {
				t.Errorf("it had %d records, %s, and resumed is %v", had, then, resumed)
			}
			m.add(5)
			m.save(0)
			m.restart()
			m.compare()
		}
	}
}

func TestRetentionDeletesTheEvidenceAndNothingElse(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	m := newModel(t, 7)
	for range 4 {
		m.add(120)
		m.save(200 * time.Second)
	}
	for i := range m.all[:240] {
		e := &m.all[i]
		if e.State != protocol.Executed || len(e.Note) == 0 || e.HasTrail() {
			e.Certificate = nil
		}
		if e.Route.Stub = nil; len(e.Route.Letters) > 1 {
			e.Route = protocol.Route{}
		}
		if e.HasTrail() {
			e.Note = nil
		}
	}
	m.compare()
	m.save(0)
	names, _ := m.disk.List("/history")
	if extras := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".extra") }); len(extras) != 4 {
		t.Errorf("of eight files of evidence, these are left: %v", extras)
	}
	empty := newModel(t, 0)
	empty.copyFrom(m, 1000)
	empty.compare()
}

// A change here is a change of what is on operators' disks. It needs a new version, unless the writer has only chosen otherwise what to share.
func TestTheBytesOfABlock(t *testing.T) {
	m := newModel(t, 1)
	m.add(50)
	m.addBatch(5, 9)
	whole := m.open.finish()
	if got := fmt.Sprintf("%.8x", sha256.Sum256(slices.Concat(whole.Data[endOfMarks(whole.Data):], whole.Extra))); got != "0d47b1f749c93498" {
		t.Errorf("their digest is %s", got)
	}
	traded := newModel(t, 1)
	traded.trade(100, true)
	traded.block(1)
	if got := fmt.Sprintf("%.8x", sha256.Sum256(traded.cached[0].marks)); got != "4695d4ac6a48685a" {
		t.Errorf("the digest of some marks is %s", got)
	}
	var earlier block
	var errs [2]error
	earlier.Data, errs[0] = os.ReadFile("testdata/format-4.2.block")
	earlier.Extra, errs[1] = os.ReadFile("testdata/format-4.2.extra")
	m.must(errors.Join(errs[0], errs[1], earlier.parse()))
	for i, want := range m.all {
		var r Record
		if m.must(earlier.decode(i, &r, true)); r.proof != 0 {
			r.Certificate, errs[0] = earlier.certificate(i, r.proof)
		}
		if errs[0] != nil || !reflect.DeepEqual(r.Escrow, want) {
			t.Fatalf("an earlier release's block has\n%+v, and not\n%+v (%v)", r.Escrow, want, errs[0])
		}
	}
	if _, err := KeysOf()([]byte{markedVersion + 1}); !errors.Is(err, wire.ErrTooNew) || errors.Is(err, segment.ErrDamaged) {
		t.Errorf("a later version gives %v", err)
	}
}

func TestNoBlockMakesItsReaderPanic(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	m, refused := newModel(t, 2), 0
	m.add(8)
	whole := m.open.finish()
	for range 20_000 {
		b := block{Block: segment.Block{Data: bytes.Clone(whole.Data), Extra: bytes.Clone(whole.Extra)}}
		column := [][]byte{b.Data, b.Extra}[m.random.IntN(2)]
		column[m.random.IntN(len(column))] = byte(m.random.Uint32())
		err := b.index()
		for i := 0; i < len(b.entries) && err == nil; i++ {
			var r Record
			if err = b.decode(i, &r, true); err == nil && r.proof != 0 {
				_, err = b.certificate(i, r.proof)
			}
		}
		if err != nil {
			refused++
		}
	}
	if refused == 0 {
		t.Error("none was refused")
	}
}

// BenchmarkHit times the reading of one record from a block that is not cached. Its records are about the size of a real hop.
func BenchmarkHit(b *testing.B) {
	for _, where := range []string{"memory", "disk"} {
		b.Run(where, func(b *testing.B) {
			m := &model{t: b, random: rand.New(rand.NewPCG(1, 0))}
			var err error
			m.Records, err = Open(vfs.Default, b.TempDir(), m.end, m)
			m.must(err)
			defer m.Close()
			ids := make([]protocol.EscrowID, 100_000)
			for i := range ids {
				e := protocol.Escrow{Cursor: uint64(i + 1), State: protocol.Executed}
				e.Slot, e.Route = protocol.SlotOf("1", fmt.Sprint(i)), protocol.Route{Letters: [][]byte{make([]byte, 380)}, Stub: make([]byte, 650)}
				e.ID = e.On("")
				ids[i] = e.ID
				m.Add(&e)
			}
			if where == "disk" {
				m.save(0)
			}
			for b.Loop() {
				if m.Find(ids[m.random.IntN(len(ids))]) == nil {
					b.Fatal("a record is lost")
				}
			}
		})
	}
}

func TestAnUnfinishedCopyDoesNotHideTheFirstRecordOfASlotThatIsFilledAgain(t *testing.T) {
	t.Parallel()
	for _, had := range []int{0, 25} {
		m, peer := newModel(t, 5), newModel(t, 5)
		m.add(had)
		m.save(0)
		peer.add(25)
		first, again := peer.all[24], peer.all[24]
		again.Cursor++
		peer.Add(&again)
		peer.all = append(peer.all, again)
		peer.add(400)
		peer.save(0)
		m.copyFrom(peer, 4)
		for _, then := range []func(){func() {}, m.restart, func() { m.add(25 - had) }} {
			then()
			if r := m.Find(first.ID); (r != nil) != (len(m.all) > 0) || r != nil && r.Cursor != first.Cursor {
				t.Fatalf("with %d records applied, the slot is not as they left it", len(m.all))
			}
		}
	}
}
