package audit

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/lab/history"
)

// auditAhead audits an honest story in which the receiver's accepts, and what some ledgers showed, are dated late.
func auditAhead(t *testing.T, drivers int, ahead time.Duration, ledgers ...string) *Result {
	s := honest(t)
	s.marks, s.network.Bounds.SkewMS = `"marks": []`, 50
	for _, x := range s.exchanges {
		if incoming := x.Offer != "" || x.Event != nil && x.Event.Payment.Incoming; incoming {
			x.At = x.At.Add(ahead)
		}
	}
	s.shown = func(ledger string, shown []history.Shown) []history.Shown {
		for i := range shown {
			if slices.Contains(ledgers, ledger) {
				shown[i].At = shown[i].At.Add(ahead)
			}
		}
		return shown
	}
	var paths []string
	for number := 1; number <= drivers; number++ {
		f := s.write(false)
		run := history.Run{Format: history.Format, Zero: zero, End: at(60_000), Part: history.Part{Number: number, Of: drivers}}
		s.check(history.Write(f, history.RunFile, run))
		paths = append(paths, f.Path)
	}
	result, err := Audit(paths...)
	s.check(err)
	return result
}

func unsigned(findings []Finding) bool {
	return slices.ContainsFunc(findings, func(f Finding) bool { return f.Check == PaidUnsigned })
}

// The driver that watches the first ledger is behind the receiver's, by less than the network allows.
func TestADriversSlowClockIsNoBreach(t *testing.T) {
	if result := auditAhead(t, 3, 15*time.Millisecond, "L01", "L02"); !result.Passed || !unsigned(result.Warnings) {
		result.Explain(t.Output())
		t.Error("an honest history should pass, with a warning")
	}
}

func TestNoClockExcusesAnyOtherEarlyHop(t *testing.T) {
	for name, result := range map[string]*Result{
		"one driver":                   auditAhead(t, 1, 15*time.Millisecond, "L01", "L02"),
		"the receiver's driver's hop":  auditAhead(t, 2, 15*time.Millisecond, "L01", "L02"),
		"the last hop":                 auditAhead(t, 3, 40*time.Millisecond, "L00", "L01"),
		"more than the network allows": auditAhead(t, 3, 100*time.Millisecond, "L01", "L02"),
	} {
		if !unsigned(result.Breached) {
			result.Explain(t.Output())
			t.Errorf("%s: no breach", name)
		}
	}
}
