// Grief compares connectors' limits with having none, on a model of a workload's
// network. A scenario adds traffic of its own to the workload's honest payments.
//
//	go run ./internal/lab/grief [-newcomer 50] [-scenarios fresh,flood|all] FOLDER...
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/lab/workload"
)

func main() {
	var limits config.Limits
	played := flag.String("scenarios", asIs, "all, or some of "+strings.Join(slices.Sorted(maps.Keys(scenarios)), ","))
	jobs := flag.Int("jobs", 4, "runs at once")
	flag.IntVar(&limits.Suspect, "suspect", 0, "as in a connector's limits")
	flag.IntVar(&limits.Heavy, "heavy", 0, "likewise")
	flag.IntVar(&limits.Newcomer, "newcomer", 0, "likewise")
	flag.IntVar(&limits.Known, "known", 0, "likewise")
	flag.Parse()
	names := strings.Split(*played, ",")
	if *played == "all" {
		names = slices.Sorted(maps.Keys(scenarios))
	}
	var runs sync.WaitGroup
	turns := make(chan bool, *jobs)
	for _, folder := range flag.Args() {
		w, err := workload.Read(folder)
		if err != nil {
			log.Fatal(err)
		}
		for _, s := range names {
			if scenarios[s] == nil {
				log.Fatalf("there is no scenario %q", s)
			}
			for _, l := range []config.Limits{{Off: true}, limits} {
				turns <- true
				runs.Go(func() {
					fmt.Printf("%s/%d/%gM %-11s off=%-5v %v\n", w.Name, w.Seed, float64(w.Rate)/1e6, s, l.Off, play(w, s, l))
					<-turns
				})
			}
		}
	}
	runs.Wait()
}

// A result is one run's score.
type result struct {
	paid   map[string]*fraction // By class, for the honest ones.
	worst  float64              // The percentage of class honest paid in its worst 10 s.
	rounds [2]fraction          // Proposals for each payment: honest, hostile.
	peak   float64              // The most that griefers held, as a mean percentage of the accounts that they touched.
	missed int                  // Marks.
}

type fraction struct{ hits, of int }

func (f *fraction) add(hit bool) {
	f.of++
	if hit {
		f.hits++
	}
}

func (f fraction) percent() float64 { return 100 * float64(f.hits) / float64(max(f.of, 1)) }

func (r result) String() (s string) {
	for _, class := range slices.Sorted(maps.Keys(r.paid)) {
		s += fmt.Sprintf("%s %.3f%%  ", class, r.paid[class].percent())
	}
	return s + fmt.Sprintf("worst 10s %.1f%%  griefers hold %.0f%%  rounds %.2f/%.1f  marks missed %d",
		r.worst, r.peak, r.rounds[0].percent()/100, r.rounds[1].percent()/100, r.missed)
}

func play(w *workload.Workload, scenario string, limits config.Limits) result {
	m := newModel(w, limits)
	payments := m.script(scenario)
	r := result{paid: map[string]*fraction{}}
	sample := zero
	for i := range payments {
		m.runUntil(payments[i].StartMS.After(zero))
		m.propose(&payments[i])
		if m.now >= sample {
			sample, r.peak = m.now.Add(sampleTime), max(r.peak, m.hostileShare())
		}
	}
	m.runUntil(m.now.Add(2 * time.Hour))
	if scenario != asIs {
		payments = slices.DeleteFunc(payments, func(p payment) bool { return p.StartMS < begin })
	}
	for i := range payments {
		p, rounds := &payments[i], &r.rounds[0]
		if p.hostile {
			rounds = &r.rounds[1]
		} else if p.Action == workload.Accept || p.Action == workload.AtDeadline && p.ActionMS < -100 {
			if r.paid[p.Class] == nil {
				r.paid[p.Class] = new(fraction)
			}
			r.paid[p.Class].add(p.paid)
		}
		rounds.hits, rounds.of = rounds.hits+p.rounds, rounds.of+1
	}
	r.worst = 100
	for _, f := range tally(payments, &workload.Mark{Class: "honest", EveryMS: 10_000}) {
		r.worst = min(r.worst, f.percent())
	}
	for _, mark := range w.Marks.Marks {
		misses := func(f *fraction) bool { return mark.Slack(f.hits, f.of).Sign() < 0 }
		if scenario == asIs && slices.ContainsFunc(slices.Collect(maps.Values(tally(payments, &mark))), misses) {
			r.missed++
		}
	}
	return r
}

// tally counts the payments that were paid in each slice of a mark.
func tally(payments []payment, mark *workload.Mark) map[workload.Millis]*fraction {
	counts := map[workload.Millis]*fraction{}
	for i := range payments {
		if p := &payments[i]; mark.Takes(&p.Row) {
			var slice workload.Millis
			if mark.EveryMS > 0 {
				slice = (p.StartMS - mark.FromMS) / mark.EveryMS
			}
			if counts[slice] == nil {
				counts[slice] = new(fraction)
			}
			counts[slice].add(p.paid && (mark.WithinMS == nil || p.latency <= mark.WithinMS.Duration()))
		}
	}
	return counts
}

func (m *model) hostileShare() float64 {
	sum, count := 0.0, 0
	for _, a := range m.accounts {
		if a.attacked {
			sum, count = sum+float64(a.hostile)/float64(max(a.free+a.locked, 1)), count+1
		}
	}
	return 100 * sum / float64(max(count, 1))
}
