package notary_test

import (
	"testing"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// backUp uses the member's own folder as the other machine.
func (a *aging) backUp(i int) (copied int) {
	r, err := a.backupPass(i, 0)()
	a.check(err)
	return r.Copied
}

func (a *aging) backupPass(i, reread int) func() (closing.Mirrored, error) {
	a.check(a.folders[i].MkdirAll("/data/store", 0o700))
	pass, err := notary.Backup(a.settings(i), a.disk(i), nil, "/backup", reread)
	a.check(err)
	return pass
}

func (a *aging) restore(i int) {
	if _, err := notary.Restore(a.settings(i), a.folders[i], nil, "/backup"); err == nil {
		a.t.Error("a notary with a store was restored")
	}
	a.check(a.folders[i].RemoveAll("/data"))
	a.newArchive(i)
	_, err := notary.Restore(a.settings(i), a.folders[i], nil, "/backup")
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

func TestABackupMendsWhatItsDiskHasLostOrDamaged(t *testing.T) {
	for _, reread := range []int{0, 1} {
		a, _ := newArchived(t)
		pass := a.backupPass(0, reread)
		_, err := pass()
		a.check(err)
		paths, seat := a.closings(0, "/backup"), "/backup/seat-"+a.committee.ID().String()
		a.flip(0, paths[0])
		a.flip(0, seat)
		a.check(a.folders[0].Remove(paths[1]))
		if r, err := pass(); err != nil || r != (closing.Mirrored{Copied: 1, Mended: 1}) {
			t.Errorf("reading %d bytes: %+v, %v", reread, r, err)
		}
		a.restore(0)
		if r, err := a.backupPass(0, reread)(); err != nil || r.Unread != reread {
			t.Errorf("reading %d bytes, it vouches for more than it has read: %+v, %v", reread, r, err)
		}
	}
}

func TestABackupThatMayLackClosingsFails(t *testing.T) {
	slow.Medium(t)
	for name, harm := range map[string]func(*aging){
		"not mounted":      func(a *aging) { a.check(a.folders[0].RemoveAll("/archive")) },
		"a failed listing": func(a *aging) { a.unlistable[0] = "/archive/" },
		"a lost file":      func(a *aging) { a.check(a.folders[0].Remove(a.closings(0, "/archive")[0])) },
	} {
		a, _ := newArchived(t)
		harm(a)
		if r, err := a.backupPass(0, 0)(); err == nil {
			t.Errorf("%s: the backup passes, with %+v", name, r)
		}
	}
}
