package records

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

type padded struct {
	Head
	Text json.RawMessage
}

func longBill(perishes time.Time) *padded {
	b := &padded{NewHead(Bills, "1", "stranger", time.Now()), json.RawMessage(`"` + strings.Repeat("<", call.MaxBody-300) + `"`)}
	b.Perishes = perishes
	return b
}

func TestABillIsNoLongerInTheStoreThanItsRequest(t *testing.T) {
	rows, b := statetest.New(t).Open(), longBill(time.Time{})
	err := rows.Do(t.Context(), func(tx *state.Tx) error { Save(tx, b); return nil })
	if row, _ := rows.Peek().Get(Bills.Key(b.ID)); err != nil || len(row.Value) == 0 || len(row.Value) > call.MaxBody+1<<10 {
		t.Errorf("each read of the bill decodes %d bytes: %v", len(row.Value), err)
	}
}

func TestWhatStrangersMakeIsBoundedAndPerishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := statetest.New(t)
		rows, room := ledger.Open(), &Room{units: 64 * 8} // Each bill takes 8.
		fill := func(ledger, name string) (made int) {
			for ; ; made++ {
				err := rows.Do(t.Context(), func(tx *state.Tx) error {
					return room.Add(tx, longBill(time.Now().Add(time.Hour)), Holder{ledger, name})
				})
				if call.Refused(err, protocol.Busy) {
					return made
				} else if err != nil {
					t.Fatal(err)
				}
			}
		}
		got := []int{fill("", "here"), fill("", "there"), fill("B", "1")}
		rows, room = ledger.Open(), &Room{units: room.units}
		room.Recount(rows.Peek())
		got = append(got, fill("", "here"), fill("B", "1"), fill("B", "2"))
		if want := []int{16, 8, 10, 0, 0, 5}; !slices.Equal(got, want) {
			t.Errorf("they made %v, want %v", got, want)
		}

		time.Sleep(2 * time.Hour)
		if left := slices.Collect(rows.Peek().Scan("op/", "", false)); len(left) > 0 {
			t.Errorf("%d rows are left, such as %s", len(left), left[0].Key)
		}
		if room.Recount(rows.Peek()); fill("", "here") != 16 {
			t.Error("their room has not come back")
		}
	})
}

func TestAFewAddressesCannotTakeEveryStrangersRoom(t *testing.T) {
	room := NewRoom()
	for _, source := range "abcdefghijklmnopqrstuvwxyz" {
		for room.take(Holder{Name: string(source)}, 1) {
		}
	}
	if !room.take(Holder{Name: "newcomer"}, 1) {
		t.Error("a newcomer has no room")
	}
}
