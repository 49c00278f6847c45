package fastpath

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

func newPath() (*Path[int], protocol.Instant) {
	var committee protocol.Committee
	for i := range byte(4) {
		committee.Members = append(committee.Members, firms.Member(protocol.KeyFromSeed([32]byte{i}).Public()))
	}
	return New[int](&committee, 0, protocol.KeyFromSeed([32]byte{}), new(protocol.Verified)), protocol.Instant(0).Add(time.Hour)
}

func TestABatchIsGivenUpOnceAMemberIsKnownToFail(t *testing.T) {
	for name, fault := range map[string]func(*Path[int], protocol.Votes){
		"lost": func(p *Path[int], _ protocol.Votes) { p.Lost(1) },
		"forged": func(p *Path[int], own protocol.Votes) {
			for own.Member = 1; own.Member < 4; own.Member++ {
				p.Hear(protocol.Instant(0).Add(time.Hour), own.Member, &own)
			}
		},
	} {
		p, now := newPath()
		own := p.Vote(now, protocol.Hash{}, []*Batch[int]{{Root: protocol.Hash{1}, Caller: "wallet", Began: now}})
		if p.Ready(now); len(p.GivenUp()) != 0 {
			t.Fatal("it was given up with no cause")
		}
		fault(p, *own)
		if p.Ready(now); len(p.GivenUp()) != 1 || len(p.GivenUp()) != 0 || p.Patience("other") != 0 {
			t.Errorf("%s: it should be given up at once, and only once", name)
		}
	}
}

func TestNobodyWaitsForVotesWhileMostCallersFail(t *testing.T) {
	p, now := newPath()
	fail := func(first, callers int) {
		for i := first; i < first+callers; i++ {
			p.Vote(now, protocol.Hash{}, []*Batch[int]{{Root: protocol.Hash{byte(i)}, Caller: fmt.Sprint(i), Began: now}})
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
