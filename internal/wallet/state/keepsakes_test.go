package state_test

import (
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

// passOn has a node lose its key, another take over from its successor, and the successor start again.
func passOn(t *testing.T, warm bool) {
	rows, eras := statetest.NewRows(), protocol.Lineage{{ID: protocol.EraID{1}}}
	open := func(settings state.Settings, from *state.Copy) *state.Store {
		l := &line{rows: rows, eras: &eras}
		s := state.New(settings, l, new(node.Outbox))
		s.Warm = from
		l.settle(s)
		s.Update(func(tx *state.Tx) error { tx.Put("a", []byte{1}); return nil }, func(err error) { want(t, err, nil) })
		l.settle(s)
		return s
	}
	lost, keepsake := protocol.Hash{1}, protocol.Hash{11}
	open(state.Settings{Keys: []protocol.Hash{lost}, Keepsakes: []protocol.Hash{keepsake}}, nil)
	successor := state.Settings{Keys: []protocol.Hash{{2}, lost}, Keepsakes: []protocol.Hash{{12}}}
	open(successor, nil)

	if warm {
		l := &line{rows: rows, eras: &eras}
		follower := state.NewFollower(successor, l, new(node.Outbox))
		if l.rounds(10, follower.Ready); follower.Copy() == nil {
			t.Fatal("set-up: the standby has no copy")
		}
		open(successor, follower.Copy())
	} else {
		// Release 4ac16274 leaves nothing in the keyring but a copy of the secret for each key.
		page := rows.Answer(0, new(protocol.List)).Body.(*protocol.Rows)
		ring, err := state.EarlierKeyring(page.Rows[0].Value, len(successor.Keys))
		want(t, err, nil)
		page.Rows[0].Value = ring
		write := &protocol.Write{Term: page.Term, After: page.Sequence, Sequence: page.Sequence + 1, Rows: page.Rows[:1]}
		if refusal := rows.Answer(0, write).Refusal; refusal != protocol.OK {
			t.Fatal("set-up:", refusal)
		}
	}
	if found, _ := open(successor, nil).Keepsakes(); found[lost] != keepsake {
		t.Error("the lost key's keepsake is gone")
	}
}

func TestTheKeyringOfAnEarlierReleaseErasesNoKeepsake(t *testing.T) { passOn(t, false) }

func TestAStandbyThatTakesOverErasesNoKeepsake(t *testing.T) { passOn(t, true) }
