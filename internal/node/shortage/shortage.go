// Package shortage names what a firm's business needs, and can run out of. A node reports each that is low or out, and package
// admin shows them all in the same way: in the log, the status and the metrics. docs/operations.md lists them for operators.
package shortage

import "time"

// A Kind is something that can run out, or end.
type Kind string

// Those of connectors, wallets, notaries and replicas.
const (
	Price    Kind = "price"
	Money    Kind = "money"
	Ceiling  Kind = "ceiling"
	Freeze   Kind = "freeze"
	Treasury Kind = "treasury"
	Standby  Kind = "standby"

	Certificate  Kind = "certificate"
	Token        Kind = "token"
	Rows         Kind = "rows"
	Confirmation Kind = "confirmation"
	Webhooks     Kind = "webhooks"

	Charter Kind = "charter"
	Seats   Kind = "seats"
	Disk    Kind = "disk"
)

// Kinds has them all.
var Kinds = []Kind{Price, Money, Ceiling, Standby, Freeze, Treasury, Certificate, Token, Rows, Confirmation, Webhooks, Charter, Seats, Disk}

// A Shortage is one thing that is low, or out.
type Shortage struct {
	Kind  Kind      `json:"kind"`
	Of    string    `json:"of,omitempty"` // Which pair, account, token or committee.
	Out   bool      `json:"out"`          // It stops business now. Otherwise it is likely to.
	Until time.Time `json:"until,omitzero"`
	Cure  string    `json:"cure"`
}

// A List is built by its methods.
type List []Shortage

// Add adds a shortage if the thing is low or out.
func (l *List) Add(kind Kind, of string, low, out bool, cure string) {
	if low || out {
		*l = append(*l, Shortage{Kind: kind, Of: of, Out: out, Cure: cure})
	}
}

// Ending adds something that ends at a known time, once that is within some notice.
func (l *List) Ending(kind Kind, of string, now, until time.Time, notice time.Duration, cure string) {
	if left := until.Sub(now); left < notice {
		*l = append(*l, Shortage{Kind: kind, Of: of, Out: left <= 0, Until: until, Cure: cure})
	}
}

// A Peak is the most that an account has been seen to hold. It stands for the usual level, where nobody has named one.
type Peak int64

// Low takes note of a balance, and reports whether it is under a tenth of the peak.
func (p *Peak) Low(balance int64) bool {
	*p = max(*p, Peak(balance))
	return balance < (int64(*p)+9)/10
}
