package resources

import (
	"context"
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// reopened has opened again long after the volumes that are away.
type reopened struct{ *reconciled }

func (reopened) Reopened(context.Context) (uint64, error) { return 2050, nil }

func TestConfirmingDoesNotWaitForVolumesThatAreOlderThanTheBackup(t *testing.T) {
	bugs.Open(t, 7702, bugs.Always)
	onBench(t, func(b *bench) {
		r, _ := b.behindAGap(2060)
		r.eras = append(restoredTwice[:1:1], restoredTwice[2])
		b.beginRestored(r)
		b.s.wallet = reopened{r}
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		if err := b.s.CountReinstated(ctx); err != nil {
			t.Errorf("nothing can be confirmed: %v", err)
		}
	})
}
