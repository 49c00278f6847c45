package notary_test

import (
	"testing"
	"time"

	"example.com/relay/protocol/wire"
)

func TestANotaryMayNotStopIfTooFewOthersHaveSpace(t *testing.T) {
	if newShortCommittee(t, 1).mayStop(0) == nil {
		t.Error("it may stop, though its committee would then close")
	}
	if err := newShortCommittee(t, 1).mayStop(1); err != nil {
		t.Errorf("the one that is short is told: %v", err)
	}
}

func TestANotaryMayNotStopIfTooFewOthersReachEachOther(t *testing.T) {
	for members, spare := range map[int]bool{4: false, 7: true} {
		m := newModel(t, members)
		m.tamper = func(from, to string, message wire.Value) wire.Value {
			if from == "n1" && to != "n0" {
				return nil
			}
			return message
		}
		if err := m.mayStop(0); (err == nil) != spare {
			t.Errorf("while n1 reaches only n0 of %d, that is told: %v", members, err)
		}
	}
}

func TestANotaryMayNotStopWhileAnotherIsFarBehind(t *testing.T) {
	f := newForest(t, 4, nobody)
	f.split(f.on[0], 0, 3)
	f.on[0].idle()
	if f.grow(time.Second); f.mayStop(0) == nil {
		t.Error("it may stop")
	}
	f.on[3] = f.on[0]
	f.grow(time.Second)
	if err := f.mayStop(0); err != nil {
		t.Errorf("once they are level: %v", err)
	}
}
