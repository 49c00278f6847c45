package webhooks

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
)

func TestAnOfferIsPostedLateOnlyByAWalletThatStillServes(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*rig)
		want      int
	}{
		"nothing happens": {func(*rig) {}, 1},
		"it is cut off":   {func(r *rig) { r.rows.Pause() }, 0},
		"it is deposed":   {func(r *rig) { r.rows.Open() }, 0},
		"the cut heals":   {func(r *rig) { r.rows.Pause(); time.Sleep(5 * time.Second); r.rows.Resume() }, 1},
	} {
		for _, retryAfter := range []string{"", "3"} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.answerWith(func(string) (int, string) { return 503, retryAfter })
				offer := client.Payment{ID: "1", Incoming: true, State: client.Offered, Sender: "B:1", Memo: "offer"}
				r.poster.Notify([]any{wallet.OfferChange{Event: client.Event{Cursor: 1, Payment: offer}, Waiting: true}})
				time.Sleep(100 * time.Millisecond)
				r.answerWith(nil)
				test.meanwhile(r)
				time.Sleep(10 * time.Second)
				r.mu.Lock()
				defer r.mu.Unlock()
				if got := r.delivered["offer"]; got != test.want {
					t.Errorf("if %s, with Retry-After %q, it is delivered %d times", name, retryAfter, got)
				}
			})
		}
	}
}
