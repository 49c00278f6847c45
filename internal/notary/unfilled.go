package notary

import (
	"example.com/relay/internal/notary/store"
	"example.com/relay/protocol"
)

// This file keeps members that have lost a committee's log from beginning it again, and so from deciding its payments twice.
//
// A signed charter proves that a committee has a log, and no money is locked without one. So a member that takes
// a seat on a chartered committee is unfilled until it has caught up. Its log then says so, and is nobody's
// evidence of where the log ends (comet.Log.startEngine). The charter reaches it with the seat, from whichever
// member gives it that, or from a file that outlasts its own store.
//
// A store that was there when the committee was new has lost nothing, however late it takes the seat.

// filling is the part of a seat that knows whether this member may lack what it once had.
type filling struct {
	taken      bool // The seat was not in the store at this start.
	unfilled   bool
	remembered bool // The charter has been handed over to be kept outside the store.
}

// charterKept is the result of the job that does so.
type charterKept struct{}

// renewed reports whether a quorum has signed a charter's end.
func renewed(c *protocol.Charter) bool {
	return c.Committee.Signed(c.Committee.ID().Renewal(c.Until), c.Renewers, c.Committee.Quorum())
}

// markUnfilled needs no sync: the store keeps writes in order, so it has no later block without this.
func (h *host) markUnfilled(id protocol.CommitteeID) {
	h.disk.Write(store.Change{Key: store.Unfilled.Key(id), Value: []byte{1}})
}

// markBeginning is for a notary that signs a founding when no member has the seat. To have signed is
// not enough: any wallet can have a wiped member sign again.
func (n *Notary) markBeginning(id protocol.CommitteeID) {
	n.disk.Write(store.Change{Key: store.Beginnings.Key(id), Value: []byte{1}})
}

// sawBeginning reports whether the store is older than the committee's log, and so has all that this member ever had of it.
func (h *host) sawBeginning(id protocol.CommitteeID) bool {
	return h.disk.Get(store.Beginnings.Key(id)) != nil
}

// filled is for when the member has caught up.
func (s *seat) filled() {
	s.disk.Write(store.Change{Key: store.Vetted.Key(s.id), Value: []byte{1}}) // Its pages now have all that earlier votes sealed.
	if s.unfilled {
		s.unfilled = false
		s.disk.Write(store.Change{Key: store.Unfilled.Key(s.id)})
		s.afterSync(func() {}) // An idle log would leave that to a power cut.
	}
}

// learnCharter takes another member's charter for a seat that has none, and reports false for a forgery.
func (s *seat) learnCharter(c *protocol.Charter) bool {
	if s.charter.Until != 0 || c.Until == 0 {
		return true
	}
	if !renewed(c) {
		return false
	}
	if s.taken && !s.serving && !s.sawBeginning(s.id) {
		s.unfilled = true
		s.markUnfilled(s.id)
	}
	s.charter.Until, s.charter.Renewers = c.Until, c.Renewers
	s.saveCharter()
	s.charterNews = true
	return true
}

// remember has the seat's first charter kept outside the store. A committee of one has its own mark (run.go).
func (s *seat) remember() {
	if s.remembered || s.charter.Until == 0 || s.keepCharter == nil || len(s.names) == 1 {
		return
	}
	s.remembered = true
	charter, keep := s.charter, s.keepCharter
	s.out.Do(func() (any, error) { return charterKept{}, keep(&charter) })
}

// recallSeat takes a charter that an earlier life kept outside the store.
func (n *Notary) recallSeat(c protocol.Charter) {
	id := c.Committee.ID()
	if n.seat(id) == nil {
		n.disk.Write(store.Change{Key: store.Beginnings.Key(id)}) // The file shows that it has sat since.
		n.regain(c)
	}
	if s := n.seat(id); s != nil {
		s.learnCharter(&c) // The store may be older than the file.
		s.remembered = true
	}
}
