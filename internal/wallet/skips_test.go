package wallet_test

import (
	"slices"
	"testing"

	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

func TestARetellingCanBeResumedAtEveryChange(t *testing.T) {
	skips := []protocol.Skip{{Tail: 1, From: 3, To: 1000}, {Tail: 1, From: 1000, To: 2000}, {Tail: 2, From: 2002, To: 9000}}
	changes := []uint64{1, 2, 3, 2001, 2002}
	for _, cursor := range append([]uint64{0, 1000, 2000, 9000, 9001, protocol.Present}, changes...) {
		if after, r := wallet.Retell(skips, cursor); after != cursor || r.Cursor(1) != 1 {
			t.Errorf("the true cursor %d goes back to %d", cursor, after)
		}
	}
	for lost, want := range map[uint64]uint64{4: 1, 500: 0, 2003: 2, 5000: 0} {
		after, r := wallet.Retell(skips, lost)
		if after != want {
			t.Errorf("the lost cursor %d goes back to %d, want %d", lost, after, want)
		}
		highest := lost
		for _, change := range slices.DeleteFunc(slices.Clone(changes), func(c uint64) bool { return c <= after }) {
			told := r.Cursor(change)
			if resumed, _ := wallet.Retell(skips, told); told <= highest || resumed != change {
				t.Errorf("after %d, the change %d is told as %d, which resumes from %d", highest, change, told, resumed)
			}
			highest = told
		}
	}
}
