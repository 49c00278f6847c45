package cli

import (
	"context"
	"errors"
	"testing"
)

func TestAWaitThatEndsDuringATryGivesTheLastReason(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reason, tries := errors.New("it is catching up"), 0
	err := until(ctx, func(ctx context.Context) error {
		if tries++; tries == 1 {
			return reason
		}
		stop()
		return ctx.Err()
	})
	if !errors.Is(err, reason) {
		t.Errorf("it gives %v", err)
	}
}
