package notary_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/closings"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/storage/files"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	shortHorizon = 20 * time.Second
	// closingTime is long enough for a deadline that has passed to be closed, and the closing kept.
	closingTime = 13 * time.Second
)

// An aging is a model whose members have folders, and so close their past. It checks each certificate that the ledger gets.
type aging struct {
	*model
	folders []*memdisk.Disk
	// before, if set, sees each write to a folder, and may fail it.
	before func(member int, op errorfs.Op) error
	// Each member's folder that cannot be listed, and the last day whose closings it has moved away.
	unlistable, moved [protocol.MaxNotaries]string

	verdicts   map[protocol.PaymentID]bool
	answered   map[protocol.PaymentID]protocol.Leaf // Since the last question.
	unarchived int
}

func newAging(t *testing.T, members int) *aging {
	a := &aging{model: newUnfounded(t, members), verdicts: map[protocol.PaymentID]bool{}, answered: map[protocol.PaymentID]protocol.Leaf{}}
	a.heard = a.hear
	a.open = func(i int, openLog notary.OpenLog, nonce protocol.Hash) *notary.Notary {
		c := a.settings(i)
		err := errors.Join(a.folders[i].MkdirAll(c.Data, 0o700), files.SyncDir(a.folders[i], "/"))
		core, failure := notary.Open(c, a.members[i].disk, openLog, nonce, a.disk(i))
		a.check(errors.Join(err, failure))
		return core
	}
	a.folders = make([]*memdisk.Disk, members)
	for i := range members {
		a.wipe(i)
	}
	a.found()
	return a
}

func (a *aging) disk(i int) vfs.FS {
	return errorfs.Wrap(a.folders[i], errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind == errorfs.OpList && a.unlistable[i] != "" && strings.HasPrefix(op.Path, a.unlistable[i]):
			return syscall.EIO
		case a.before == nil || op.Kind.ReadOrWrite() != errorfs.OpIsWrite:
			return nil
		}
		return a.before(i, op)
	}))
}

func (a *aging) settings(i int) *config.Node {
	c := a.config(a.names[i])
	c.Data, c.Archive, c.Horizon.Duration = "/data", "/archive", shortHorizon
	c.Notary = config.NewNotarySettings()
	c.Notary.MovedThrough = a.moved[i]
	return c
}

func (a *aging) check(err error) {
	if a.t.Helper(); err != nil {
		a.t.Fatal(err)
	}
}

func (a *aging) wipe(i int) {
	a.folders[i] = memdisk.New()
	a.newArchive(i)
	a.start(i, memstore.New())
}

// newArchive gives a member an empty disk for its archive.
func (a *aging) newArchive(i int) {
	a.check(errors.Join(a.folders[i].RemoveAll("/archive"), files.MakeDir(a.folders[i], "/archive")))
}

func (a *aging) restart(i int) {
	a.folders[i] = a.folders[i].CrashClone(vfs.CrashCloneCfg{})
	a.start(i, a.members[i].disk.Synced())
}

func (a *aging) hear(_ string, message wire.Value) {
	switch m := message.(type) {
	case *protocol.Unarchived:
		a.unarchived++
	case *protocol.Verdicts:
		for _, leaf := range m.Leaves {
			terms := a.made[leaf.Payment]
			root, ok := leaf.Verdict().Root(terms.Deadline, leaf.Path)
			checks, _ := m.Seal.Checks(root, &a.committee)
			if !ok || checks == nil || !a.verified.All(checks) || leaf.Execute && !terms.Accepted(leaf.Acceptance) {
				a.t.Errorf("a false certificate: %+v", m)
			}
			if before, known := a.verdicts[leaf.Payment]; known && before != leaf.Execute {
				a.t.Errorf("payment %.8s has both verdicts", leaf.Payment)
			}
			a.verdicts[leaf.Payment], a.answered[leaf.Payment] = leaf.Execute, leaf
		}
	}
}

func (a *aging) tellAll(m wire.Value) {
	for _, name := range a.names {
		a.send("ledger", name, m)
	}
}

// A sample is payments of each kind: accepted, declined, and never heard of.
type sample struct{ accepted, aborted []protocol.Terms }

func (a *aging) sample(each int) (s sample) {
	var submits []*protocol.Submit
	for i := range each {
		deadline := a.now.Add(time.Second + time.Duration(i/3)*time.Millisecond)
		accepted, declined := a.terms(deadline), a.terms(deadline)
		s.accepted, s.aborted = append(s.accepted, accepted), append(s.aborted, declined, a.terms(deadline))
		submits = append(submits, a.submit(accepted, true), a.submit(declined, false))
	}
	for _, m := range a.batches(submits, true, 0) {
		a.tellAll(m)
	}
	a.run(time.Second)
	return s
}

// askOf returns how many of a sample's verdicts some members give. Each must be right.
func (a *aging) askOf(s sample, members ...int) int {
	a.t.Helper()
	clear(a.answered)
	a.unarchived = 0
	for _, i := range members {
		a.askAll("ledger", a.names[i], slices.Concat(s.accepted, s.aborted), false)
	}
	a.run(300 * time.Millisecond)
	for id, leaf := range a.answered {
		if leaf.Execute != slices.Contains(s.accepted, a.made[id]) {
			a.t.Errorf("payment %.8s: execute is %v", id, leaf.Execute)
		}
	}
	return len(a.answered)
}

// expectAlone asks one member, with all the others cut off.
func (a *aging) expectAlone(s sample, member int) {
	a.t.Helper()
	a.tamper = func(from, to string, m wire.Value) wire.Value {
		if from != "ledger" && to != "ledger" {
			return nil
		}
		return m
	}
	if got := a.askOf(s, member); got != 3*len(s.accepted) {
		a.t.Errorf("n%d gives %d verdicts of %d; its status is %+v", member, got, 3*len(s.accepted), a.status(member))
	}
	a.tamper = nil
}

func (a *aging) status(i int) notary.Status { return a.members[i].core.Status() }

// churn makes enough blocks for the members to drop all their checkpoints.
func (a *aging) churn() {
	for range statesync.Kept + 1 {
		a.blocks = append(a.blocks, make([][][]byte, statesync.Every)...)
		a.run(10 * time.Millisecond)
	}
	for _, m := range a.members {
		a.check(m.disk.Sync()) // As the real log does before it drops a block.
	}
}

func (a *aging) rows(i int, tables ...store.Table) (n int) {
	for _, table := range tables {
		a.members[i].disk.Scan([]byte{byte(table)}, func([]byte) { n++ })
	}
	return n
}

func (a *aging) closings(i int, dir string) (paths []string) {
	names, _ := a.folders[i].List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, closing.Suffix) {
			paths = append(paths, dir+"/"+name)
		} else {
			paths = append(paths, a.closings(i, dir+"/"+name)...)
		}
	}
	return paths
}

func TestAnyOneMemberAnswersFromItsArchiveWhenThePagesAreGone(t *testing.T) {
	slow.Medium(t)
	for _, members := range []int{1, 4} {
		a := newAging(t, members)
		first := a.sample(300) // With the next, that is more than one block.
		second := a.sample(300)
		a.run(shortHorizon + closingTime)
		a.churn()
		for i := range members {
			if rows := a.rows(i, store.Pages, store.Runs, store.Index, store.Seals, store.Observations, store.Bundles); rows != 1 {
				t.Errorf("n%d still has %d rows of verdicts", i, rows)
			}
			if len(a.closings(i, "/data")) > 0 || len(a.closings(i, "/archive")) == 0 {
				t.Errorf("n%d has not moved its closings", i)
			}
			a.restart(i)
		}
		a.run(time.Second)
		a.expectAlone(first, 0)
		a.expectAlone(second, members-1)

		// A late acceptance changes nothing, even if the clocks go back.
		a.now = first.aborted[1].Deadline.Add(-time.Second)
		a.tellAll(a.submit(first.aborted[1], true))
		a.run(time.Second)
		a.expectAlone(first, 0)
	}
}

func TestAnIdleCommitteeMakesNoClosingsAndNoBlocks(t *testing.T) {
	a := newAging(t, 4)
	a.sample(1)
	a.run(2 * closingTime)
	blocks := len(a.blocks)
	if a.run(3 * closingTime); len(a.blocks) != blocks || len(a.closings(0, "/archive")) != 1 {
		t.Errorf("%d more blocks, and the closings %v", len(a.blocks)-blocks, a.closings(0, "/"))
	}
}

func TestAFarDeadlineKeepsItsVerdictWhileNearerOnesAreClosed(t *testing.T) {
	a := newAging(t, 4)
	far := a.terms(a.now.Add(time.Hour))
	a.tellAll(a.submit(far, true))
	a.sample(1)
	for range 2 {
		a.run(closingTime)
		if a.churn(); a.askOf(sample{accepted: []protocol.Terms{far}}, 0, 1, 2, 3) != 1 {
			t.Fatal("it has no verdict")
		}
		a.now = a.now.Add(time.Hour)
	}
	if rows := a.rows(0, store.Pages); rows != 1 {
		t.Errorf("%d pages are left", rows)
	}
}

// The payment has a fast seal, and the log takes no word of it. A liar closes at once.
func TestNoDeadlineIsClosedWhileTheLogLacksAYes(t *testing.T) {
	a := newAging(t, 4)
	a.tellAll(a.submit(a.terms(a.now.Add(3*time.Second)), true)) // Members close only where there is a verdict.
	a.run(time.Second)
	censor := true
	a.deliver = func(i int) (inputs []input) {
		a.pool = slices.DeleteFunc(a.pool, func(data []byte) bool {
			var e tally.Entry
			return censor && tally.Decode(data, &e) && e.Stance == nil
		})
		deliver := a.deliver
		defer func() { a.deliver = deliver }()
		a.deliver = nil
		return a.fromLog(i)
	}
	paid := a.terms(a.now.Add(time.Second))
	a.tellAll(a.submit(paid, true))
	a.pool = append(a.pool, a.forge(3, tally.Entry{Stance: &tally.Stance{Past: protocol.Never, Close: protocol.Never}}))
	for range 2 * closingTime / (modelBlock / 2) { // No entry may be offered just as a block is made.
		a.stalled = true
		a.run(modelBlock / 2)
		if a.deliver(0); len(a.pool) > 0 {
			a.blocks, a.pool = append(a.blocks, a.pool), nil
		}
	}
	if !a.verdicts[paid.ID()] || len(a.closings(0, "/")) > 0 || a.status(0).Seats[0].Executed != 1 {
		t.Fatalf("verdicts %v, closings %v", a.verdicts, a.closings(0, "/"))
	}
	censor, a.stalled = false, false
	for range 10 { // A member sends an entry again once the log has gone on without it.
		a.blocks = append(a.blocks, nil)
		a.run(time.Second)
	}
	if a.askOf(sample{accepted: []protocol.Terms{paid}}, 0) != 1 || len(a.closings(0, "/")) == 0 {
		t.Error("it was not closed in the end")
	}
}

// The members' Closes are kept from the log, and their clocks go back. A fast seal now would be contradicted when those arrive.
func TestNoMemberVotesOnADeadlineOfWhichItHasSaidClose(t *testing.T) {
	a := newAging(t, 4)
	late := a.sample(1).aborted[1]
	var closes [][]byte
	for a.stalled = true; a.now < late.Deadline.Add(closingTime); a.run(modelBlock) {
		a.blocks, a.pool = append(a.blocks, slices.DeleteFunc(a.pool, func(data []byte) bool {
			var e tally.Entry
			kept := tally.Decode(data, &e) && e.Stance != nil && e.Stance.Close != 0
			if kept {
				closes = append(closes, data)
			}
			return kept
		})), nil
	}
	a.now = late.Deadline.Add(-time.Second)
	a.tellAll(a.submit(late, true))
	a.run(500 * time.Millisecond)
	a.blocks, a.stalled = append(a.blocks, closes), false
	if a.run(closingTime); a.askOf(sample{aborted: []protocol.Terms{late}}, 0) != 1 {
		t.Errorf("no verdict, after %d Closes", len(closes))
	}
}

func TestMembersThatReturnAfterTheHorizonCatchUpAndCopyTheClosings(t *testing.T) {
	slow.Medium(t)
	a := newAging(t, 4)
	var samples []sample
	for i := range 4 {
		a.kill(i)
		for range 2 {
			samples = append(samples, a.sample(2))
			a.run(closingTime)
			a.churn()
		}
		if a.restart(i); i > 0 {
			a.wipe(i)
		}
		// The first that it asks sends false files.
		a.tamper = func(from, _ string, m wire.Value) wire.Value {
			if chunk, ok := m.(*closings.Chunk); ok && from == "n0" && len(chunk.Data) > 0 {
				chunk.Data[len(chunk.Data)-1]++
			}
			return m
		}
		if a.run(2 * time.Second); a.members[i].core.Unready() != nil || a.status(i).Copying != 0 {
			t.Fatalf("n%d: %v; %+v", i, a.members[i].core.Unready(), a.status(i))
		}
		if a.run(5 * time.Second); a.status(i).Copying != 0 || a.rows(i, store.Pages) > 8 {
			t.Fatalf("n%d has %d pages; %+v", i, a.rows(i, store.Pages), a.status(i))
		}
		for _, s := range samples {
			a.expectAlone(s, i)
		}
	}
}

func TestAnArchiveThatIsMissingOrDamagedGivesNoVerdictUntilACopyIsBack(t *testing.T) {
	a := newAging(t, 4)
	s := a.sample(3)
	a.run(closingTime)
	a.sample(3)
	a.run(shortHorizon + closingTime)
	paths := a.closings(0, "/archive")
	whole, err := files.Read(a.folders[0], paths[0])
	other, _ := files.Read(a.folders[0], paths[1])
	a.check(err)
	flipped := slices.Clone(whole)
	flipped[len(flipped)-9] ^= 1
	for name, file := range map[string][]byte{"missing": nil, "cut short": whole[:len(whole)-1], "a bit flipped": flipped, "swapped": other} {
		for _, folder := range a.folders {
			if a.check(files.Replace(folder, paths[0], slices.Clone(file))); file == nil {
				a.check(folder.Remove(paths[0]))
			}
		}
		if got := a.askOf(s, 0, 1, 2, 3); got != 0 || a.unarchived != 4 || !strings.Contains(a.status(2).Archive, "/archive") {
			t.Errorf("%s: %d verdicts, %d refusals, and the status %q", name, got, a.unarchived, a.status(2).Archive)
		}
		a.check(files.Replace(a.folders[2], paths[0], slices.Clone(whole))) // It was n0's. Under the race detector, a write spoils its buffer.
		a.expectAlone(s, 2)
	}
	if a.run(20 * time.Second); a.status(2).Archive != "" {
		t.Error("the alarm stays")
	}
}

func TestFullDisksLoseNothing(t *testing.T) {
	for _, full := range []string{"/archive", "/data/closings"} {
		a := newAging(t, 4)
		a.before = func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, full) && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}
		s := a.sample(2)
		a.run(shortHorizon + closingTime)
		a.churn()
		if a.askOf(sample{accepted: s.accepted}, 0, 1, 2, 3) != 2 || !strings.Contains(a.status(0).Archive, "no space") {
			t.Errorf("with %s full: %d verdicts, and the status %q", full, len(a.answered), a.status(0).Archive)
		}
		if later := a.sample(1); !a.verdicts[later.accepted[0].ID()] {
			t.Errorf("with %s full it decides nothing", full)
		}
		a.before = nil
		if a.run(closingTime); a.status(0).Archive != "" || len(a.closings(0, "/archive")) == 0 {
			t.Errorf("%s has space again, and the status is %q", full, a.status(0).Archive)
		}
		a.expectAlone(s, 0)
	}
}

// Every member loses power at once, just before the n-th write that the last makes to its folder, until it has retired.
func TestThePowerIsCutAtEachStepOfClosingArchivingAndRetiring(t *testing.T) {
	slow.Medium(t)
	for _, members := range []int{1, 4} {
		for step, cut := 0, true; cut; step += members { // Four members take longer, and do the same.
			a, writes := newAging(t, members), 0
			var folders []*memdisk.Disk
			var stores []*memstore.Store
			a.before = func(member int, _ errorfs.Op) error {
				if member == members-1 {
					writes++
				}
				for i := 0; i < members && writes == step+1 && member == members-1; i++ {
					folders, stores = append(folders, a.folders[i].CrashClone(vfs.CrashCloneCfg{})), append(stores, a.members[i].disk.Torn(uint64(step)))
				}
				return nil
			}
			s := a.sample(1)
			cut = false
			for _, later := range []time.Duration{closingTime, shortHorizon, 3 * time.Hour, 3 * time.Hour} {
				a.now = a.now.Add(later)
				for end := a.now.Add(3 * time.Second); a.now < end; a.run(time.Millisecond) {
					if folders != nil && !cut {
						a.folders, cut, end = folders, true, end.Add(8*time.Second)
						for i := range members {
							a.start(i, stores[i])
						}
					}
				}
				a.churn()
			}
			for i := range members {
				if a.expectAlone(s, i); a.status(i).Retired != 1 || t.Failed() {
					t.Fatalf("n%d of %d, after a cut at step %d: %+v", i, members, step, a.status(i))
				}
			}
		}
	}
}

// retire lets the charter run out.
func (a *aging) retire() {
	for range 5 {
		a.now = a.now.Add(time.Hour)
		a.run(4 * time.Second)
	}
}

func TestAnIdleCommitteeRetiresAndCannotBeFoundedAgain(t *testing.T) {
	a := newAging(t, 4)
	s, charter := a.sample(2), a.charters(0).Charters[0]
	a.heard = a.hear
	a.retire()
	for i := range 4 {
		if status := a.status(i); len(status.Seats) != 0 || status.Retired != 1 || a.rows(i, store.OfASeat...) != 0 {
			t.Fatalf("n%d has %d rows of its seat: %+v", i, a.rows(i, store.OfASeat...), status)
		}
	}
	for i := range 4 {
		a.wipe(i)
		for range 2 {
			for j, name := range a.names {
				a.send("wallet", name, &protocol.Found{Committee: a.committee})
				a.send(a.names[(j+1)%4], name, &notary.Founding{Committee: a.committee, Grants: charter.Grants, Founders: charter.Founders})
				a.send(a.names[(j+1)%4], name, &protocol.Charters{Charters: []protocol.Charter{charter}})
			}
			a.run(4 * time.Second)
		}
		if status := a.status(i); len(status.Seats) != 0 || status.Retired != 1 || a.members[i].core.Unready() != nil {
			t.Fatalf("n%d, wiped: %+v", i, status)
		}
		a.expectAlone(s, i)
	}
	if a.askOf(sample{aborted: []protocol.Terms{a.terms(a.now.Add(1000 * time.Hour))}}, 0) != 1 {
		t.Error("its last closing does not cover every deadline")
	}
}

// A wallet remembers only a notary's last answer, and counts from the first committee each time.
func TestOneAnswerNamesEveryRetiredCommitteeOfTheSameMembers(t *testing.T) {
	const generations = 300
	m, disk, ended := newUnfounded(t, 4), memstore.New(), 0
	for c, i := m.committee, 0; i < generations; c.Founded, i = c.Founded.Add(time.Hour), i+1 {
		disk.Write(store.Change{Key: store.Retired.Key(c.ID()), Value: wire.Encode(&protocol.Charter{Committee: c})})
	}
	m.start(0, disk)
	m.heard = func(from string, message wire.Value) {
		if answer, ok := message.(*protocol.Charters); ok && from == "n0" {
			ended = len(answer.Ended)
		}
	}
	if m.found(); ended != generations {
		t.Errorf("it names %d", ended)
	}
}

func TestAMemberThatWasAwayLearnsThatItsCommitteeHasRetired(t *testing.T) {
	a := newAging(t, 4)
	a.members[3].core = nil // Its links do not end, as if the others had another committee in use.
	s := a.sample(1)
	a.retire()
	a.stalled = true
	a.restart(3)
	if a.run(7 * time.Second); a.status(3).Retired != 1 || a.members[3].core.Unready() != nil {
		t.Fatalf("%+v", a.status(3))
	}
	a.expectAlone(s, 3)
}

func TestACommitteeThatIsUsedOrCouldNotBeReplacedDoesNotRetire(t *testing.T) {
	for _, used := range []bool{true, false} {
		a := newAging(t, 4)
		if !used {
			a.kill(3)
		}
		for range 6 {
			if a.now = a.now.Add(time.Hour); used {
				a.sample(1)
			}
			a.run(time.Second)
		}
		if seats := a.status(0).Seats; len(seats) != 1 || seats[0].Charter.Sub(a.now.Time()) < time.Hour {
			t.Errorf("used %v: %+v", used, seats)
		}
	}
}

func TestClocksThatWereAheadStopNoPaymentsForGood(t *testing.T) {
	for _, wrong := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			a := newAging(t, 4)
			a.sample(1)
			for _, skew := range []time.Duration{time.Hour, 0} {
				for _, m := range a.members[:wrong] {
					m.skew, m.wake = skew, 0
				}
				a.run(closingTime)
			}
			paid := a.verdicts[a.sample(1).accepted[0].ID()]
			if ended := len(a.charters(0).Ended) > 0; ended != (wrong == 4) || paid == ended {
				t.Errorf("paid is %v, and ended is %v", paid, ended)
			}
		})
	}
}

func TestMembersThatWouldHaveRetiredAloneCanVoteAgain(t *testing.T) {
	a := newAging(t, 4)
	drain := func(draining bool) {
		for i, m := range a.members {
			c := a.settings(i)
			c.Horizon.Duration, c.Notary = 0, &config.NotarySettings{MaxCommittees: 16, Draining: draining && i < 2}
			m.core.Step(a.now, "", node.Reload{Config: c})
		}
	}
	drain(true)
	a.retire()
	drain(false)
	a.run(time.Second)
	fast := false
	a.heard = func(_ string, m wire.Value) { fast = m.(*protocol.Verdicts).Seal.Fast }
	if a.sample(1); !fast || a.status(0).Seats[0].Charter.Before(a.now.Time()) {
		t.Errorf("fast is %v: %+v", fast, a.status(0))
	}
}

func TestACommitteeIsWoundUpWithOneClosingSealedAndOneNot(t *testing.T) {
	a := newAging(t, 4)
	sealed := a.sample(2)
	a.run(closingTime)
	a.before = func(int, errorfs.Op) error { return syscall.ENOSPC }
	closed := a.sample(2)
	a.run(closingTime)
	a.churn()
	for _, m := range a.members {
		a.check(m.core.WindUp(a.committee.ID()))
	}
	a.run(time.Second)
	a.before = nil
	for i := range a.members {
		a.restart(i)
	}
	for _, s := range []sample{sealed, closed} {
		a.run(time.Second)
		a.askOf(s, 0, 1, 2, 3)
		if a.run(4 * time.Second); len(a.answered) != 6 || !a.answered[s.accepted[0].ID()].Execute || a.answered[s.aborted[1].ID()].Execute {
			t.Errorf("it gives %v", a.answered)
		}
	}
}
