package failover

import (
	"time"

	"example.com/relay/internal/node"
)

// A node that has just taken over has hundreds of links to make. Where machines are full, that keeps it silent while its idle partner answers,
// and to replace it would only begin that work again. A replica may be served first, and so have no lag. So it goes by how idle its machine is.
const (
	// full leaves less than the third that a machine should have idle.
	full node.Crowding = 70
	// fullFor is how long that counts, and settleTime for how long after its takeover a node is given settlePatience more.
	fullFor        = 5 * time.Second
	settleTime     = 30 * time.Second
	settlePatience = 8 * time.Second
)

// Crowding takes the latest of the replica's machine.
func (u *Umpire) Crowding(c node.Crowding) {
	if c >= full {
		u.full = fullFor
	}
}

// settling reports whether a post's silence is likely to be that work. A machine that acknowledges nothing is not at work.
func (u *Umpire) settling(p *post) bool { return u.full > 0 && p.settle > 0 && !p.stalled }

// mayYetListen reports whether a chosen node that refuses links may only be slow to start.
func (u *Umpire) mayYetListen(p *post) bool {
	return p.starting+u.lag > 0 || u.settling(p) && p.awaited != "" && p.starting+settlePatience > 0
}
