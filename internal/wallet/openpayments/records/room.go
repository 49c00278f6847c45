package records

import (
	"sync"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

const (
	chargePrefix = "op/charge/"

	// A record costs a unit, and one more for each bytesPerUnit of its length. One client may have a quarter of the units.
	roomUnits    = 200_000
	bytesPerUnit = 1 << 10
)

// A Holder is whose room a record takes: an account on a ledger, or with no ledger a stranger's source.
type Holder struct{ Ledger, Name string }

type charge struct {
	Holder
	Cost int
}

func (h *Head) chargeKey() string { return chargePrefix + string(h.Kind) + "/" + h.ID }

// A Room bounds the records that anybody can make: those that no account's holder has consented to, and no money has touched.
// They perish.
type Room struct {
	units int
	mu    sync.Mutex
	taken flow.Room
}

// NewRoom returns an empty one.
func NewRoom() *Room { return &Room{units: roomUnits} }

// Add saves a new record. If there is no room it refuses, and the turn must fail.
func (r *Room) Add(t *state.Tx, record Record, holder Holder) error {
	record.Header().Holder = holder
	if !r.take(holder, Save(t, record)) {
		return customer.Refuse(protocol.Busy, "too many of this client's grants and unpaid incoming payments are open")
	}
	return nil
}

func (r *Room) take(h Holder, cost int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken.Size, r.taken.Reserve = r.units, true
	fits := r.taken.Fits(h.Ledger, cost, h.Name)
	if fits {
		r.taken.Take(h.Ledger, cost, h.Name)
	}
	return fits
}

// Recount is how room is freed, since rows perish unannounced. What is added meanwhile counts from the next time.
func (r *Room) Recount(v state.View) {
	var taken flow.Room
	for row := range v.Scan(chargePrefix, "", false) {
		var c charge
		read(row, &c)
		taken.Take(c.Ledger, c.Cost, c.Name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken = taken
}
