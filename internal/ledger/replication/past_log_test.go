package replication

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
)

func TestAWarningDoesNotPutOffTheFirstDoubt(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	g := new(Group)
	g.complain(errors.New("a peer is silent"))
	g.hesitate(ErrNotWhole)
	g.hesitate(ErrNotWhole)
	if n := strings.Count(log.String(), "level=ERROR"); n != 1 {
		t.Errorf("it logs %d errors:\n%s", n, &log)
	}
}
