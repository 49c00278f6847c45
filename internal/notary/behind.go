package notary

import (
	"slices"
	"time"
)

// A notary that is behind says so, and wallets then send only what comes back in good
// time. They cannot tell by themselves: to them a full committee looks like a slow
// ledger or a long way, for which holding back would only lose payments.
const (
	maxOwed = 4096
	// behindFor keeps the word in force while wallets are the ones holding the backlog.
	behindFor = 2 * time.Second
)

func (n *Notary) weighBacklog() {
	was := n.behindUntil != 0
	if slices.ContainsFunc(n.seats, func(s *seat) bool { return s.observer.Owed() > maxOwed }) {
		n.behindUntil = n.clock.Add(behindFor)
	} else if n.behindUntil <= n.clock {
		n.behindUntil = 0
	}
	if was != (n.behindUntil != 0) {
		n.announceCharters()
	}
}
