package state_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/storage/space"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

func bubble(t *testing.T, test func(*testing.T, *statetest.Ledger)) {
	synctest.Test(t, func(t *testing.T) { test(t, statetest.New(t)) })
}

func put(t *testing.T, s *state.Store, key, value string) error {
	return s.Do(t.Context(), func(tx *state.Tx) error { tx.Put(key, []byte(value)); return nil })
}

func want(t *testing.T, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Fatalf("got %v, and want %v", got, wanted)
	}
}

// expect compares the rows with a list, in which a doubted one ends in a question mark.
func expect(t *testing.T, s *state.Store, rows ...string) {
	t.Helper()
	var got []string
	want(t, s.Read(t.Context(), func(v state.View) error {
		for r := range v.Scan("", "", false) {
			got = append(got, r.Key+"="+string(r.Value)+map[bool]string{true: "?"}[r.Doubted])
		}
		return nil
	}), nil)
	if !slices.Equal(got, rows) {
		t.Fatalf("the rows are %q, and want %q", got, rows)
	}
}

func TestTheNextProcessHasEveryConfirmedTurnAndTheLastConfirmsNothing(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		first := l.Open()
		var turns sync.WaitGroup
		for range 500 {
			turns.Go(func() {
				want(t, first.Do(t.Context(), func(tx *state.Tx) error {
					r, _ := tx.Get("count")
					n, _ := strconv.Atoi(string(r.Value))
					tx.Put("count", []byte(strconv.Itoa(n+1)))
					return nil
				}), nil)
			})
		}
		turns.Wait()
		life, _ := first.Life(t.Context())
		second := l.Open()
		want(t, first.Read(t.Context(), func(state.View) error { return nil }), protocol.Deposed)
		want(t, put(t, first, "count", "0"), protocol.Deposed)
		<-life.Done()
		l.Restore(l.Backup())
		synctest.Wait()
		want(t, put(t, first, "count", "0"), protocol.Deposed)
		expect(t, second, "count=500?")
	})
}

func TestAWriteOfADeposedProcessChangesNothing(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		first, second := l.Open(), l.Open()
		want(t, put(t, first, "a", "1"), protocol.Deposed)
		expect(t, second)
		expect(t, l.Open())
	})
}

func TestTheLedgerReadsNeitherKeysNorValues(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		want(t, put(t, l.Open(), "secret key", "secret value"), nil)
		for key, value := range l.Backup() {
			if bytes.Contains(append([]byte(key), value...), []byte("secret")) {
				t.Errorf("the ledger has %q: %q", key, value)
			}
		}
	})
}

func TestRowsOfAnEarlierEraAreInDoubtUntilTheyAreSet(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		want(t, errors.Join(put(t, s, "a", "1"), put(t, s, "b", "1")), nil)
		backup := l.Backup()
		want(t, put(t, s, "lost", "1"), nil)
		l.Restore(backup)
		synctest.Wait()
		want(t, s.Do(t.Context(), func(tx *state.Tx) error {
			tx.Put("a", []byte("2"))
			tx.Set(state.Row{Key: "b", Value: []byte("2")})
			return nil
		}), nil)
		expect(t, s, "a=2?", "b=2")
		expect(t, l.Open(), "a=2?", "b=2")
	})
}

func TestARefusedWriteTakesLaterTurnsWithItAndLeavesRoomForVitalOnes(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		want(t, put(t, s, "a", "1"), nil)
		l.Pause()
		var undone []string
		var turns sync.WaitGroup
		for _, key := range []string{"b", "c"} {
			turns.Go(func() {
				want(t, s.Do(t.Context(), func(tx *state.Tx) error {
					tx.Put(key, nil)
					tx.OnUndo(func() { undone = append(undone, key) })
					return nil
				}), protocol.DiskFull)
			})
			synctest.Wait()
		}
		turns.Go(func() { expect(t, s, "a=1") })
		l.SetFull(true)
		l.Resume()
		turns.Wait()
		if !slices.Equal(undone, []string{"c", "b"}) {
			t.Errorf("undone: %q", undone)
		}
		want(t, put(t, s, "d", "1"), protocol.DiskFull)
		want(t, put(t, s, "a", "2"), nil)
		want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Vital(); tx.Put("revoked", nil); return nil }), nil)
		l.SetFull(false)
		want(t, put(t, s, "e", "1"), nil)
		expect(t, l.Open(), "a=2", "e=1", "revoked=")
	})
}

func TestTheQuotaLeavesAReserve(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		l.Change(func(r *statetest.Rows) { r.Quota = 8000 })
		s, n := l.Open(), 0
		for put(t, s, fmt.Sprint(n), "flood") == nil {
			n++
		}
		want(t, put(t, s, "more", "flood"), protocol.OverLimit)
		want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Vital(); tx.Put("revoked", nil); return nil }), nil)
		want(t, s.Do(t.Context(), func(tx *state.Tx) error {
			for r := range tx.Scan("", "", false) {
				tx.Delete(r.Key)
			}
			return nil
		}), nil)
		want(t, put(t, s, "more", "flood"), nil)
		expect(t, l.Open(), "more=flood")
	})
}

func TestAFailedTurnChangesNothing(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Put("a", nil); return protocol.NotFound }), protocol.NotFound)
		want(t, put(t, s, "b", string(make([]byte, state.MaxValue+1))), protocol.OverLimit)
		expect(t, s)
	})
}

func TestRowsExpire(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		want(t, s.Do(t.Context(), func(tx *state.Tx) error {
			for i := range 1000 {
				tx.Set(state.Row{Key: fmt.Sprint(i), Expires: tx.Now().Add(time.Minute)})
			}
			tx.Set(state.Row{Key: "later", Expires: tx.Now().Add(time.Hour)})
			return nil
		}), nil)
		time.Sleep(time.Minute - time.Millisecond)
		if _, found := s.Peek().Get("999"); !found {
			t.Fatal("a row went early")
		}
		time.Sleep(time.Minute)
		expect(t, l.Open(), "later=")
	})
}

func TestScansGoOnFromAKeyInEitherDirection(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		s := l.Open()
		for _, key := range []string{"a", "b/", "b/1", "b/2", "b/\xff\xff", "c"} {
			want(t, put(t, s, key, ""), nil)
		}
		for _, c := range []struct {
			beyond   string
			backward bool
			keys     []string
		}{
			{"", false, []string{"b/", "b/1", "b/2", "b/\xff\xff"}},
			{"", true, []string{"b/\xff\xff", "b/2", "b/1", "b/"}},
			{"b/1", false, []string{"b/2", "b/\xff\xff"}},
			{"b/2", true, []string{"b/1", "b/"}},
		} {
			var keys []string
			for r := range s.Peek().Scan("b/", c.beyond, c.backward) {
				keys = append(keys, r.Key)
			}
			if !slices.Equal(keys, c.keys) {
				t.Errorf("%+v: got %q", c, keys)
			}
		}
	})
}

func TestRowsOutliveEachOfTheKeysThatSealedThem(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		start := func(abandon string, keys ...protocol.Hash) *state.Store {
			defer synctest.Wait()
			return l.Start(state.Settings{Keys: keys, Abandon: abandon}, false)
		}
		want(t, put(t, start("", protocol.Hash{1}), "a", "1"), nil)
		start("", protocol.Hash{1}, protocol.Hash{2})
		expect(t, start("", protocol.Hash{2}), "a=1")

		locked := start("some other keyring", protocol.Hash{3})
		want(t, put(t, locked, "a", "2"), protocol.Unavailable)
		expect(t, start("", protocol.Hash{2}), "a=1")

		fingerprint := regexp.MustCompile(`abandon_rows = '(.*)'`).FindStringSubmatch(locked.Unready().Error())[1]
		want(t, put(t, start(fingerprint, protocol.Hash{3}), "b", "1"), nil)
		afresh := start("", protocol.Hash{3})
		expect(t, afresh, "b=1")
		if n := len(l.Backup()); !afresh.Peek().Restored() || n != 3 {
			t.Errorf("restored: %v, with %d rows where a tenure, a keyring and one row should be", afresh.Peek().Restored(), n)
		}
	})
}

func TestNothingIsServedUntilTheImportEndsAndItIsInDoubtAfterARestore(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		backup, s := l.Backup(), l.Start(statetest.Settings, true)
		synctest.Wait()
		want(t, put(t, s, "a", "1"), protocol.Unavailable)
		go func() {
			want(t, s.Import(t.Context(), func(ctx context.Context, do state.Importer) error {
				return do(ctx, func(tx *state.Tx) error { tx.Put("old", nil); return nil })
			}), nil)
		}()
		synctest.Wait()
		expect(t, s, "old=")
		l.Restore(backup)
		synctest.Wait()
		expect(t, s, "old=?")
	})
}

func TestANewKeyDoesNotKeepADeletionFromAFullLedger(t *testing.T) {
	bubble(t, func(t *testing.T, l *statetest.Ledger) {
		want(t, put(t, l.Open(), "a", "1"), nil)
		l.Change(func(r *statetest.Rows) { r.Disk = space.AtFloor })
		s := l.Start(state.Settings{Keys: []protocol.Hash{{2}, {3}, {4}, statetest.Settings.Keys[0]}}, false)
		synctest.Wait()
		want(t, s.Do(t.Context(), func(tx *state.Tx) error { tx.Delete("a"); return nil }), nil)
		l.SetFull(false)
		expect(t, s)
		want(t, put(t, s, "b", "1"), nil)
		next := l.Start(state.Settings{Keys: []protocol.Hash{{2}}}, false)
		synctest.Wait()
		expect(t, next, "b=1")
	})
}
