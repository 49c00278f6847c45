package observe

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A notary cannot tell a made-up payment from a real one, and a busy wallet has thousands of real ones a
// second. But the wallet's ledger can count them. So a wallet has credit for as many new payments as its
// ledger says have arrived. Beyond that its Submits wait, for the few that are taken on trust or for their deadlines.
const (
	trustRate = 200
	// trustBurst covers a wallet that goes from nothing to its full speed, until its ledger has said so.
	trustBurst = 1024
	// trustSpare is what stale answers leave of that, for new ones that come before their ledger's word.
	trustSpare = trustBurst / 4
	// creditSlack is kept beyond what the ledger holds, since the escrows that it reports may have settled already.
	creditSlack = 4096
	// A ledger does not tell of fewer arrivals than untold. So that many a second count towards the beat without its word.
	untold = 64
	// maxForfeit bounds a forger's debt, so that a wallet that was broken into is soon itself again.
	maxForfeit = time.Second
)

// Credit is one notary's, for all its seats.
type Credit struct {
	Network *config.Directory // Its owner keeps it up to date.

	byLedger map[string]int
	trust    flow.Limit
	// backlog is charged for forgeries among stale answers, and holds back only stale ones. A thief can leave minutes' worth of those.
	backlog flow.Limit

	// These are byLedger and trust over again, for what counts towards the beat. That is spent as answers come, and not as they are checked.
	unheard map[string]int
	untold  flow.Limit
}

// NewCredit returns one in which no ledger has spoken.
func NewCredit() Credit {
	limit := flow.Limit{PerSecond: trustRate, Burst: trustBurst}
	return Credit{byLedger: map[string]int{}, trust: limit, backlog: limit, unheard: map[string]int{}, untold: flow.Limit{PerSecond: untold, Burst: untold}}
}

// Grant takes a replica's word for its own ledger.
func (c *Credit) Grant(sender string, m *protocol.Arrivals) {
	from := c.Network.Member(sender)
	if from != nil && from.Role == config.Replica {
		const most = 1 << 30
		arrived, held := min(max(m.Payments, 0), most), min(max(m.Held, 0), most)
		c.byLedger[from.Ledger] = min(c.byLedger[from.Ledger], held+creditSlack) + arrived
		c.unheard[from.Ledger] = min(c.unheard[from.Ledger], held+creditSlack) + arrived
	}
}

// real says how many of a Submit's answers count towards the beat. All the network keeps that, so no wallet may lengthen it by its own word.
func (c *Credit) real(now protocol.Instant, name string, answers int) (counted int) {
	caller := c.Network.Member(name)
	if caller == nil || caller.Role != config.Wallet {
		return 0
	}
	counted = min(answers, c.unheard[caller.Ledger])
	c.unheard[caller.Ledger] -= counted
	for counted < answers && c.untold.Allow(now, name, 1) {
		counted++
	}
	return counted
}

// Granted reports whether a caller is a wallet that has some of its ledger's word left.
func (c *Credit) Granted(name string) bool { return c.left(name) > 0 }

func (c *Credit) left(name string) int {
	if caller := c.Network.Member(name); caller != nil && caller.Role == config.Wallet {
		return c.byLedger[caller.Ledger]
	}
	return 0
}

// A purse is what one caller can pay with at one instant.
type purse struct {
	*Credit
	now     protocol.Instant
	caller  *config.Member // Nil if it has left the directory, and so can send no more.
	keep    int            // How much of its ledger's word it may not spend.
	spare   int            // Likewise of what is taken on trust.
	blocked bool           // It has yet to pay for its forgeries.
}

// purse has stale answers leave some credit, since a ledger reports a payment a moment before its wallet submits it.
func (c *Credit) purse(now protocol.Instant, name string, stale bool) purse {
	p := purse{Credit: c, now: now, caller: c.Network.Member(name)}
	p.blocked = c.trust.Wait(now, name, 0) > 0 || stale && c.backlog.Wait(now, name, 0) > 0
	if stale {
		p.keep, p.spare = trustBurst, trustSpare
	}
	return p
}

// spend charges for a payment, and reports whether the caller could pay, and whether with its ledger's word.
func (p purse) spend() (paid, credited bool) {
	switch {
	case p.caller == nil:
		return true, false
	case p.blocked:
		return false, false
	case p.caller.Role == config.Wallet && p.byLedger[p.caller.Ledger] > p.keep:
		p.byLedger[p.caller.Ledger]--
		return true, true
	}
	return p.trust.Wait(p.now, p.caller.Name, 1+p.spare) == 0 && p.trust.Allow(p.now, p.caller.Name, 1), false
}

// forfeit charges for the checks that a forgery wasted. A ledger's word cannot pay for them, since a lying ledger has any amount of that.
func (c *Credit) forfeit(now protocol.Instant, name string, checks int, stale bool) {
	account := &c.trust
	if stale {
		account = &c.backlog
	}
	if account.Wait(now, name, 0) < maxForfeit {
		account.Charge(now, name, checks)
	}
}
