package questions

import (
	"testing"
	"time"

	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

func TestACommitteeThatIsBehindGetsItsQuestionsInFewMessages(t *testing.T) {
	qs, start := newQuestions(protocol.CommitteeID{}), protocol.Instant(1e15)
	held := func(protocol.EscrowID) bool { return true }
	const rounds = 250
	messages, asked := 0, map[protocol.Instant]bool{}
	for i := range rounds {
		now := start.Add(time.Duration(i) * askGap)
		e := &protocol.Escrow{ID: protocol.EscrowID{byte(i)}}
		e.Terms.Deadline = now
		qs.add(e, []string{"payer"})
		few, bulk := qs.take(now, held, space.Ration{})
		for _, terms := range append(few, bulk...) {
			asked[terms.Deadline] = true
		}
		switch stalled := now.Sub(start) > stalledAfter; {
		case !stalled && !asked[now]:
			t.Fatalf("a question waits after only %v", now.Sub(start))
		case stalled && len(few)+len(bulk) > 0:
			messages++
		}
	}
	if messages > 12 || len(asked) < rounds-int(stalledGap/askGap) {
		t.Errorf("in 3 s it sent %d messages, and has asked about %d escrows of %d", messages, len(asked), rounds)
	}
}
