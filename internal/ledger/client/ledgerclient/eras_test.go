package ledgerclient

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

func sent[T any](out *node.Outbox) (all []T) {
	for _, e := range out.Take().Send {
		if m, ok := e.Message.(T); ok {
			all = append(all, m)
		}
	}
	return all
}

func TestALedgerThatLiesCannotHaveItsCallerStartAfreshAtWill(t *testing.T) {
	var out node.Outbox
	c, now, changes := New(&config.Ledger{Replicas: []string{"L/0"}}, &out), protocol.Instant(1e15), 0
	c.OnEra = func(protocol.Lineage, bool) { changes++ }
	answer := func(id protocol.EraID) {
		if c.Ready(now); len(sent[*protocol.GetEras](&out)) > 0 {
			c.Step(now, "L/0", &protocol.Eras{Eras: []protocol.Era{{ID: id}}})
		}
	}
	for i := range byte(100) {
		c.Step(now, "L/0", &protocol.Leading{Term: 1, Era: protocol.EraID{1, i}})
		answer(protocol.EraID{1, i})
	}
	if changes != 1+eraBurst {
		t.Errorf("it started afresh %d times", changes)
	}
	now = now.Add((eraSeconds + 1) * time.Second)
	if answer(protocol.EraID{1, 99}); c.Era() != (protocol.EraID{1, 99}) {
		t.Error("it never comes to the last era")
	}
}

func TestHeadsOutlastARestartUnlessTheirFileIsDamaged(t *testing.T) {
	network := &config.Directory{Ledgers: []config.Ledger{{ID: "L"}}, Members: []config.Member{{Name: "L/0", Role: config.Replica, Ledger: "L", Key: protocol.PublicKey{1}}}}
	if err := network.Index(); err != nil {
		t.Fatal(err)
	}
	disk, head := vfs.NewMem(), protocol.Head{Era: protocol.EraID{1}, Index: 7}
	// start returns what a new process shows, and then tells it of a head.
	start := func() protocol.Head {
		var out node.Outbox
		s := NewSet(network, &out)
		defer s.KeepHeads(disk, "")()
		s.Of("L")
		s.Step(1, "L/0", &protocol.Leading{Term: 1, Era: head.Era})
		s.Step(1, "L/0", &head)
		return sent[*protocol.Witness](&out)[0].Seen
	}
	if first, second := start(), start(); first != (protocol.Head{}) || second != head {
		t.Errorf("it showed %+v, and then %+v", first, second)
	}
	data, _ := files.Read(disk, headsFile)
	data[len(data)/2] ^= 1
	if err := files.Replace(disk, headsFile, data); err != nil || start() != (protocol.Head{}) {
		t.Errorf("it showed a head from a damaged file, or %v", err)
	}
}

func TestACommandOfOneEraIsNotSentInTheNext(t *testing.T) {
	var out node.Outbox
	c := New(&config.Ledger{Replicas: []string{"L/0"}}, &out)
	begin := func(era protocol.EraID) []*protocol.Request {
		out.Take()
		c.Step(1, "L/0", &protocol.Leading{Term: 1, Era: era})
		c.Step(1, "L/0", &protocol.Eras{Eras: []protocol.Era{{ID: era}}})
		c.Ready(1)
		return sent[*protocol.Request](&out)
	}
	begin(protocol.EraID{1})
	var replies []*protocol.Reply
	c.DoInEra(1, &protocol.Administer{Act: protocol.Unfreeze}, func(r *protocol.Reply) { replies = append(replies, r) })
	if len(begin(protocol.EraID{1})) != 1 {
		t.Error("it is not repeated to a new leader")
	}
	if again := begin(protocol.EraID{2}); len(again) > 0 || len(replies) != 1 || replies[0] != nil || c.Pending() > 0 {
		t.Errorf("a new era is sent %d requests, and the replies are %v", len(again), replies)
	}
}

func TestHeadsThatCouldNotBeWrittenAreWrittenAgain(t *testing.T) {
	var out node.Outbox
	disk, s := vfs.NewMem(), NewSet(nil, &out)
	s.all = []*Client{New(&config.Ledger{ID: "L"}, &out)}
	s.KeepHeads(disk, "late")
	s.all[0].history.unsaved = true
	for now := protocol.Instant(1e15); now <= 2e15; now += 1e15 {
		s.saveHeads(now)
		for _, job := range out.Take().Jobs {
			_, _ = job() // It reports nothing.
		}
		if err := disk.MkdirAll("late", 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := files.Read(disk, "late/"+headsFile); err != nil {
		t.Error(err)
	}
}
