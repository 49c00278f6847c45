package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// Marks is marks.json: what a run must achieve.
type Marks struct {
	Name     string `json:"name"`
	Seed     int64  `json:"seed"`
	Rate     int64  `json:"rate"` // Payments an hour.
	Seconds  int64  `json:"seconds"`
	SettleMS struct {
		Atomic    Millis `json:"atomic"`
		Universal Millis `json:"universal"`
	} `json:"settle_ms"`
	// RefundMS, if set, is how soon after its deadline every bystander's atomic escrow must be refunded.
	RefundMS Millis      `json:"refund_ms,omitempty"`
	Excused  [][2]Millis `json:"excused"`
	Marks    []Mark      `json:"marks"`
	Surge    *Surge      `json:"surge,omitempty"`
	// OutMS, if set, is the longest for which the customers of any wallet may be out.
	OutMS Millis `json:"out_ms,omitempty"`
	Calm  *Calm  `json:"calm,omitempty"`
	Years *Years `json:"years,omitempty"`
}

// A Calm is a time without faults. The p99 of the payments that start later may be only some times that of its own.
type Calm struct {
	FromMS   Millis  `json:"from_ms"`
	ToMS     Millis  `json:"to_ms"`
	MaxTimes float64 `json:"max_times"`
}

// Years gives the nodes a short horizon. Hot disk, memory, p99 and a replica's restart may grow by at most
// a ratio from one window to the other. Every tenth key carries no time.
type Years struct {
	HorizonMS Millis    `json:"horizon_ms"`
	EarlyMS   [2]Millis `json:"early_ms"`
	LateMS    [2]Millis `json:"late_ms"`
	MaxRatio  float64   `json:"max_ratio"`
}

// The classes of the payments that start in those windows.
const Early, Late = "early", "late"

// A Surge is a time in which more is ordered than the network can carry. The workload's rate is then its top rate.
type Surge struct {
	FromMS Millis `json:"from_ms"`
	ToMS   Millis `json:"to_ms"`
	// ReadsMS are the times after its start at which the sender reads the status of each order of the class Surging.
	ReadsMS []Millis `json:"reads_ms"`
}

// Surging is the class of a surge's own orders.
const Surging = "surge"

// An Outcome is what became of a payment.
type Outcome string

const (
	Paid       Outcome = "paid"
	PaidAtomic Outcome = "paid-atomic" // Only in marks: paid, and in atomic mode.
	Refused    Outcome = "refused"
	Refunded   Outcome = "refunded"
	Split      Outcome = "split"
)

// A Mark bounds the share of a class's payments that have some outcome.
type Mark struct {
	Class      string      `json:"class"`
	Outcome    Outcome     `json:"outcome"`
	FromMS     Millis      `json:"from_ms,omitempty"`
	ToMS       *Millis     `json:"to_ms,omitempty"`
	WithinMS   *Millis     `json:"within_ms,omitempty"`
	EveryMS    Millis      `json:"every_ms,omitempty"`
	Bystanders bool        `json:"bystanders,omitempty"` // Leave out the payments whose own parties were flooding.
	MinPercent json.Number `json:"min_percent,omitempty"`
	MaxPercent json.Number `json:"max_percent,omitempty"`
}

// Takes reports whether the mark counts a row.
func (m *Mark) Takes(r *Row) bool {
	return r.Class == m.Class && r.StartMS >= m.FromMS && (m.ToMS == nil || r.StartMS < *m.ToMS)
}

// Slack is how far hits out of rows, in percent, are inside the mark's limits;
// it is negative if they are outside. It is exact: 999 of 1,000 is 99.9%.
func (m *Mark) Slack(hits, rows int) *big.Rat {
	percent, slack := big.NewRat(100*int64(hits), int64(rows)), big.NewRat(100, 1)
	if least, ok := new(big.Rat).SetString(string(m.MinPercent)); ok {
		slack.Sub(percent, least)
	}
	if most, ok := new(big.Rat).SetString(string(m.MaxPercent)); ok && most.Sub(most, percent).Cmp(slack) < 0 {
		return most
	}
	return slack
}

func (m Mark) String() string {
	s := m.Class + " " + string(m.Outcome)
	if m.Bystanders {
		s = "bystanders: " + s
	}
	if m.WithinMS != nil {
		s += fmt.Sprintf(" within %d ms", *m.WithinMS)
	}
	if m.FromMS > 0 {
		s += fmt.Sprintf(", from %v", m.FromMS.Duration())
	}
	if m.ToMS != nil {
		s += fmt.Sprintf(", until %v", m.ToMS.Duration())
	}
	if m.EveryMS > 0 {
		s += fmt.Sprintf(", in every %v", m.EveryMS.Duration())
	}
	if m.MinPercent != "" {
		s += fmt.Sprintf(", at least %s%%", m.MinPercent)
	}
	if m.MaxPercent != "" {
		s += fmt.Sprintf(", at most %s%%", m.MaxPercent)
	}
	return s
}

func (m *Marks) check() error {
	if s := m.SettleMS; !s.Atomic.valid() || !s.Universal.valid() || s.Atomic == 0 || s.Universal == 0 {
		return errors.New("settle_ms needs a time above 0 for atomic and for universal")
	}
	if !m.RefundMS.valid() {
		return errors.New("refund_ms is out of range")
	}
	if c := m.Calm; !m.OutMS.valid() || c != nil && (!c.FromMS.valid() || !c.ToMS.valid() || c.FromMS >= c.ToMS) {
		return errors.New("out_ms, or a time of the calm, is out of range")
	}
	if s := m.Surge; s != nil && (!s.FromMS.valid() || !s.ToMS.valid() || s.FromMS >= s.ToMS || m.Rate < 1) {
		return errors.New("a surge needs a rate, and from_ms before to_ms")
	}
	if y := m.Years; y != nil && (y.HorizonMS < 1000 || !y.HorizonMS.valid() || y.MaxRatio <= 0) {
		return errors.New("years needs a horizon_ms of at least 1000, and a max_ratio")
	}
	slices.SortFunc(m.Excused, func(a, b [2]Millis) int { return cmp.Compare(a[0], b[0]) })
	for _, window := range m.Excused {
		if !window[0].valid() || !window[1].valid() || window[0] > window[1] {
			return fmt.Errorf("the excused window %v is not [from_ms, to_ms]", window)
		}
	}
	for i, mark := range m.Marks {
		switch {
		case !slices.Contains([]Outcome{Paid, PaidAtomic, Refused, Refunded, Split}, mark.Outcome):
			return fmt.Errorf("mark %d: the outcome %q is not paid, paid-atomic, refused, refunded or split", i, mark.Outcome)
		case mark.MinPercent == "" && mark.MaxPercent == "":
			return fmt.Errorf("mark %d needs min_percent or max_percent", i)
		case !mark.FromMS.valid() || !mark.EveryMS.valid() || mark.WithinMS != nil && !mark.WithinMS.valid():
			return fmt.Errorf("mark %d has a time out of range", i)
		}
	}
	return nil
}
