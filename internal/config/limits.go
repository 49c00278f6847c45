package config

import (
	"cmp"
	"errors"
	"time"
)

// Limits say how a connector rations its money on each ledger. A payment is
// refused if its corridor would then hold more than a percentage of the money
// that is still free. Which percentage depends on its parties. Zero means the default.
type Limits struct {
	// Off is for measuring what the limits are worth, and no gain from it was measured. On the grief workload 94.034% of
	// honest payments were paid within a second without them, and 99.991% with them, so it is false. Turn it on only for such
	// a comparison, or where every sender is trusted. See journal/liquidity.md.
	Off      bool     `toml:"off" comment:"First come, first served: anyone can lock up everything."`
	Brief    Duration `toml:"brief" comment:"Deadlines up to this are rationed apart from longer ones."`
	Prompt   Duration `toml:"prompt" comment:"How long a payment that no customer can delay may hold money before that counts against its wallets."`
	Suspect  int      `toml:"suspect" comment:"The percentage for a receiver that has lately let payments time out."`
	Heavy    int      `toml:"heavy" comment:"For a party without a record that holds, or asks for, a lot."`
	Newcomer int      `toml:"newcomer" comment:"For other parties without a record."`
	Known    int      `toml:"known" comment:"For a party whose record covers the worst that the payment could cost."`
}

// OrDefaults fills in what was left out.
func (l Limits) OrDefaults() Limits {
	l.Brief.Duration = cmp.Or(l.Brief.Duration, DefaultBrief)
	l.Prompt.Duration = cmp.Or(l.Prompt.Duration, 2*time.Second)
	l.Suspect, l.Heavy = cmp.Or(l.Suspect, 10), cmp.Or(l.Heavy, 35)
	l.Newcomer, l.Known = cmp.Or(l.Newcomer, 60), cmp.Or(l.Known, 300)
	return l
}

// Check reports limits that make no sense.
func (l Limits) Check() error {
	l = l.OrDefaults()
	if l.Brief.Duration < 0 || l.Prompt.Duration < 0 || l.Suspect < 0 || l.Suspect > l.Heavy || l.Heavy > l.Newcomer || l.Newcomer > l.Known || l.Known > 10_000 {
		return errors.New("limits need a positive brief and prompt, and 0 < suspect <= heavy <= newcomer <= known <= 10000")
	}
	return nil
}

// DefaultBrief is Limits.Brief, unless that is set.
const DefaultBrief = 20 * time.Second

// EarlyBriefs is how many times Limits.Brief a deadline may be away for a hop to lock early. It covers an order's default deadline.
const EarlyBriefs = 2
