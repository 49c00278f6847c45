package ledger

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestAReplicaWhoseCheckpointHasAHaltSaysSoWhenItStarts(t *testing.T) {
	c := forgetful(t, 1, 0).up()
	c.payOverTime(5)
	c.pass(3 * time.Second)
	old := c.backUp()
	c.payOverTime(20)
	c.goBack(old)
	c.wantHalted("wallet")
	c.pass(time.Minute)

	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c.goBack(c.backUp())
	if c.pass(3 * time.Second); strings.Count(log.String(), "the ledger has stopped") != 1 {
		t.Errorf("its log is\n%s", &log)
	}
}
