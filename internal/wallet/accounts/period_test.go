package accounts_test

import (
	"io"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestNoReportIsGivenOfAPeriodThatHasNotEndedOnTheLedger(t *testing.T) {
	slow.Medium(t)
	f, ctx := newFirm(t), t.Context()
	f.Nodes["A/wallet"].Ahead.Store(int64(time.Hour))
	for until, want := range map[time.Time]string{time.Now().Add(30 * time.Minute): "malformed", time.Now(): ""} {
		f.refuses(want, f.api.Export(ctx, client.Period{Until: until}, io.Discard))
		f.refuses(want, f.api.Statement(ctx, "A:1", time.Time{}, until, io.Discard))
	}
	soon := time.Now().Add(300 * time.Millisecond)
	_, closed, _, _ := f.export(client.Period{Until: soon})
	f.Check(second(f.api.Deposit(ctx, "A:1", client.Cash{Key: "slip", Amount: 7})))
	if opened, _, _, _ := f.export(client.Period{From: soon}); opened["A:1"] != closed["A:1"] {
		t.Errorf("one export closes at %d, and the next opens at %d", closed["A:1"], opened["A:1"])
	}
}

func TestNoExportOpensAtATimeThatHasNotCome(t *testing.T) {
	f, ctx := newFirm(t), t.Context()
	f.Nodes["A/wallet"].Ahead.Store(int64(time.Hour))
	for from, want := range map[time.Time]string{time.Now().Add(30 * time.Minute): "malformed", time.Now().AddDate(0, 0, 1): "malformed", time.Now(): ""} {
		f.refuses(want, f.api.Export(ctx, client.Period{From: from}, io.Discard))
	}
}
