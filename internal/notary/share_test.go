package notary_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// newArchived returns four members that each have two closings in their archives, and the payments of the first.
func newArchived(t *testing.T) (*aging, sample) {
	a := newAging(t, 4)
	s := a.sample(2)
	a.run(closingTime)
	a.sample(2)
	a.run(shortHorizon + closingTime)
	if a.churn(); len(a.closings(0, "/archive")) != 2 {
		t.Fatalf("set-up: %v", a.closings(0, "/"))
	}
	return a, s
}

func (a *aging) flip(i int, path string) {
	file, err := files.Read(a.folders[i], path)
	a.check(err)
	file[len(file)-9] ^= 1
	a.check(files.Replace(a.folders[i], path, file))
}

func (a *aging) ready(i int) bool { return a.members[i].core.Unready() == nil }

// untilReady stops at the very first moment.
func (a *aging) untilReady(i int, within time.Duration) {
	a.t.Helper()
	for end := a.now.Add(within); !a.ready(i); a.run(time.Millisecond) {
		if a.now > end {
			a.t.Fatalf("n%d: %v", i, a.members[i].core.Unready())
		}
	}
}

func TestDisksThatAreLostInTurnLoseNoClosing(t *testing.T) {
	slow.Medium(t)
	for name, lose := range map[string]func(*aging, int){
		"both disks":   (*aging).wipe,
		"the archive":  func(a *aging, i int) { a.newArchive(i); a.restart(i) },
		"one file":     func(a *aging, i int) { a.restart(i); a.check(a.folders[i].Remove(a.closings(i, "/archive")[0])) },
		"a bit of one": func(a *aging, i int) { a.flip(i, a.closings(i, "/archive")[0]); a.restart(i) },
		"the archive, while it runs": func(a *aging, i int) {
			a.newArchive(i)
			a.run(shortHorizon/4 + time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s := newArchived(t)
			for i := range 4 {
				lose(a, i)
				if a.untilReady(i, 2*time.Second); len(a.closings(i, "/")) < 2 {
					t.Errorf("n%d is ready with %v", i, a.closings(i, "/"))
				}
			}
			for i := range 4 {
				a.expectAlone(s, i)
			}
		})
	}
}

func TestAMemberNeitherVotesNorIsReadyUntilItHasItsClosings(t *testing.T) {
	slow.Medium(t)
	for name, hinder := range map[string]func(*aging){
		"it cannot list its own":        func(a *aging) { a.restart(0); a.unlistable[0] = "/archive" },
		"the others cannot list theirs": func(a *aging) { a.wipe(0); copy(a.unlistable[1:], []string{"/archive", "/archive", "/archive"}) },
	} {
		a, s := newArchived(t)
		hinder(a)
		votes := 0
		a.tamper = func(from, _ string, m wire.Value) wire.Value {
			if v, ok := m.(*protocol.Votes); ok && v.Fast && from == "n0" {
				votes++
			}
			return m
		}
		a.run(time.Minute)
		a.sample(1)
		a.members[1].core.AskPeers(protocol.Hash{1})
		if a.run(time.Second); votes > 0 || a.ready(0) || a.status(0).Seats[0].CaughtUp || a.members[1].core.MayStop() == nil {
			t.Errorf("%s: %d votes, and %+v", name, votes, a.status(0))
		}
		clear(a.unlistable[:])
		a.untilReady(0, 20*time.Second)
		if a.sample(1); votes == 0 {
			t.Errorf("%s: it never votes again", name)
		}
		a.expectAlone(s, 0)
	}
}

func TestAMemberThatSendsSlowlyDoesNotKeepAnotherFromCatchingUp(t *testing.T) {
	a, s := newArchived(t)
	var asked *closings.Fetch
	a.tamper = func(_, to string, m wire.Value) wire.Value {
		if fetch, ok := m.(*closings.Fetch); ok && to == "n1" {
			asked = fetch
			return nil
		}
		return m
	}
	a.wipe(0)
	for range 4 {
		if a.run(3 * time.Second); asked != nil {
			chunk := &closings.Chunk{Fetch: *asked, Size: 500 << 20, Data: make([]byte, 1<<20)}
			chunk.Span.Until = protocol.Never
			a.send("n1", "n0", chunk)
		}
	}
	a.untilReady(0, 0)
	a.expectAlone(s, 0)
}

func TestWhatAnOperatorHasMovedAwayIsNotCopiedAgain(t *testing.T) {
	a, _ := newArchived(t)
	a.moved[0] = a.now.Time().Format(time.DateOnly)
	a.newArchive(0)
	a.restart(0)
	if a.run(closingTime); len(a.closings(0, "/")) > 0 || !a.ready(0) || a.status(0).Archive != "" {
		t.Errorf("it has %v: %+v", a.closings(0, "/"), a.status(0))
	}
}

func TestAMemberDoesWithoutAClosingThatNobodyHasUntilSomebodyDoes(t *testing.T) {
	a, s := newArchived(t)
	path := a.closings(3, "/archive")[0]
	file, err := files.Read(a.folders[3], path)
	a.check(err)
	for i := range 4 {
		a.newArchive(i)
	}
	later := a.sample(1)
	a.run(closingTime)
	a.wipe(1)
	if a.untilReady(1, 2*time.Second); !strings.Contains(a.status(1).Archive, "no member has given it") {
		t.Errorf("it raises no alarm: %+v", a.status(1))
	}
	a.expectAlone(later, 1)
	a.check(files.MakeDir(a.folders[3], a.folders[3].PathDir(path)))
	a.check(files.Replace(a.folders[3], path, slices.Clone(file)))
	a.run(closingTime)
	a.expectAlone(s, 1)
}

func TestANotaryThatHasLostItsKeyStillCopiesItsOldCommitteesClosings(t *testing.T) {
	a, s := newArchived(t)
	identity, member := a.keys["n0"], a.network.Member("n0")
	a.keys["n0"] = keyOf("replaced")
	member.Key, member.Firm = a.keys["n0"].Public(), firms.Entry(identity, a.keys["n0"].Public())
	a.check(a.network.Index())
	a.wipe(0)
	if a.untilReady(0, 2*time.Second); len(a.closings(0, "/")) != 2 || len(a.status(0).Seats) != 0 {
		t.Fatalf("it is ready with %v: %+v", a.closings(0, "/"), a.status(0))
	}
	a.members[0].core.Step(a.now, "", node.Reload{Config: a.settings(0)})
	later := a.sample(1)
	if a.run(2 * closingTime); !a.ready(0) || a.status(0).Archive != "" {
		t.Errorf("%v: %+v", a.members[0].core.Unready(), a.status(0))
	}
	a.expectAlone(s, 0)
	a.expectAlone(later, 0)
}

func TestAHugeClosingIsCopiedOnlyIfMoreThanFOfferIt(t *testing.T) {
	slow.Medium(t)
	for _, offering := range [][]string{{"n1"}, {"n1", "n2"}} {
		a, _ := newArchived(t)
		goesOn := false
		a.tamper = func(from, _ string, m wire.Value) wire.Value {
			switch m := m.(type) {
			case *closings.Fetch:
				goesOn = goesOn || m.Offset > 0
			case *closings.Chunk:
				if m.Size, m.Data = 900<<20, nil; m.Offset == 0 && slices.Contains(offering, from) {
					m.Data = make([]byte, 1<<20)
				}
			}
			return m
		}
		a.wipe(0)
		if a.run(7 * time.Second); goesOn != (len(offering) > 1) {
			t.Errorf("when %v offer it, it asks for more: %v", offering, goesOn)
		}
	}
}

func TestAHugeClosingGoesToTheDiskAsItIsCopied(t *testing.T) {
	slow.Medium(t)
	a, _ := newArchived(t)
	const sent = 40 << 20
	var reached uint64
	a.tamper = func(_, _ string, m wire.Value) wire.Value {
		switch m := m.(type) {
		case *closings.Fetch:
			if reached = max(reached, m.Offset); reached >= sent {
				return nil
			}
		case *closings.Chunk:
			m.Size, m.Data = 900<<20, make([]byte, 1<<20)
		}
		return m
	}
	a.wipe(0)
	a.run(12 * time.Second)
	if info, err := a.folders[0].Stat("/data/closings/gathered.new"); reached != sent || err != nil || info.Size() < sent-16<<20 {
		t.Errorf("after %d bytes, too few are on the disk: %v", reached, err)
	}
}
