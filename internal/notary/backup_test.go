package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/lab/memstore"
	"example.com/relay/protocol"
)

// backUp uses the member's own folder as the other machine.
func (a *aging) backUp(i int) (copied int) {
	a.check(a.folders[i].MkdirAll("/data/store", 0o700))
	pass, err := notary.Backup(a.settings(i), a.folders[i], "/backup")
	a.check(err)
	copied, err = pass()
	a.check(err)
	return copied
}

func (a *aging) restore(i int) {
	if _, err := notary.Restore(a.settings(i), a.folders[i], "/backup"); err == nil {
		a.t.Error("a notary with a store was restored")
	}
	a.check(a.folders[i].RemoveAll("/data"))
	a.check(a.folders[i].RemoveAll("/archive"))
	_, err := notary.Restore(a.settings(i), a.folders[i], "/backup")
	a.check(err)
	a.start(i, memstore.New())
}

// In the end every member is restored at once, the log is gone, and a wallet asks for the same committee again.
func TestRestoredNotariesNeverContradictWhatTheySignedAfterTheBackup(t *testing.T) {
	for _, members := range []int{1, 4} {
		a := newAging(t, members)
		everyone := []int{0, 1, 2, 3}[:members]
		before := a.sample(2)
		a.run(closingTime)
		for i := range members {
			if first, second := a.backUp(i), a.backUp(i); first != 1 || second != 0 {
				t.Fatalf("backups copied %d closings and then %d", first, second)
			}
		}
		after := a.sample(2)
		if members > 1 {
			a.restore(0)
			if a.run(2 * time.Second); a.members[0].core.Unready() != nil || a.askOf(after, 0) != 6 {
				t.Errorf("one that is restored alone does not catch up: %+v", a.status(0))
			}
			a.backUp(0)
		}
		a.blocks, a.pool, a.floor = nil, nil, 0
		a.stalled = members > 1 // As the real log is, while its members are unfilled.
		for i := range members {
			a.restore(i)
			a.send("wallet", a.names[i], &protocol.Found{Committee: a.committee})
		}
		a.run(closingTime)
		a.expectAlone(before, 0)
		if seats := a.status(0).Seats; a.askOf(after, everyone...) != 0 || len(seats) > 0 && !seats[0].Unfilled {
			t.Errorf("%d members begin again: %+v", members, a.status(0))
		}
	}
}
