package fastpath

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/firms"
	"example.com/relay/protocol"
)

func TestNobodyWaitsForVotesWhileMostCallersFail(t *testing.T) {
	var committee protocol.Committee
	for i := range byte(4) {
		committee.Members = append(committee.Members, firms.Member(protocol.KeyFromSeed([32]byte{i}).Public()))
	}
	p, now := New[int](&committee, 0, protocol.KeyFromSeed([32]byte{}), new(protocol.Verified)), protocol.Instant(0).Add(time.Hour)
	fail := func(first, callers int) {
		for i := first; i < first+callers; i++ {
			p.Vote(protocol.Hash{}, []*Batch[int]{{Root: protocol.Hash{byte(i)}, Caller: fmt.Sprint(i), Began: now}})
		}
		now = now.Add(MostWait)
		p.Ready(now)
	}
	fail(0, severalCallers-1)
	if p.Patience("0") != 0 || p.Patience("other") == 0 {
		t.Error("a few callers that fail should hurry only themselves")
	}
	fail(severalCallers, 1)
	if p.Patience("other") != 0 {
		t.Error("another caller must find out for itself that a member does not vote")
	}
	p.Ready(now.Add(life))
	if p.Patience("other") == 0 {
		t.Error("the hurry outlasts the failures")
	}
}
