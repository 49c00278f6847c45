package audit

import (
	"fmt"
	"math"
	"time"

	"example.com/relay/lab/workload"
)

// A Surge is how the network fared when it was offered more than its top rate.
type Surge struct {
	// Of what the top rate would have paid in that time: the payments that started then and were paid, and those paid within a second.
	PaidPercent   float64 `json:"paid_percent_of_top_rate"`
	PromptPercent float64 `json:"prompt_percent_of_top_rate"`
	// RecoveryMS is how long after its end there was last a quarter of a second in which under 99% of new payments were prompt.
	RecoveryMS workload.Millis `json:"recovery_ms"`
}

func (s *Surge) String() string {
	return fmt.Sprintf("%.1f%% of the top rate was paid, and %.1f%% within a second; 99%% were that prompt again after %v", s.PaidPercent, s.PromptPercent, s.RecoveryMS.Duration())
}

func (a *auditor) scoreSurge(fates []fate) *Surge {
	if a.Surge == nil {
		return nil
	}
	const slice = 250
	type count struct{ rows, paid, prompt int }
	during, after := new(count), map[workload.Millis]*count{}
	for i, f := range fates {
		c := during
		if since := a.Rows[i].StartMS - a.Surge.ToMS; since >= 0 {
			end := since - since%slice + slice
			if after[end] == nil {
				after[end] = new(count)
			}
			c = after[end]
		} else if a.Rows[i].StartMS < a.Surge.FromMS {
			continue
		}
		if c.rows++; f.outcome == workload.Paid {
			if c.paid++; f.latency <= time.Second {
				c.prompt++
			}
		}
	}
	top := float64(a.Rate) * (a.Surge.ToMS - a.Surge.FromMS).Duration().Hours()
	percent := func(n int) float64 { return math.Round(1000*float64(n)/top) / 10 }
	s := &Surge{PaidPercent: percent(during.paid), PromptPercent: percent(during.prompt)}
	for end, c := range after {
		if 100*c.prompt < 99*c.rows {
			s.RecoveryMS = max(s.RecoveryMS, end)
		}
	}
	return s
}
