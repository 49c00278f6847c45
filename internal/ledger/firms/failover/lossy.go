package failover

import (
	"time"

	"example.com/relay/internal/config"
)

// Where lines are full, every node is silent now and then. Echoes and takeovers would only fill them more.
// So a node whose line drops packets is sounded seldom, and is given time, unless its partner's line is sound. Then one takeover ends the trouble.
const (
	// lossTime is how long a link's word counts, and how much longer such a node may be silent.
	lossTime = 4 * time.Second
	// lossyTicks is how far apart the echoes are.
	lossyTicks = 10
)

// losses are what is left of lossTime for each of a post's lines.
type losses struct{ active, waiting time.Duration }

// Lossy takes a link's word that the line to a member is dropping packets.
func (u *Umpire) Lossy(member *config.Member) {
	if p := u.byName[member.Principal()]; p != nil && member.For != "" {
		p.losses.waiting = lossTime
	} else if p != nil {
		p.losses.active = lossTime
	}
}

// Refused takes a link's word that nothing listens at either of a member's addresses, which no loss would explain. A Down follows.
func (u *Umpire) Refused(member string) {
	if p := u.byName[member]; p != nil {
		p.losses.active = 0
	}
}

// shared reports whether both lines drop packets.
func (l *losses) shared() bool { return l.active > 0 && l.waiting > 0 }

func (l *losses) tick(d time.Duration) { l.active, l.waiting = max(l.active-d, 0), max(l.waiting-d, 0) }

// spares reports whether to send no echo in this tick, on a line that may be full.
func (u *Umpire) spares(lossy bool) bool { return lossy && u.ticks%lossyTicks != 0 }
