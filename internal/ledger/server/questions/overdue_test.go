package questions

import (
	"testing"
	"time"

	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// A wound-up committee never answers about the payments that stay locked.
func TestQuestionsThatAreNeverAnsweredKeepOutNoOther(t *testing.T) {
	t.Parallel()
	const escrows, epoch = questionRoom, protocol.Instant(1e15)
	qs, asked := newQuestions(protocol.CommitteeID{}), map[protocol.Instant]bool{}
	for i := range escrows {
		e := &protocol.Escrow{ID: protocol.EscrowID{byte(i), byte(i >> 8)}}
		e.Terms.Deadline = epoch - protocol.Instant(i)
		qs.add(e, []string{"one payer"})
	}
	for now := epoch; now < epoch.Add(3*time.Minute); now = now.Add(askGap) {
		few, bulk := qs.take(now, func(protocol.EscrowID) bool { return true }, space.Ration{})
		for _, terms := range append(few, bulk...) {
			asked[terms.Deadline] = true
		}
		if len(qs.open) > questionRoom/2 || len(qs.open)+qs.waiting.Len() != escrows {
			t.Fatalf("%d are open, and %d wait", len(qs.open), qs.waiting.Len())
		}
	}
	if len(asked) != escrows {
		t.Errorf("it asked about %d of %d", len(asked), escrows)
	}
}
