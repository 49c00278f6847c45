package notary

import (
	"time"

	"example.com/relay/internal/protocol"
)

const (
	quotaRate  = 10_000 // Tokens a second: more than any one wallet or ledger needs.
	quotaBurst = 50_000 // Room for a ledger that finds a backlog of deadlines.
	// maxUndecided bounds the payments that one caller has started and the log has
	// not decided, so that a flood cannot take all the room there is.
	maxUndecided = 1 << 16
)

// A quota is what one caller has used. A token buys one payment's worth of work.
type quota struct {
	spent     int64
	at        protocol.Instant
	undecided int
}

func (n *Notary) quota(caller string) *quota {
	if n.quotas[caller] == nil {
		n.quotas[caller] = new(quota)
	}
	return n.quotas[caller]
}

// entryCost is the tokens for putting another member's entry in line.
func entryCost(e *Entry) int {
	observations := len(e.Observations)
	for _, sealed := range e.Sealed {
		observations += len(sealed.Observations) + len(sealed.Seal.Votes)
	}
	return 1 + observations/2 + 4*len(e.Sealed)
}

// allow charges a caller. Beyond its quota it is ignored, and will ask again.
func (n *Notary) allow(caller string, tokens int) bool {
	q := n.quota(caller)
	if earned := int64(n.clock.Sub(q.at) / (time.Second / quotaRate)); earned > 0 {
		q.spent, q.at = max(q.spent-earned, 0), n.clock
	}
	if q.spent+int64(tokens) > quotaBurst {
		return false
	}
	q.spent += int64(tokens)
	return true
}
