package closings

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

func TestAClosingThatComesDuringAQuestionRaisesNoAlarm(t *testing.T) {
	const now = protocol.Instant(1e15)
	var out node.Outbox
	k := New(closing.Shelf{Disk: vfs.NewMem(), Hand: "closings"}, &out)
	k.Configure("archive", false, 24*time.Hour, 0)
	// work runs a round's jobs, and returns what tells the keeper of their results.
	work := func() Done {
		k.Ready(now, now)
		var results []Done
		for _, job := range out.Take().Jobs {
			result, _ := job()
			results = append(results, result.(Done))
		}
		return func() {
			for _, done := range results {
				done()
			}
		}
	}
	terms := &protocol.Terms{Deadline: now - 1}
	k.Follow(Committee{ID: terms.Committee, Others: []string{"N1", "N2", "N3"}, Closed: now, Sealed: now})
	work()()

	k.Ask("A", terms, true)
	answer := work()
	k.kept(terms.Committee, closing.Span{Until: now}, nil)
	answer()
	if trouble := k.Trouble(); trouble != "" {
		t.Errorf("it has the closing, and says: %s", trouble)
	}

	k.Ask("A", terms, true) // No file was written, so by now it has been lost.
	if work()(); !k.raised(unread) {
		t.Error("a closing that is gone raises no alarm")
	}
}
