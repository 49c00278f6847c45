package space

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// lastsFor is how many readings a peer's word holds, and how many it may leave an echo unanswered.
const lastsFor = int(5 * time.Second / ReadEvery)

// maxClosed is as many committees as a ledger knows of one notary.
const maxClosed = 256

// Tell sends a shortage to some peers, if there is one.
func (g *Gauge) Tell(out *node.Outbox, peers []string) {
	if g.Level == Ample {
		return
	}
	m := g.Shortage()
	for _, name := range peers {
		out.Send(name, m)
	}
}

// Shortage is what there is to say of the disk.
func (g *Gauge) Shortage() *protocol.Shortage {
	return &protocol.Shortage{Short: g.Level != Ample, AtFloor: g.Level == AtFloor}
}

// Shortages is what other nodes have said of their disks. Its time is counted in our own readings.
type Shortages struct {
	readings int
	reports  map[string]report
	rations  map[string]*rationWord
	asked    map[string]int // When the first echo left that each has yet to answer.
}

type report struct {
	level  Level
	closed []protocol.CommitteeID
	heard  int
}

// A rationWord ages only while its notary answers echoes. One that is paused has not said that it has space.
type rationWord struct {
	committees []protocol.CommitteeID
	left, age  int
	presumed   bool
}

// Presume is for a start, which has forgotten what a notary said. It holds until that has had two readings in which to speak.
func (s *Shortages) Presume(notary string, id protocol.CommitteeID, left int) {
	if s.reports == nil {
		s.reports, s.rations = map[string]report{}, map[string]*rationWord{}
	}
	if s.rations[notary] == nil {
		s.rations[notary] = &rationWord{left: left, age: lastsFor - 2, presumed: true}
	}
	if r := s.rations[notary]; r.presumed {
		r.committees = append(r.committees, id)
	}
}

// StopPresuming gives up on the notaries that are still silent. A committee that is gone still has verdicts to be asked for.
func (s *Shortages) StopPresuming() {
	maps.DeleteFunc(s.rations, func(_ string, r *rationWord) bool { return r.presumed })
}

// Hear takes a peer's word.
func (s *Shortages) Hear(from string, m *protocol.Shortage) {
	if s.reports == nil {
		s.reports, s.rations = map[string]report{}, map[string]*rationWord{}
	}
	r := report{closed: slices.Clone(m.Closed[:min(len(m.Closed), maxClosed)]), heard: s.readings}
	delete(s.rations, from)
	if len(m.Rationed) > 0 {
		s.rations[from] = &rationWord{committees: slices.Clone(m.Rationed[:min(len(m.Rationed), maxClosed)]), left: m.Ration}
	}
	if m.AtFloor {
		r.level = AtFloor
	} else if m.Short {
		r.level = Short
	}
	s.reports[from] = r
}

// Age follows each reading, and forgets what has not been repeated.
func (s *Shortages) Age() {
	s.readings++
	for name, r := range s.reports {
		if s.readings-r.heard > lastsFor {
			delete(s.reports, name)
		}
	}
	for name, r := range s.rations {
		if _, waiting := s.asked[name]; !waiting {
			r.age++
		}
		if r.age > lastsFor {
			delete(s.rations, name)
		}
	}
}

// Level is what a peer has lately said. One that has space says nothing, and nor does one that is down.
func (s *Shortages) Level(peer string) Level { return s.reports[peer].level }

// Worst is the highest level among some peers.
func (s *Shortages) Worst(peers []string) (worst Level) {
	for _, name := range peers {
		worst = max(worst, s.reports[name].level)
	}
	return worst
}

// Rations reports whether a notary has said that it rations a committee's verdicts.
func (s *Shortages) Rations(notary string, id protocol.CommitteeID) bool {
	r := s.rations[notary]
	return r != nil && slices.Contains(r.committees, id)
}

// Left is what a notary last said was left of our ration.
func (s *Shortages) Left(notary string) int {
	if r := s.rations[notary]; r != nil {
		return r.left
	}
	return 0
}

// Rationing names the notaries that ration any committee, in order.
func (s *Shortages) Rationing() []string { return slices.Sorted(maps.Keys(s.rations)) }

// Any reports whether any peer has lately told of a shortage.
func (s *Shortages) Any() bool { return len(s.reports) > 0 }

// Sound finds out which of some notaries are up, since one whose disk has filled says nothing. Any others are no longer in doubt.
func (s *Shortages) Sound(out *node.Outbox, notaries []string) {
	asked := make(map[string]int, len(notaries))
	for _, name := range notaries {
		since, waiting := s.asked[name]
		if !waiting {
			since = s.readings
		}
		asked[name] = since
		out.Send(name, &protocol.Echo{})
	}
	s.asked = asked
}

// Answered takes the answer to any echo.
func (s *Shortages) Answered(from string) { delete(s.asked, from) }

// Closed reports whether a committee must take no new payments: a member has told of a shortage, and fewer than a quorum
// are up and have not. So f members cannot close it by lying. One that has left the directory has an empty name.
func (s *Shortages) Closed(id protocol.CommitteeID, members []string, f int) bool {
	short, silent := 0, 0
	for _, name := range members {
		since, waiting := s.asked[name]
		if r := s.reports[name]; r.level != Ample || slices.Contains(r.closed, id) {
			short++
		} else if name == "" || waiting && s.readings-since > lastsFor {
			silent++
		}
	}
	return short > 0 && short+silent > f
}
