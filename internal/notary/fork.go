package notary

import (
	"log/slog"

	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
)

// No payment gets two verdicts even if the log forks, whatever the engine does wrong:
//
//   - A member counts the signed observations itself, and one branch of the log gives a payment one verdict.
//   - Whatever it signs names its branch: the root of a page, and each entry, cover the digest of the log.
//   - It endorses a page only once that is on its disk, and never follows a branch without it.
//   - A member that may have lost its disk finds the sealed branch from its peers (rejoin.go).
//
// Two quorums share a member that keeps these rules, so all sealed pages lie on one branch.
// If that branch has a quorum it goes on deciding. This file is what the members do on
// finding that they have parted. lab/models/fork.pml checks the rules.

// fork is what a member knows of other branches.
type fork struct {
	halted bool
	// apart holds, for each member on another branch, the height at which it last showed that.
	apart  [protocol.MaxNotaries]uint64
	logged [protocol.MaxNotaries]bool
}

// halt is for when the log would replace a page on the disk. The count is of no more use,
// so until the next start the seat signs only the pages that a quorum has (stranded.go). It is given where the count last matched the disk.
func (s *seat) halt(cause string, matched statesync.Position) {
	s.stopDeciding(matched)
	slog.Error("the committee's log has forked from this member's disk, so it will decide nothing more",
		"committee", s.id, "shown_by", cause, "height", s.count.Height)
}

func (s *seat) stopDeciding(matched statesync.Position) {
	s.fork.halted, s.unbroken = true, matched
	s.snapshots.Stop()
}

// compare takes note of a member's digest of the log up to some height. It only raises an alarm, since the member may lie.
func (s *seat) compare(member int, height uint64, history protocol.Hash) {
	f, own := &s.fork, s.count.History(height)
	switch {
	case history == protocol.Hash{}, own == protocol.Hash{}, height < f.apart[member]:
	case history == own:
		f.apart[member] = 0
	default:
		f.apart[member] = height
		if !f.logged[member] {
			f.logged[member] = true
			slog.Error("a member is on another branch of the committee's log, or lies; payments may stay undecided",
				"committee", s.id, "member", s.names[member], "height", height, "theirs", history, "ours", own)
		}
	}
}

func (s *seat) dissenters() (names []string) {
	for member, name := range s.names {
		if s.fork.apart[member] != 0 {
			names = append(names, name)
		}
	}
	return names
}
