package notary

import (
	"fmt"
	"log/slog"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary/committee/windup"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// This file freezes a seat for good, so that package windup can decide its payments without the log.

// WindUp is an operator's word that a committee is to end. The seat shows WoundUp once that is durable.
func (n *Notary) WindUp(committee protocol.CommitteeID) error {
	s := n.seat(committee)
	if s == nil {
		return fmt.Errorf("it has no seat on committee %s", committee)
	}
	if !s.frozen {
		slog.Warn("winding up a committee, on the operator's word", "committee", s.id)
		s.disk.Write(store.Change{Key: store.Frozen.Key(s.id), Value: []byte{1}})
		s.freeze()
		s.log.Stop() // From a log that ran on, members that lose their stores could make a quorum that has forgotten its votes.
	}
	return nil
}

// freeze is a halt that no restart ends. A member that has halted files no page, saves no observation and casts no vote.
func (s *seat) freeze() {
	if s.frozen = true; !s.fork.halted {
		s.stopDeciding(s.count.Position())
	}
	s.afterSync(func() {
		s.winding = windup.New(windup.Member{
			Committee: s.committee, Names: s.names, Place: s.me, Key: s.key, Life: s.nonce,
			Disk: s.disk, Out: &s.out, AfterSync: s.afterSync, Holds: s.holds, Affords: s.affords, Blocks: s.log, Epochs: s.epochs(),
		})
	})
}

// tellWoundUp is a chore. It goes on for good, since only the store knows, and any member may lose that.
func (s *seat) tellWoundUp() {
	if s.justCalled() {
		s.broadcast(&WoundUp{s.within})
	}
}

func (s *seat) hearWoundUp(member int) {
	was := s.deserted()
	if s.quitters |= 1 << member; !was && s.deserted() && !s.frozen {
		s.disk.Write(store.Change{Key: store.Deserted.Key(s.id), Value: []byte{1}})
		s.afterSync(func() {})
		slog.Warn(`other members have wound a committee up, and its payments may need this one's word: see "Wind up a committee" in the notary's guide`, "committee", s.id)
	}
}

// deserted reports whether so many others have wound the committee up that the rest are no quorum. The member does not
// freeze on their word: its own would then count, and only its operator can tell whether a better store is to be had.
// But it neither catches up nor helps another to: those that are frozen flush nothing, so a sealed verdict could be missed.
func (s *seat) deserted() bool { return believed(s.committee, s.quitters) }

// askWinding is for ledgers alone, since each payment costs a row.
func (s *seat) askWinding(caller string, terms *protocol.Terms) {
	if sealed := s.position().Sealed; s.winding != nil && (sealed == 0 || terms.Deadline > sealed) && s.network.Is(caller, config.Replica) && terms.Deadline.Sub(s.now) < reach {
		s.winding.Ask(caller, terms)
	}
}

// holds says nothing of a payment whose page is damaged, or is from half a snapshot: that may hide a page of the member's own branch.
func (s *seat) holds(id protocol.PaymentID, deadline protocol.Instant) *windup.Testimony {
	if s.unfilled {
		return &windup.Testimony{Lost: true}
	}
	number, last := s.archive.Find(id, deadline), s.lastPage()
	switch {
	case number != 0:
	case deadline <= s.position().Sealed && deadline > 0:
		return nil // Its page may be gone, and its closing answers for it.
	case deadline <= s.unbroken.Closed && deadline > 0:
		return &windup.Testimony{Filed: true}
	default:
		acceptance, declined := s.observer.SavedAnswer(id, deadline)
		return &windup.Testimony{Acceptance: acceptance, Clear: !declined && s.vetted()}
	}
	page := s.archive.Load(number)
	if page == nil {
		s.missing(number)
	}
	if page == nil || number > last {
		return nil
	}
	t := &windup.Testimony{Filed: true}
	if line := slices.Index(page.Verdicts(), protocol.Verdict{Payment: id, Execute: true}); line >= 0 {
		t.Acceptance, t.Clear = page.Acceptance(line), s.vetted()
	}
	return t
}

func (s *seat) vetted() bool { return s.disk.Get(store.Vetted.Key(s.id)) != nil }

// epochs returns those that the votes in its last blocks may name. One that began after the count's checkpoint has an empty page.
func (s *seat) epochs() []protocol.Hash {
	epochs := []protocol.Hash{s.count.EpochHistory}
	for number := s.lastPage(); number > s.count.Pages; number-- {
		if p := s.archive.Load(number); p != nil && len(p.Verdicts()) == 0 {
			epochs = append(epochs, p.History)
		}
	}
	return epochs
}

// affords lets each ledger have its share of the ration, once the disk is at its floor. A ledger can make payments up.
func (s *seat) affords(replica string) bool {
	if s.gauge.Level != space.AtFloor {
		s.rulings.Renew()
		return true
	}
	s.rulings.SetSize(int(s.gauge.Last.Floor() / verdictBytes))
	return s.rulings.Take(s.network, replica)
}
