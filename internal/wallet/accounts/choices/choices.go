// Package choices is the rows that say whose offers are accepted without asking.
//
// A restore of the ledger may have lost a choice to be asked, and nothing can say whose. So in a new era nothing
// is accepted by itself until its customer chooses that again, or the provider confirms all that the ledger has kept.
// A theft of the wallet's key suspends customers' own choices likewise. The default then stays, since it comes from the configuration.
package choices

import (
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol/wire"
)

const (
	accountKeys = "choice/"
	// defaultKey is there only while the default is on. So to turn it off is a deletion, which even a full ledger takes.
	defaultKey   = "choices/default"
	confirmedKey = "choices/confirmed" // It counts only in the era in which it was written.
)

// A Choice is an account's own, or the wallet's default.
type Choice struct {
	On bool
	// Since is the first cursor that it covers. An offer that was waiting for its answer must go on waiting.
	Since uint64
}

func init() { wire.Stored[Choice]("wallet's choice about automatic acceptance", 1) }

func (c *Choice) Code(coder *wire.Coder) { coder.Fields(&c.On, &c.Since) }

// in takes a row that it cannot read for a choice to be asked. It reads a suspended one too.
func in(r state.Row) Choice {
	if value := r.Stated(); value != nil {
		if c := new(Choice); wire.Decode(value, c) == nil {
			return *c
		}
	}
	return Choice{}
}

func set(t *state.Tx, key string, c Choice) {
	t.Vital()
	t.Set(state.Row{Key: key, Value: wire.Encode(&c)})
}

// Of returns the choice that is in force for an account, and whether that is its own.
func Of(v state.View, account string) (_ Choice, own bool) {
	r, own := v.Get(accountKeys + account)
	switch {
	case !own:
		return Default(v), false
	case r.Withheld:
		return ifConfirmed(v, in(r)), true
	}
	return in(r), true
}

// Default is the choice that is in force for an account that has none.
func Default(v state.View) Choice {
	r, _ := v.Get(defaultKey)
	if !v.Restored() {
		return in(r)
	}
	return ifConfirmed(v, in(r))
}

// ifConfirmed takes a suspended choice. Once a theft's is confirmed, it covers the offers that have waited for that.
func ifConfirmed(v state.View, c Choice) Choice {
	r, found := v.Get(confirmedKey)
	if c.On = c.On && found && !r.Withheld; v.Restored() {
		c.Since = max(c.Since, in(r).Since)
	}
	return c
}

// Choose changes an account's choice, from a cursor on. To choose again what a theft has suspended confirms that.
func Choose(t *state.Tx, account string, on bool, from uint64) {
	r, _ := t.Get(accountKeys + account)
	if last, _ := Of(t.View, account); last.On || r.Withheld && in(r).On && !t.Restored() {
		from = last.Since
	}
	Set(t, account, Choice{on, from})
}

// Set is Choose for one who knows the whole of the choice.
func Set(t *state.Tx, account string, c Choice) {
	if !c.On {
		c.Since = 0 // So that to turn it off takes no more room than it had.
	}
	set(t, accountKeys+account, c)
}

// Forget leaves an account to the default.
func Forget(t *state.Tx, account string) { t.Delete(accountKeys + account) }

// HasDefault reports whether the rows have the default as on, whether or not that is in force.
func HasDefault(v state.View) bool {
	_, on := v.Get(defaultKey)
	return on
}

// SetDefault changes the default, from a cursor on, unless it is so already.
func SetDefault(t *state.Tx, on bool, from uint64) {
	if !on {
		t.Delete(defaultKey)
	} else if !HasDefault(t.View) {
		set(t, defaultKey, Choice{true, from})
	}
}

// AnyAsks reports whether some account has a choice of its own, and is asked. It reads every choice.
func AnyAsks(v state.View) bool {
	for r := range v.Scan(accountKeys, "", false) {
		if c := in(r); !c.On || r.Withheld && !ifConfirmed(v, c).On {
			return true
		}
	}
	return false
}

// AnyAccepts reports whether some account has chosen not to be asked, though that may be suspended.
func AnyAccepts(v state.View) bool {
	for r := range v.Scan(accountKeys, "", false) {
		if in(r).On {
			return true
		}
	}
	return false
}

// Suspended reports whether Confirm would change anything. It may read every choice.
func Suspended(v state.View) bool {
	if !v.Restored() && !v.Robbed() || ifConfirmed(v, Choice{On: true}).On {
		return false
	}
	for r := range v.Scan(accountKeys, "", false) {
		if r.Withheld && in(r).On {
			return true
		}
	}
	return v.Restored() && HasDefault(v)
}

// Confirm puts the default, and the choices of earlier eras, back in force from a cursor on.
func Confirm(t *state.Tx, from uint64) {
	if r, found := t.Get(confirmedKey); (t.Restored() || t.Robbed()) && (!found || r.Withheld) {
		set(t, confirmedKey, Choice{true, from})
	}
}
