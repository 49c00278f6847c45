package abridge

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

type requests map[uint64]*protocol.Prepare

func (r requests) Prepared(tag uint64) *protocol.Prepare { return r[tag] }

// A history makes up the changes that one watcher is shown.
type history struct {
	*rand.Rand
	cursor uint64
	held   []side
	sent   requests
}

type side struct {
	protocol.Escrow
	payer, payee bool
}

// A change is an escrow, and how it is shown.
type change struct {
	protocol.Escrow
	View
}

func (s side) shown() change {
	return change{s.Escrow, View{Payer: s.payer, Payee: s.payee, Acceptance: s.Acceptance, Certificate: s.Certificate, Unsure: s.Amount%16 == 0}}
}

// A writer notes the places as a ledger would.
type writer struct {
	Writer
	places map[protocol.EscrowID]*int32
}

func newWriter(places int) writer {
	return writer{Writer{Places: places}, map[protocol.EscrowID]*int32{}}
}

func write(w *writer, m *protocol.Changes, changes []change) {
	for i := range changes {
		changes[i].Place = cmp.Or(w.places[changes[i].ID], new(int32))
		w.places[changes[i].ID] = changes[i].Place
		w.Add(&changes[i].Escrow, &changes[i].View)
	}
	w.Finish(m)
}

// asFromABacklog mixes the changes of different escrows, and repeats a few.
func (h *history) asFromABacklog(changes []change) (mixed []change) {
	changes = slices.Clone(changes)
	slices.SortStableFunc(changes, func(a, b change) int { return int(a.ID[0]) - int(b.ID[0]) })
	for _, c := range changes {
		if mixed = append(mixed, c); h.IntN(4) == 0 {
			c.Tag = 0
			mixed = append(mixed, c)
		}
	}
	return mixed
}

func (h *history) next() change {
	h.cursor++
	if len(h.held) == 0 || h.IntN(2) == 0 {
		return h.prepare()
	}
	i := h.IntN(len(h.held))
	s := h.held[i]
	if s.Cursor = h.cursor; h.IntN(10) == 0 { // It is shown again.
		s.Barred = true
		return s.shown()
	}
	h.held = slices.Delete(h.held, i, i+1)
	s.State, s.SettledAt = protocol.Executed+protocol.State(h.IntN(2)), protocol.Instant(h.cursor)
	if s.payer {
		s.Acceptance = &protocol.Proof{Path: []protocol.Hash{{byte(h.cursor)}}, Signature: protocol.Signature{1}}
		s.Certificate = &protocol.Certificate{Path: []protocol.Hash{{2}}, Seal: protocol.Seal{Height: 1, Votes: []protocol.Vote{{Member: h.IntN(6)}}}}
	}
	return s.shown()
}

func (h *history) prepare() change {
	sides := 1 + h.IntN(3)
	s := side{payer: sides&1 != 0, payee: sides&2 != 0, Escrow: protocol.Escrow{Cursor: h.cursor, PreparedAt: protocol.Instant(h.cursor)}}
	s.Prepare = protocol.Prepare{
		Slot: protocol.Slot{Payer: "a", Time: s.PreparedAt}, Payee: "b", Amount: protocol.Amount(h.IntN(1000)),
		Terms: protocol.Terms{Mode: protocol.Atomic, Deadline: s.PreparedAt}, Note: []byte{protocol.TrailMark - byte(2*h.IntN(2))},
		Route: protocol.Route{Origin: "o", Letters: slices.Repeat([][]byte{{7}}, h.IntN(3))},
	}
	s.ID = s.On("A")
	h.held = append(h.held, s)
	c := s.shown()
	if !s.payee && h.IntN(4) > 0 {
		c.Tag, h.sent[h.cursor] = h.cursor, &s.Prepare
	}
	return c
}

func TestAReaderGivesBackWhatItsWriterWasGiven(t *testing.T) {
	for _, places := range []int{1, 5, 1000} {
		h := &history{Rand: rand.New(rand.NewPCG(1, uint64(places))), sent: requests{}}
		w, r, whole, all := newWriter(places), Reader{Places: places}, 0, 0
		for range 500 {
			changes := make([]change, h.IntN(20))
			for i := range changes {
				changes[i] = h.next()
			}
			var sent, got protocol.Changes
			if h.IntN(3) == 0 {
				write(&w, &sent, h.asFromABacklog(changes))
			} else {
				write(&w, &sent, changes)
			}
			if err := wire.Unmarshal(wire.Marshal(&sent), &got); err != nil || !r.Read(&got, h.sent) || len(r.Escrows) != len(changes) {
				t.Fatalf("%d of %d changes were read: %v", len(r.Escrows), len(changes), err)
			}
			for i := range changes {
				want := &changes[i].Escrow
				if want.Conceal(changes[i].View.Payer, changes[i].View.Payee); !bytes.Equal(wire.Marshal(&r.Escrows[i]), wire.Marshal(want)) || r.Payments[i] != want.Terms.ID() {
					t.Fatalf("got %+v\nwant %+v", r.Escrows[i], want)
				}
			}
			whole, all = whole+len(sent.Escrows), all+len(changes)
		}
		if len(r.kept) > places || places == 1000 && whole > all*6/10 {
			t.Errorf("%d of %d places were used, and %d of %d changes went whole", len(r.kept), places, whole, all)
		}
	}
}

func TestASealIsSentOnceInAMessage(t *testing.T) {
	w, changes := newWriter(100), make([]change, 100)
	for i := range changes {
		changes[i].ID[0], changes[i].Cursor = byte(i), uint64(1+i)
	}
	write(&w, new(protocol.Changes), changes)
	for i := range changes {
		changes[i].State, changes[i].Cursor = protocol.Executed, uint64(101+i)
		changes[i].View.Certificate = &protocol.Certificate{Seal: protocol.Seal{Votes: []protocol.Vote{{Signature: protocol.Signature{1}}}}}
	}
	var m protocol.Changes
	if write(&w, &m, changes); len(m.Seals) != 1 || len(wire.Marshal(&m)) > 7*len(changes) {
		t.Errorf("it has %d seals in %d bytes", len(m.Seals), len(wire.Marshal(&m)))
	}
}

func TestALedgerThatLiesCanHaveOnlySoMuchKept(t *testing.T) {
	r := Reader{Places: 2}
	for place := -1; place < 10; place++ {
		e := protocol.Escrow{Cursor: 1}
		if place == 2 {
			e.Note = make([]byte, protocol.MaxNote+1)
		}
		r.Read(&protocol.Changes{Escrows: []protocol.Escrow{e}, Briefs: protocol.AppendBriefs(nil, []protocol.Brief{{Cursor: 1, Place: place}})}, requests{})
	}
	settled := 0
	for place := -1; place < 10; place++ {
		twice := slices.Repeat([]protocol.Brief{{Cursor: 2, State: protocol.Executed, Place: place, Seal: 3}}, 2)
		r.Read(&protocol.Changes{Briefs: protocol.AppendBriefs(nil, twice)}, requests{})
		settled += len(r.Escrows)
	}
	if settled != 1 {
		t.Errorf("%d escrows were settled", settled)
	}
	if r.Read(&protocol.Changes{Briefs: protocol.AppendBriefs(nil, []protocol.Brief{{Cursor: 3, Tag: 9}})}, requests{}) {
		t.Error("an escrow was made of a request that was never sent")
	}
}
