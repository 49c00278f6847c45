package audit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/relay/lab/workload"
)

// An Outage is the longest time for which the customers of one wallet could not pay, or could not be paid.
// It lasts from the start of an honest payment until that one, or any of theirs that started later, has been paid.
type Outage struct {
	Ledger string          `json:"ledger"`
	FromMS workload.Millis `json:"from_ms"`
	MS     workload.Millis `json:"ms"`
	MaxMS  workload.Millis `json:"max_ms"`
	Met    bool            `json:"met"`
}

func (o *Outage) String() string {
	return fmt.Sprintf("no wallet's customers out for over %d ms: %d ms, at %s from %v", o.MaxMS, o.MS, o.Ledger, o.FromMS.Duration())
}

func (a *auditor) scoreOutage(fates []fate) *Outage {
	if a.OutMS == 0 {
		return nil
	}
	type side struct {
		ledger    string
		receiving bool
	}
	longest, end := &Outage{MaxMS: a.OutMS}, workload.Millis(a.Run.End.Sub(a.Zero)/time.Millisecond)
	soonest := map[side]workload.Millis{} // At which any later payment was paid.
	for i, f := range slices.Backward(fates) {
		row := &a.Rows[i]
		if row.Class != "honest" {
			continue
		}
		for _, s := range []side{{a.Ledger(row.Sender).ID, false}, {a.Ledger(row.Receiver).ID, true}} {
			back, any := soonest[s]
			if !any {
				back = end
			}
			if f.outcome == workload.Paid {
				back = min(back, row.StartMS+workload.Millis(f.latency/time.Millisecond))
			}
			if soonest[s] = back; back-row.StartMS > longest.MS {
				longest.Ledger, longest.FromMS, longest.MS = s.ledger, row.StartMS, back-row.StartMS
			}
		}
	}
	longest.Met = longest.MS <= a.OutMS
	return longest
}

// A Slowing compares the p99 of a calm with that of the payments which started after it.
type Slowing struct {
	CalmMS   float64 `json:"calm_p99_ms"`
	LaterMS  float64 `json:"later_p99_ms"`
	Times    float64 `json:"times"`
	MaxTimes float64 `json:"max_times"`
	Met      bool    `json:"met"`
}

func (s *Slowing) String() string {
	return fmt.Sprintf("p99 at most %g times that of the calm: %.2f (%.1f ms, against %.1f)", s.MaxTimes, s.Times, s.LaterMS, s.CalmMS)
}

func (a *auditor) scoreSlowing(fates []fate) *Slowing {
	if a.Calm == nil {
		return nil
	}
	from := func(ms workload.Millis) int {
		i, _ := slices.BinarySearchFunc(a.Rows, ms, func(r workload.Row, ms workload.Millis) int { return int(r.StartMS - ms) })
		return i
	}
	calm, later := tally(fates[from(a.Calm.FromMS):from(a.Calm.ToMS)]), tally(fates[from(a.Calm.ToMS):])
	s := &Slowing{CalmMS: calm.P99MS, LaterMS: later.P99MS, MaxTimes: a.Calm.MaxTimes}
	if calm.P99MS > 0 && later.Paid > 0 {
		s.Times, s.Met = math.Round(100*later.P99MS/calm.P99MS)/100, later.P99MS <= s.MaxTimes*calm.P99MS
	}
	return s
}
