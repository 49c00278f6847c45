package migrate

import "testing"

func TestOnlyTheFirstStartMarksWhereOldTransfersEnd(t *testing.T) {
	for changes, want := range map[int]string{0: "", 5: "5"} {
		w := newOldWallet(t, nil)
		w.pass(changes)
		w.upgrade()
		w.pass(3)
		if row, _ := w.upgrade().Get("old transfers"); string(row.Value) != want {
			t.Errorf("with %d changes before the upgrade, the mark is %q", changes, row.Value)
		}
	}
}
