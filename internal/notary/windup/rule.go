package windup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	errForked   = errors.New("f+1 members have filed each verdict")
	errUnsigned = errors.New("too few other members have signed the same verdict")
	errNoSpace  = errors.New("this member's disk is too full to record a verdict")
)

// rule returns the verdict that no certificate can contradict, given what each member has testified, or nil where it has not.
//
// A page with a seal is on the disks of f+1 sound members, and so is a yes with a fast seal. So a verdict that f+1
// have filed stands, and otherwise the payment executes just if f+1 say yes. One of those saw the acceptance in time.
// A member that is silent may hold anything, so there is a verdict only if nothing that it holds could change it.
func rule(f int, names []string, said []*Testimony) (execute bool, err error) {
	var filedExecute, filedAbort, yes int
	var silent, lost []string
	for member, t := range said {
		switch {
		case t == nil:
			silent = append(silent, names[member])
		case t.Lost:
			lost = append(lost, names[member])
		case t.Filed && t.Acceptance != nil:
			filedExecute, yes = filedExecute+1, yes+1
		case t.Filed:
			filedAbort++
		case t.Acceptance != nil:
			yes++
		}
	}
	slices.Sort(silent) // Members are in order of key, which means nothing to an operator.
	slices.Sort(lost)
	switch unknown := len(silent); {
	case len(lost) > f:
		return false, fmt.Errorf("more than f members have lost their stores: %s", strings.Join(lost, ", "))
	case filedExecute > f && filedAbort > f:
		return false, errForked
	case filedAbort+unknown <= f && yes > f:
		return true, nil
	case filedExecute+unknown <= f && (filedAbort > f || yes+unknown <= f):
		return false, nil
	}
	return false, fmt.Errorf("it needs the word of %s", strings.Join(silent, ", "))
}
