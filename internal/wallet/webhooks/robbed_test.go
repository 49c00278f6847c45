package webhooks

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/webhooks/owed"
)

// The wallet serves without waiting for its poster.
func TestWhatEndsBeforeThePosterStartsIsPostedThoughAThiefWroteItOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, rows: statetest.New(t), delivered: map[string]int{}}
		if err := r.rows.Open().Do(t.Context(), func(tx *state.Tx) error { owed.Adopt(tx, 1_000_000, nil, owed.Untimed{}); return nil }); err != nil {
			t.Fatal(err)
		}
		robbed := statetest.Settings
		robbed.Theft = state.Theft{1}
		endpoint, _ := webhook.New("http://endpoint", make([]byte, 32), r, node.Real().Now)
		r.source = outcomes.New(r)
		r.poster = New(endpoint, "A", r.rows.OpenWith(robbed), r.source)
		r.end("", 0)
		r.end("A:1", 1)
		go func() { _ = r.poster.Run(t.Context()) }()
		r.expect(time.Minute, "")
	})
}
