package state_test

import (
	"testing"
	"testing/synctest"

	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func TestRowsFromBeforeATheftStayInDoubtThoughTheKeysAreLost(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		start := func(theft byte) *state.Store {
			defer synctest.Wait()
			return l.Start(state.Settings{Keys: []protocol.Hash{{1}}, Theft: state.Theft{theft}}, false)
		}
		want(t, put(t, start(0), "a", "1"), nil)
		want(t, put(t, start(1), "b", "1"), nil)
		expect(t, start(1), "a=1?", "b=1")
		expect(t, start(0), "a=1?", "b=1")
		expect(t, start(2), "a=1?", "b=1?")
	})
}
