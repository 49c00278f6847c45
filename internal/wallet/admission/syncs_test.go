package admission

import (
	"testing"
	"time"
)

func TestSlowDisksCostAFullMachineNoOrders(t *testing.T) {
	const sync = 50 * time.Millisecond
	w, r := newTown(), &road{perSecond: 800, fixed: 300 * time.Millisecond}
	w.Step(2 * OverStrain)
	w.run(10*time.Second, r)
	r.fixed += 11 * sync
	w.SetSyncTime(sync)
	if w.run(10*time.Second, r); r.refused > 0 || r.prompt < r.paid*95/100 {
		t.Error(&r.tally)
	}
}

func TestSlowDisksLetNoMoreOfASurgeIn(t *testing.T) {
	w, r := newTown(), &road{perSecond: 500, fixed: quick, capacity: 1000}
	w.Step(2 * OverStrain)
	w.run(10*time.Second, r)
	r.perSecond = 3000
	w.SetSyncTime(time.Hour)
	if w.run(20*time.Second, r); r.prompt < 20*r.capacity*85/100 {
		t.Error(&r.tally)
	}
}
