package settled

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/segment"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// sifted goes on after each pause, as a reader does.
func (m *model) sifted(account string, sieve protocol.Sieve, backward bool) (cursors []uint64) {
	from := uint64(0)
	if backward {
		from = protocol.Present
	}
	for paused := true; paused; {
		paused = false
		for r := range m.Sift(account, &sieve, from, backward) {
			if from, paused = r.Cursor, r.Pause; !paused {
				cursors = append(cursors, r.Cursor)
			}
		}
	}
	slices.Sort(cursors)
	return cursors
}

func (m *model) someAddress() protocol.Address {
	return protocol.Address{Ledger: []string{"L", "M", "N", "O"}[m.random.IntN(4)], Account: fmt.Sprint(m.random.IntN(20))}
}

// trade adds what wallets and connectors do. An earlier release would have left out the marks.
func (m *model) trade(n int, marked bool) {
	for range n {
		to, amount := m.someAddress(), protocol.Amount(1+m.random.IntN(500))
		e := protocol.Escrow{State: protocol.Executed, Cursor: m.through + 1, SettledAt: m.latest.Add(time.Millisecond)}
		e.Payer, e.Payee, e.Amount, e.PreparedAt = m.someAddress().Account, to.Account, amount, e.SettledAt
		e.Key, e.Terms = protocol.Digest("key", &e.Cursor), protocol.Terms{Mode: protocol.Atomic, Deadline: e.SettledAt}
		note := &notes.Note{Order: notes.Order{Sender: e.Payer, Receiver: to, Amount: amount, Memo: "rent"}, Hops: []protocol.Hop{{Ledger: to.Ledger, Payee: to.Account, Amount: amount}}}
		switch m.random.IntN(7) {
		case 0:
			e.Terms = protocol.Terms{}
		case 1:
			e.Payer, e.Note, e.Route = "K", []byte{protocol.TrailMark}, protocol.Route{Origin: to.Ledger + "/wallet", Letters: make([][]byte, 1+m.random.IntN(2))}
		case 2:
			e.State, e.Prepare = protocol.Voided, protocol.Prepare{Slot: e.Slot, Note: []byte{protocol.RecordMark, 1}}
		case 3:
			if note.Failure.Refusal, note.Last = protocol.Stalled, protocol.PaymentID(protocol.Digest("last", &e.Cursor)); m.random.IntN(50) == 0 {
				note.Hops[0].Amount++
				note.Order.SetOptions(notes.Options{FixedSend: true})
			}
			e.State, e.Prepare = protocol.Voided, protocol.Prepare{Slot: e.Slot, Note: new(notes.Writer).Note(note)}
		default:
			if e.Note, e.Route = new(notes.Writer).Note(note), (protocol.Route{Origin: "L/wallet", Letters: make([][]byte, 1)}); to.Ledger != "L" {
				e.Payee, e.Route.Letters, e.Rider = "K", make([][]byte, 2), &protocol.Rider{Fee: protocol.Amount(m.random.IntN(3))}
			}
		}
		e.ID = e.On("L")
		m.Add(&e)
		m.all = append(m.all, e)
	}
	if b := m.open.finish(); marked {
		m.log.Add(b)
	} else {
		b.Data = b.Data[endOfMarks(b.Data):]
		m.log.Add(b)
	}
}

// A showing is one way in which a wallet may show a record.
type showing struct {
	id   protocol.Hash
	size protocol.Amount
	with protocol.Address
}

func showings(e *protocol.Escrow) (all []showing) {
	switch n, err := notes.Read(e.Note); {
	case err != nil:
	case e.State != protocol.Voided && e.Terms.Mode != protocol.Plain:
		all = append(all, showing{protocol.Hash(e.Terms.ID()), e.Total(), n.Order.Receiver})
	case e.State == protocol.Voided && n.Order.Receiver.Ledger == "L":
		all = append(all, showing{protocol.Hash(n.Last), n.Amount(), n.Order.Receiver})
	case e.State == protocol.Voided:
		all = append(all, showing{protocol.Hash(n.Last), 0, n.Order.Receiver})
	}
	if len(e.Route.Letters) == 1 && e.HasTrail() && len(e.Route.Origin) > len("/wallet") {
		all = append(all, showing{protocol.Hash(e.Terms.ID()), e.Amount, protocol.Address{Ledger: e.Route.Origin[:1]}})
	}
	if e.State == protocol.Executed {
		for _, account := range []string{e.Payer, e.Payee} {
			all = append(all, showing{protocol.Hash(e.ID), e.Amount, protocol.Address{Ledger: "L", Account: account}})
		}
	}
	return all
}

func (s showing) fits(q *protocol.Sieve) bool {
	return (q.ID == protocol.Hash{} || q.ID == s.id) && q.Least <= s.size && (q.Most == 0 || s.size <= q.Most) &&
		(q.Party.Ledger == "" || q.Party.Ledger == s.with.Ledger && (q.Party.Account == "" || s.with.Account == "" || q.Party.Account == s.with.Account))
}

func TestASieveLetsThroughAllThatAWalletMayShowAndLittleElse(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	m := newModel(t, 1)
	for i := range 60 {
		if m.trade(1+m.random.IntN(40), i%4 > 0); i%3 == 0 {
			m.save(0)
		}
	}
	shown, wanted := map[uint64][]showing{}, 0
	for _, e := range m.all {
		shown[e.Cursor] = showings(&e)
	}
	for i := range 400 {
		some, sieve, account := m.all[m.random.IntN(len(m.all))], protocol.Sieve{}, ""
		if len(shown[some.Cursor]) == 0 {
			continue
		}
		like := shown[some.Cursor][m.random.IntN(len(shown[some.Cursor]))]
		if asks := 1 + m.random.IntN(7); asks == 1 {
			sieve.ID = like.id
		} else {
			if asks&2 != 0 {
				sieve.Least, sieve.Most = like.size, like.size*protocol.Amount(m.random.IntN(3))
			}
			if sieve.Party = like.with; asks&4 == 0 {
				sieve.Party = protocol.Address{}
			} else if like.with.Ledger != "L" && asks&1 == 0 {
				sieve.Party.Account = ""
			} else if like.with.Ledger == "L" && like.with.Account != "" {
				sieve.With = like.with.Account
			}
		}
		if i%3 > 0 {
			account = some.Payer
		}
		got := m.sifted(account, sieve, i%5 > 0)
		for _, e := range m.all {
			through, fits := slices.Contains(got, e.Cursor), slices.ContainsFunc(shown[e.Cursor], func(s showing) bool { return s.fits(&sieve) })
			fits = fits && (account == "" || e.Payer == account || e.Payee == account)
			excused := sieve.Least > 0 && markOf("L", protocol.PaymentID{}, &e).fee > 0 // A mark does not tell which showing has the fee.
			if fits && !through || through && !fits && !excused {
				t.Fatalf("%+v of %q: through %v, and fits %v: %+v", sieve, account, through, fits, e)
			}
			if fits {
				wanted++
			}
		}
		if len(slices.Compact(slices.Clone(got))) != len(got) {
			t.Fatalf("%+v shows a record twice: %v", sieve, got)
		}
	}
	if wanted < 1000 {
		t.Errorf("the searches wanted only %d records", wanted)
	}
}

func TestAnyRecordThatMovedMoneyIsFoundByItsIDAmountAndAccounts(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	for range 20 {
		m.add(20)
		m.save(0)
	}
	var executed []uint64
	for _, e := range m.all {
		if e.State != protocol.Executed {
			continue
		}
		executed = append(executed, e.Cursor)
		sieves := []protocol.Sieve{{Least: e.Amount, Most: e.Amount}, {With: e.Payee, Party: protocol.Address{Ledger: "L", Account: e.Payee}}}
		if m.Find(e.ID).Cursor == e.Cursor {
			sieves = append(sieves, protocol.Sieve{ID: protocol.Hash(e.ID)})
		}
		for _, sieve := range sieves {
			if e.Amount > 0 && e.Payee != "" && !slices.Contains(m.sifted(e.Payer, sieve, true), e.Cursor) {
				t.Fatalf("%+v misses %+v", sieve, e)
			}
		}
	}
	for _, sieve := range []protocol.Sieve{{Brief: true}, {Brief: true, Bare: true}} {
		if got := m.sifted("", sieve, true); !slices.Equal(got, executed) {
			t.Errorf("%+v lets through %v, and not %v", sieve, got, executed)
		}
		for r := range m.Sift("", &sieve, 0, false) {
			e := m.all[slices.IndexFunc(m.all, func(e protocol.Escrow) bool { return e.Cursor == r.Cursor })]
			if !r.Pause && (r.Payer != e.Payer || r.Payee != e.Payee || r.Amount != e.Amount || r.SettledAt != e.SettledAt || r.State != e.State) {
				t.Fatalf("%+v shows %+v as %+v", sieve, e, r)
			}
		}
	}
}

func TestASearchReadsOnlyMarksAndPausesWithoutSkipping(t *testing.T) {
	t.Parallel()
	m := newModel(t, 2)
	m.SetLimits(segment.Limits{Bytes: 1 << 20})
	for range maxSifted/peekBytes + 50 {
		m.trade(3, true)
	}
	m.save(0)
	for i, e := range m.all[:200] { // Some of these are in the block at which a search pauses.
		if e.State == protocol.Executed && len(e.Note) > 1 && i%2 == 0 {
			if got := m.sifted("", protocol.Sieve{ID: protocol.Hash(e.Terms.ID())}, true); !slices.Contains(got, e.Cursor) {
				t.Fatalf("a search for the cursor %d finds %v", e.Cursor, got)
			}
		}
	}
	m.cached, m.loaded = nil, 0
	if m.sifted("", protocol.Sieve{ID: protocol.Hash{1}}, true); m.loaded > maxSifted+55*peekBytes {
		t.Errorf("a search for nothing has read %d bytes", m.loaded)
	}
}

func TestDamagedMarksAreNeverTakenForAbsence(t *testing.T) {
	t.Parallel()
	m := newModel(t, 3)
	m.SetLimits(segment.Limits{Bytes: 1})
	for range 3 {
		m.trade(10, true)
	}
	m.save(0)
	m.Close()
	path, e := "/history/00000000-0.seg", m.all[slices.IndexFunc(m.all, func(e protocol.Escrow) bool { return e.State == protocol.Executed })]
	f, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	m.must(err)
	sound := make([]byte, 120) // The frame's header, and the marks.
	_, err = f.ReadAt(sound, 0)
	m.must(err)
	for bit := range 8 * len(sound) {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err = f.WriteAt(damaged, 0)
		m.must(err)
		var failure Failure
		m.Records, err = Open(m.disk, "/history", m.end, &failure)
		m.must(err)
		if got := m.sifted(e.Payer, protocol.Sieve{Least: e.Amount, Most: e.Amount}, true); !slices.Contains(got, e.Cursor) && !errors.Is(failure.Err(), segment.ErrDamaged) {
			t.Fatalf("with bit %d wrong, it finds %v (%v)", bit, got, failure.Err())
		}
		m.Close()
	}
}

// BenchmarkSift searches a million records on a real disk for an ID that none has.
func BenchmarkSift(b *testing.B) {
	m := &model{t: b, random: rand.New(rand.NewPCG(1, 0))}
	var err error
	m.Records, err = Open(vfs.Default, b.TempDir(), End{}, m)
	m.must(err)
	defer m.Close()
	m.SetLedger("L")
	for i := range 5000 {
		if m.trade(200, true); i%100 == 99 {
			m.all = nil
			m.save(0)
		}
	}
	for b.Loop() {
		m.sifted("K", protocol.Sieve{ID: protocol.Digest("absent", new(m.random.Uint64()))}, true)
	}
}

func TestAMarkIsReadAsItWasWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	amount := func() protocol.Amount { return protocol.MaxAmount >> random.IntN(54) }
	for i := range 5000 {
		want := mark{has: []uint64{0, withID, withID | withLedger, withID | withLedger | withAccount}[i%4], amount: amount(), id: 0x8182, ledger: 0x83, account: 0x8485}
		if i%3 == 0 {
			want.fee = amount()
		}
		data, got := want.appendTo(nil), mark{}
		if rest := got.read(append(data, 7)); len(rest) != 1 || got.amount != want.amount || got.fee != want.fee || !bytes.Equal(got.appendTo(nil), data) {
			t.Fatalf("%+v is read as %+v", want, got)
		}
		if got.read(data[:len(data)-1]); got.has != unknown {
			t.Fatalf("all but a byte of %+v is read as %+v", want, got)
		}
		if data[0] = byte(random.Uint32()); len(got.read(data)) >= len(data) {
			t.Fatalf("it stands still at %x", data)
		}
	}
}
