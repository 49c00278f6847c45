package state_test

import (
	"strings"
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

func TestARowOfNoListedKindCannotBeWritten(t *testing.T) {
	defer state.OnlyTheProductsKinds()()
	if shadowed := state.ShadowedKinds(); len(shadowed) > 0 {
		t.Errorf("these have two fates: %q", shadowed)
	}
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		if err := put(t, s, "limits/ada", "1"); err == nil || !strings.Contains(err.Error(), "table of kinds") {
			t.Errorf("it gets %v", err)
		}
		want(t, put(t, s, "names/ada", "1"), nil)
		expect(t, s, "names/ada=1")
	})
}

func TestAReaderGetsNoValueThatATheftHasPutInDoubt(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		start := func(theft byte) *state.Store {
			defer synctest.Wait()
			return l.Start(state.Settings{Keys: []protocol.Hash{{1}}, Theft: state.Theft{theft}}, false)
		}
		s := start(0)
		for _, key := range []string{"bank/gap/1", "fees", "names/ada", "sweeps"} {
			want(t, put(t, s, key, "1"), nil)
		}
		s = start(1)
		expect(t, s, "bank/gap/1=1?", "fees=?", "names/ada=?", "sweeps=?")
		want(t, s.Do(t.Context(), func(tx *state.Tx) error {
			fees, _ := tx.Get("fees")
			tx.Set(fees)
			tx.Set(state.Row{Key: "sweeps", Value: []byte("2")})
			tx.Vouch(state.Names)
			return nil
		}), nil)
		for key, value := range map[string]string{"fees": "", "names/ada": "1", "sweeps": "2"} {
			if row, found := s.Peek().Get(key); !found || string(row.Value) != value || len(row.Stated()) != 1 {
				t.Errorf("%s is %+v", key, row)
			}
		}
		if row, _ := start(2).Peek().Get("names/ada"); !row.Withheld {
			t.Error("a name stands after a second theft")
		}
	})
}
