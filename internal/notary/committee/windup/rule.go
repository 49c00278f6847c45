package windup

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

var (
	errForked   = errors.New("f+1 members have filed each verdict")
	errUnsigned = errors.New("too few other members have signed the same verdict")
	errUnagreed = errors.New("too few other members take part in agreeing on a verdict")
	errNoSpace  = errors.New("this member's disk is too full to record a verdict")
)

// A hearing adds up what the members have testified of one payment.
type hearing struct {
	f                                      int
	filedExecute, filedAbort, yes, leaning int
	clear, shown                           int
	absent                                 uint64 // The set of those that are silent or lost.
	silent, lost                           []string
}

// hear takes each member's testimony, or nil where there is none, and the set of those whose yes is in an exhibit.
func hear(f int, names []string, said []*Testimony, shown uint64) *hearing {
	h := &hearing{f: f}
	for member, t := range said {
		switch {
		case t == nil:
			h.silent = append(h.silent, names[member])
		case t.Lost:
			h.lost = append(h.lost, names[member])
		case t.Filed && t.Acceptance != nil:
			h.filedExecute, h.yes = h.filedExecute+1, h.yes+1
		case t.Filed:
			h.filedAbort++
		case t.Acceptance != nil:
			h.yes++
		}
		if t != nil && t.Leans && !t.Filed {
			h.leaning++
		}
		if t == nil || t.Lost {
			h.absent |= 1 << member
		} else if t.Clear {
			h.clear++
		}
	}
	h.shown = bits.OnesCount64(shown & h.absent)
	slices.Sort(h.silent) // Members are in order of key, which means nothing to an operator.
	slices.Sort(h.lost)
	return h
}

// mayAbort reports whether no certificate to execute can exist, whatever the silent members hold. One from a page
// would be filed at f+1 sound members, and a fast seal needs the yes of all.
func (h *hearing) mayAbort() bool {
	return max(h.filedExecute, len(h.lost))+len(h.silent) <= h.f && h.yes <= h.f
}

// takesExhibits reports whether a member has filed the verdict to execute, and no certificate to abort can exist.
// A quorum is clear, and every seal has a sound member of that among its signers. The exhibits then need only show that the acceptance was in time.
func (h *hearing) takesExhibits() bool { return h.filedExecute > 0 && h.clear > 2*h.f }

// rule returns the verdict that no certificate can contradict.
//
// A page with a seal is on the disks of f+1 sound members, and so is a yes with a fast seal. So a verdict that f+1
// have filed stands, and otherwise the payment executes just if f+1 say yes. One of those saw the acceptance in time.
// A member that is silent may hold anything. If that could change the verdict, those who hear it would sign
// the other, and neither might get a seal. So there is then none, until a quorum lean to an abort that is safe.
func (h *hearing) rule() (execute bool, err error) {
	switch f, unknown := h.f, len(h.silent); {
	case len(h.lost) > f:
		return false, fmt.Errorf("more than f members have lost their stores: %s", strings.Join(h.lost, ", "))
	case h.filedExecute > f && h.filedAbort > f:
		return false, errForked
	case h.filedAbort+unknown <= f && h.yes > f, h.takesExhibits() && h.yes+h.shown > f:
		return true, nil
	case h.filedExecute+unknown <= f && (h.filedAbort > f || h.yes+unknown <= f), h.mayAbort() && h.leaning+h.filedAbort > 2*f:
		return false, nil
	}
	return false, fmt.Errorf("it needs the word of %s", strings.Join(h.silent, ", "))
}
