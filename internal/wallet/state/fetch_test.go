package state_test

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func TestAReadOfTheShelfIsSentThoughItsRoundBringsTheAnswerToAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &line{rows: statetest.NewRows(), eras: &protocol.Lineage{{ID: protocol.EraID{1}}}}
		s := state.New(statetest.Settings, l, new(node.Outbox))
		l.settle(s)
		s.Update(func(tx *state.Tx) error { tx.Put("row", []byte("value")); return nil }, nil)
		s.Ready()

		ctx, giveUp := context.WithCancel(t.Context())
		fetched := make(chan error, 1)
		go func() {
			_, _, err := s.Fetch(ctx, "bill/1.", "", false, 1)
			fetched <- err
		}()
		synctest.Wait()
		l.settle(s)
		synctest.Wait()
		giveUp()
		want(t, <-fetched, nil)
	})
}
