package state_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A line is one node's way to the rows, on which a request waits for the next round.
type line struct {
	rows   *statetest.Rows
	eras   *protocol.Lineage
	now    protocol.Instant
	asked  []func()
	listed int
}

func (l *line) Fence(uint64, func())   {}
func (l *line) Eras() protocol.Lineage { return *l.eras }
func (l *line) Session() uint64        { return 1 }

func (l *line) Do(now protocol.Instant, body wire.Value, done func(*protocol.Reply)) {
	l.asked = append(l.asked, func() {
		reply := l.rows.Answer(now, body)
		if page, ok := reply.Body.(*protocol.Rows); ok {
			l.listed += len(page.Rows)
		}
		done(reply)
	})
}

func (l *line) rounds(n int, ready func(protocol.Instant)) {
	for range n {
		asked := l.asked
		l.now, l.asked = l.now.Add(time.Second), nil
		for _, answer := range asked {
			answer()
		}
		ready(l.now)
	}
}

func (l *line) settle(s *state.Store) {
	l.rounds(200, func(now protocol.Instant) { s.SetTime(now); s.Ready() })
}

// However the follower's reading falls among the writes, a store that starts from its copy has what one that reads every row has.
func TestAWarmStartHasTheRowsThatAColdOneHas(t *testing.T) {
	slow.Medium(t)
	const many = 3000
	warmStarts := 0
	for seed := range uint64(12) {
		random, rows, eras := rand.New(rand.NewPCG(seed, 0)), statetest.NewRows(), protocol.Lineage{{ID: protocol.EraID{1}}}
		settings := state.Settings{Keys: []protocol.Hash{{1}}}
		open := func(warm *state.Copy) (*state.Store, *line) {
			l := &line{rows: rows, eras: &eras}
			s := state.New(settings, l, new(node.Outbox))
			s.Warm = warm
			l.settle(s)
			return s, l
		}
		active, own := open(nil)
		change := func(n, among int) {
			for ; n > 0; n -= 1000 {
				active.Update(func(tx *state.Tx) error {
					for range min(n, 1000) {
						if key := fmt.Sprint(random.IntN(among)); random.IntN(3) == 0 {
							tx.Delete(key)
						} else {
							tx.Put(key, fmt.Append(nil, random.Int()))
						}
					}
					return nil
				}, nil)
				own.settle(active)
			}
		}
		change(2*many, many)
		theirs := &line{rows: rows, eras: &eras}
		follower := state.NewFollower(settings, theirs, new(node.Outbox))
		for step := range 30 {
			change(random.IntN(100), many)
			theirs.rounds(random.IntN(3), follower.Ready)
			switch {
			case step != 20+int(seed)%10:
			case seed%4 == 1: // More than the ledger remembers.
				change(30_000, 1_000_000)
			case seed%4 == 2:
				settings.Keys = []protocol.Hash{{2}, {1}}
				active.Reload(settings)
			case seed%4 == 3:
				eras = append(eras, protocol.Era{ID: protocol.EraID{2}, Began: 1})
				active.Restart()
				own.settle(active)
			}
		}
		warm, read := open(follower.Copy())
		have := slices.Collect(warm.Peek().Scan("", "", false))
		cold, all := open(nil)
		if want := slices.Collect(cold.Peek().Scan("", "", false)); len(want) < many/2 || !reflect.DeepEqual(have, want) {
			t.Errorf("seed %d: the warm start has %d rows, which are not the cold one's %d", seed, len(have), len(want))
		}
		if read.listed < all.listed/2 {
			warmStarts++
		}
	}
	if warmStarts < 3 {
		t.Errorf("only %d starts were spared most of their reading", warmStarts)
	}
}

// The active node may be lost with the ledger, and its standby then has the only copy of the latest tokens.
func TestAStandbyRemembersTheGrantsThatARestoreLoses(t *testing.T) {
	for _, roundsInNewEra := range []int{0, 1, 2, 200} {
		eras, settings := protocol.Lineage{{ID: protocol.EraID{1}}}, state.Settings{Keys: []protocol.Hash{{1}}}
		written := func(value string) *line {
			l := &line{rows: statetest.NewRows(), eras: &eras}
			s := state.New(settings, l, new(node.Outbox))
			l.settle(s)
			s.Update(func(tx *state.Tx) error { tx.Put("op/grant/1", []byte(value)); return nil }, nil)
			l.settle(s)
			return &line{rows: l.rows, eras: &eras}
		}
		backup, theirs := written("old"), written("new")
		follower := state.NewFollower(settings, theirs, new(node.Outbox))
		theirs.rounds(200, follower.Ready)
		theirs.rows, eras = backup.rows, append(eras, protocol.Era{ID: protocol.EraID{2}, Began: 1})
		theirs.rounds(roundsInNewEra, follower.Ready)

		s := state.New(settings, backup, new(node.Outbox))
		s.Warm = follower.Copy()
		seen := s.Followed()
		backup.settle(s)
		has := func(v state.View) string { row, _ := v.Get("op/grant/1"); return string(row.Stated()) }
		if has(s.Peek()) != "old" || len(seen) == 0 || has(seen[0]) != "new" {
			t.Errorf("after %d rounds it has %q, and remembers %d copies", roundsInNewEra, has(s.Peek()), len(seen))
		}
	}
}

func TestAFollowerShowsEachChangeOfAGrant(t *testing.T) {
	eras, settings := protocol.Lineage{{ID: protocol.EraID{1}}}, state.Settings{Keys: []protocol.Hash{{1}}}
	ours := &line{rows: statetest.NewRows(), eras: &eras}
	theirs := &line{rows: ours.rows, eras: &eras}
	s, follower := state.New(settings, ours, new(node.Outbox)), state.NewFollower(settings, theirs, new(node.Outbox))
	var shown string
	follower.Grants = func(id string, before, after state.View) {
		was, _ := before.Get("op/grant/" + id)
		is, _ := after.Get("op/grant/" + id)
		if string(was.Value) != string(is.Value) {
			shown += id + ":" + string(was.Value) + ">" + string(is.Value) + " "
		}
	}
	ours.settle(s)
	for _, value := range []string{"old", "new"} {
		s.Update(func(tx *state.Tx) error {
			tx.Put("op/grant/1", []byte(value))
			tx.Put("op/keys/1", []byte(value))
			return nil
		}, nil)
		ours.settle(s)
		theirs.rounds(200, follower.Ready)
	}
	if shown != "1:>old 1:old>new " {
		t.Errorf("it has shown %q", shown)
	}
}
