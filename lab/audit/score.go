package audit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"time"

	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A Result is the judgement of a run.
type Result struct {
	Passed   bool   `json:"passed"` // No breach, nothing unread, and every mark met.
	Workload string `json:"workload"`
	Seed     int64  `json:"seed"`
	Rate     int64  `json:"rate"`
	Seconds  int64  `json:"seconds"`
	Tally
	Breaches int `json:"breaches"`
	// OverdueMS is the most by which an escrow of a payment settled too late.
	OverdueMS int64 `json:"overdue_ms"`

	Breached []Finding            `json:"breached"`
	Unread   []Finding            `json:"unread"` // The checks that lacked their data.
	Warnings []Finding            `json:"warnings"`
	Marks    []MarkResult         `json:"marks"`
	Surge    *Surge               `json:"surge,omitempty"`
	Outage   *Outage              `json:"outage,omitempty"`
	Slowing  *Slowing             `json:"slowing,omitempty"`
	Timing   *Timing              `json:"timing,omitempty"`
	Failures map[string]int       `json:"failures"` // What senders were told, by code.
	Classes  map[string]Tally     `json:"classes"`
	Zero     protocol.Instant     `json:"zero"`
	Faults   []history.Fault      `json:"faults"`
	Excused  [][2]workload.Millis `json:"excused"`
	Series   []Tally              `json:"series"` // By the second in which payments start.
}

// A Tally sums up some payments. Latencies are of those that were paid.
type Tally struct {
	Payments int     `json:"payments"`
	Paid     int     `json:"paid"`
	Refused  int     `json:"refused"`
	Refunded int     `json:"refunded"`
	Split    int     `json:"split"`
	P50MS    float64 `json:"p50_ms"`
	P99MS    float64 `json:"p99_ms"`
	MaxMS    float64 `json:"max_ms"`
}

// A MarkResult gives the figures of a mark's worst slice.
type MarkResult struct {
	Mark    workload.Mark   `json:"mark"`
	Met     bool            `json:"met"`
	SliceMS workload.Millis `json:"slice_ms"` // Where that slice begins.
	Rows    int             `json:"rows"`
	Hits    int             `json:"hits"`
}

// Percent is the share of hits.
func (m MarkResult) Percent() float64 { return 100 * float64(m.Hits) / float64(max(m.Rows, 1)) }

// PaidPercent is the share that was paid.
func (t Tally) PaidPercent() float64 { return 100 * float64(t.Paid) / float64(max(t.Payments, 1)) }

func (a *auditor) score(fates []fate) *Result {
	r := &Result{
		Workload: a.Name, Seed: a.Seed, Rate: a.Rate, Seconds: a.Seconds, Zero: a.Zero, Faults: a.faults, Excused: a.Excused,
		Tally: tally(fates), Timing: timing(fates), Failures: map[string]int{}, Classes: map[string]Tally{},
	}
	r.Breached, r.Breaches = a.breaches.list()
	r.Warnings, _ = a.warnings.list()
	r.Unread, _ = a.unread.list()
	r.Passed, r.Surge = r.Breaches+len(r.Unread) == 0, a.scoreSurge(fates)
	r.Outage, r.Slowing = a.scoreOutage(fates), a.scoreSlowing(fates)
	r.Passed = r.Passed && (r.Outage == nil || r.Outage.Met) && (r.Slowing == nil || r.Slowing.Met)
	for _, mark := range a.Marks.Marks {
		result := scoreMark(mark, a.Rows, fates)
		r.Marks, r.Passed = append(r.Marks, result), r.Passed && result.Met
	}

	classes := map[string][]fate{}
	for i, f := range fates {
		classes[a.Rows[i].Class] = append(classes[a.Rows[i].Class], f)
		r.OverdueMS = max(r.OverdueMS, f.overdue.Milliseconds())
		if f.outcome != workload.Paid {
			r.Failures[cmp.Or(a.senders[i].failure, "untold")]++
		}
	}
	for class, fates := range classes {
		r.Classes[class] = tally(fates)
	}
	for from, to := 0, 0; from < len(fates); from = to {
		for end := workload.Millis(1000 * (len(r.Series) + 1)); to < len(fates) && a.Rows[to].StartMS < end; {
			to++
		}
		r.Series = append(r.Series, tally(fates[from:to]))
	}
	return r
}

func tally(fates []fate) Tally {
	t := Tally{Payments: len(fates)}
	var latencies []time.Duration
	for _, f := range fates {
		switch f.outcome {
		case workload.Paid:
			t.Paid, latencies = t.Paid+1, append(latencies, f.latency)
		case workload.Refused:
			t.Refused++
		case workload.Refunded:
			t.Refunded++
		default:
			t.Split++
		}
	}
	slices.Sort(latencies)
	if t.Paid > 0 {
		rank := func(percent int) float64 {
			return math.Round(latencies[(t.Paid*percent+99)/100-1].Seconds()*1e4) / 10
		}
		t.P50MS, t.P99MS, t.MaxMS = rank(50), rank(99), rank(100)
	}
	return t
}

func scoreMark(mark workload.Mark, rows []workload.Row, fates []fate) MarkResult {
	var parts []MarkResult
	for i, f := range fates {
		if !mark.Takes(&rows[i]) || mark.Bystanders && f.involved {
			continue
		}
		from := mark.FromMS
		if mark.EveryMS > 0 {
			from = rows[i].StartMS - (rows[i].StartMS-mark.FromMS)%mark.EveryMS
		}
		if len(parts) == 0 || parts[len(parts)-1].SliceMS != from {
			parts = append(parts, MarkResult{Mark: mark, SliceMS: from})
		}
		part := &parts[len(parts)-1]
		hit := f.outcome == mark.Outcome || mark.Outcome == workload.PaidAtomic && f.outcome == workload.Paid && f.atomic
		part.Rows++
		if hit && (mark.WithinMS == nil || f.latency <= mark.WithinMS.Duration()) {
			part.Hits++
		}
	}
	if len(parts) == 0 {
		return MarkResult{Mark: mark, Met: !mark.Bystanders, SliceMS: mark.FromMS}
	}
	slack := func(m MarkResult) *big.Rat { return mark.Slack(m.Hits, m.Rows) }
	worst := slices.MinFunc(parts, func(x, y MarkResult) int { return slack(x).Cmp(slack(y)) })
	worst.Met = slack(worst).Sign() >= 0
	return worst
}

// Explain writes out the marks and whatever went wrong, for people.
func (r *Result) Explain(w io.Writer) {
	if r.Timing != nil {
		r.Timing.Explain(w)
	}
	for _, m := range r.Marks {
		word, where := "met   ", ""
		if !m.Met {
			word = "MISSED"
		}
		if m.Mark.EveryMS > 0 {
			where = fmt.Sprintf(" in the worst slice, at %v", m.SliceMS.Duration())
		}
		fmt.Fprintf(w, "%s  %s: %.3f%% (%d of %d)%s\n", word, m.Mark, m.Percent(), m.Hits, m.Rows, where)
	}
	word := map[bool]string{true: "met    ", false: "MISSED "}
	if r.Outage != nil {
		fmt.Fprintln(w, word[r.Outage.Met], r.Outage)
	}
	if r.Slowing != nil {
		fmt.Fprintln(w, word[r.Slowing.Met], r.Slowing)
	}
	if r.Surge != nil {
		fmt.Fprintln(w, "surge  ", r.Surge)
	}
	for _, code := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "unpaid  %s: %d\n", code, r.Failures[code])
	}
	list := func(word string, findings []Finding) {
		for _, f := range findings {
			fmt.Fprintf(w, "%s  %s: %d\n", word, f.Check, f.Count)
			for _, example := range f.Examples {
				fmt.Fprintf(w, "          %s\n", example)
			}
		}
	}
	list("beware", r.Warnings)
	list("UNREAD", r.Unread)
	list("BREACH", r.Breached)
	if r.OverdueMS > 0 {
		fmt.Fprintf(w, "late    escrows settled up to %d ms too late\n", r.OverdueMS)
	}
}

// Summary is the result in one line.
func (r *Result) Summary() string {
	word := "PASSED"
	if !r.Passed {
		word = "FAILED"
	}
	var kinds []string
	for _, f := range r.Breached {
		kinds = append(kinds, fmt.Sprintf("%d %s", f.Count, f.Check))
	}
	breaches := fmt.Sprint(r.Breaches, " breaches")
	if kinds != nil {
		breaches += " (" + strings.Join(kinds, ", ") + ")"
	}
	if len(r.Unread) > 0 {
		breaches += " in the part that could be read"
	}
	return fmt.Sprintf("%s %s at %d/h: %s, %.2f%% of %d paid, p50 %.1f ms, p99 %.1f ms",
		word, r.Workload, r.Rate, breaches, r.PaidPercent(), r.Payments, r.P50MS, r.P99MS)
}
