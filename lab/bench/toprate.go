package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"example.com/relay/lab/workload/generate"
)

const (
	searchSeconds, confirmSeconds = 20, 60
	confirmations                 = 3
	// The search ends when a rate that failed is within this factor of one that passed.
	precision = 1.05
	// A workload that fails at a 64th of the first rate, or at so many rates in a row in its longer runs, has no top rate.
	maxHalvings, maxRetreats = 6, 8

	searchFile, searchPageFile = "top-rate.json", "top-rate.html"
)

// A Search is top-rate.json: every run that was made, and the highest rate that was confirmed.
type Search struct {
	Workload string  `json:"workload"`
	Seed     int64   `json:"seed"`
	TopRate  int64   `json:"top_rate"` // Zero if none was confirmed.
	Trials   []Trial `json:"trials"`
}

// A Trial is one run of a search.
type Trial struct {
	Folder   string  `json:"folder"`
	Rate     int64   `json:"rate"`
	Seconds  int64   `json:"seconds"`
	Passed   bool    `json:"passed"`
	Breaches int     `json:"breaches"`
	Paid     float64 `json:"paid_percent"`
	P50MS    float64 `json:"p50_ms"`
	P99MS    float64 `json:"p99_ms"`
	CPUMS    float64 `json:"cpu_ms_per_payment"`
}

// findTopRate reports whether it found one. It writes its record after each run, so that a search that is cut short leaves one.
func findTopRate(ctx context.Context, recipe *generate.Recipe, choice generate.Options, options Options) (bool, error) {
	out, display, record := options.Out, newScreen(options.Progress), &Search{Workload: recipe.Name, Seed: choice.Seed}
	if entries, _ := os.ReadDir(out); len(entries) > 0 {
		return false, fmt.Errorf("%w: %s is not empty, and a search needs a folder of its own", ErrUnusable, out)
	}
	try := func(rate, seconds int64) (bool, error) {
		t := Trial{Folder: fmt.Sprintf("%02d-%d-%ds", len(record.Trials)+1, rate, seconds), Rate: rate, Seconds: seconds}
		display.say("\nRun %d: %d an hour, for %d s.", len(record.Trials)+1, rate, seconds)
		choice := choice
		choice.Rate, choice.Seconds, options.Out = rate, seconds, filepath.Join(out, t.Folder)
		r, err := RunRecipe(ctx, recipe, choice, options)
		if err != nil {
			return false, err
		}
		display.say("%s", r.Summary())
		t.Passed, t.Breaches, t.Paid, t.P50MS, t.P99MS, t.CPUMS = r.Passed, r.Breaches, round(r.PaidPercent()), r.P50MS, r.P99MS, r.CPUMS
		record.Trials = append(record.Trials, t)
		if r.Breaches+len(r.Unread)+len(r.Crashes) == 0 && !options.KeepData { // There is nothing to trace, and it takes gigabytes.
			err = os.RemoveAll(filepath.Join(options.Out, historyFolder))
		}
		return r.Passed, errors.Join(err, record.write(out))
	}
	top, err := search(cmp.Or(choice.Rate, recipe.RateOn(choice.On)), cmp.Or(choice.Seconds, confirmSeconds), try)
	if err != nil {
		return false, err
	}
	record.TopRate = top
	display.say("\n%12s %8s %7s %9s %8s %9s %9s", "rate", "seconds", "passed", "breaches", "paid %", "p50 ms", "p99 ms")
	for _, t := range record.Trials {
		display.say("%12d %8d %7t %9d %8.2f %9.1f %9.1f", t.Rate, t.Seconds, t.Passed, t.Breaches, t.Paid, t.P50MS, t.P99MS)
	}
	display.say("%s The report is %s.", record.Summary(), filepath.Join(out, searchPageFile))
	return top > 0, record.write(out)
}

// Summary is the outcome in a sentence.
func (s *Search) Summary() string {
	if s.TopRate == 0 {
		return fmt.Sprintf("No rate of %s was confirmed.", s.Workload)
	}
	return fmt.Sprintf("The top rate of %s, with the seed %d, is %d payments an hour.", s.Workload, s.Seed, s.TopRate)
}

// search brackets the top rate by doubling or halving, and narrows the bracket, in short runs. Then it steps down
// until a rate passes some longer runs in a row. No rate is tried again after it has failed.
func search(first, seconds int64, passes func(rate, seconds int64) (bool, error)) (top int64, err error) {
	var failed int64 // The lowest that did, as top is the highest that passed.
	for rate := first; ; {
		passed, err := passes(rate, min(searchSeconds, seconds))
		if err != nil {
			return 0, err
		} else if passed {
			top = rate
		} else {
			failed = rate
		}
		switch {
		case failed == 0:
			rate *= 2
		case top == 0:
			rate /= 2
		default:
			rate = roundRate(math.Sqrt(float64(top) * float64(failed)))
		}
		if rate < max(1, first>>maxHalvings) || rate == top || failed > 0 && float64(failed) <= precision*float64(top) {
			break
		}
	}
	for inARow, retreats := 0, 0; top > 0 && retreats < maxRetreats; {
		switch passed, err := passes(top, seconds); {
		case err != nil:
			return 0, err
		case !passed:
			top, inARow, retreats = roundRate(float64(top)/precision), 0, retreats+1
		case inARow+1 == confirmations:
			return top, nil
		default:
			inARow++
		}
	}
	return 0, nil
}

// roundRate rounds down to three digits.
func roundRate(rate float64) int64 {
	unit := int64(1)
	for rate >= float64(1000*unit) {
		unit *= 10
	}
	return int64(rate) / unit * unit
}
