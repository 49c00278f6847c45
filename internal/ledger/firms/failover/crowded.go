package failover

import (
	"time"

	"example.com/relay/internal/node"
)

// A node that has just taken over has hundreds of links to make. Where machines are full, that keeps it silent while its idle partner answers,
// and to replace it would only begin that work again. A replica may be served first, and so have no lag. So it goes by how idle its machine is.
const (
	// busy leaves less than the third that a machine should have idle. It counts once it has lasted for longer than a burst.
	busy      node.Crowding = 70
	busyAfter               = 6 * time.Second
	mostBusy                = 2 * busyAfter
	// A node is then given more time for settleTime after its takeover, and at any time while the machine has nothing idle.
	settleTime = time.Minute
	// That is as much as a takeover within 2 s leaves, unless the pair may go on trading places.
	busyPatience   = 800 * time.Millisecond
	settlePatience = 8 * time.Second
)

type machine struct {
	crowding node.Crowding
	lasted   time.Duration // How long it has been busy, less twice the time that it has not.
	full     time.Duration // What is left of settleTime since it had nothing idle, after being busy for long.
}

// Crowding takes the latest of the replica's machine.
func (u *Umpire) Crowding(c node.Crowding) { u.machine.crowding = c }

func (m *machine) tick(d time.Duration) {
	if m.full = max(m.full-d, 0); m.crowding >= node.Crowded && m.lasted >= busyAfter {
		m.full = settleTime
	}
	if m.crowding < busy {
		d *= -2
	}
	m.lasted = min(max(m.lasted+d, 0), mostBusy)
}

// settling reports whether a post's silence is likely to be for want of CPU. A machine that acknowledges nothing is not at work.
func (u *Umpire) settling(p *post) bool {
	return u.machine.lasted >= busyAfter && (p.settle > 0 || u.machine.crowding >= node.Crowded) && !p.stalled
}

// mayChurn reports whether one more takeover is likely to lead to another: the machine has lately been full,
// the last node to be chosen has yet to speak, or the one before it may have been replaced needlessly.
func (m *machine) mayChurn(p *post) bool {
	return m.crowding >= node.Crowded || m.full > 0 || p.awaited != "" || p.ousted
}

// mayYetListen reports whether a chosen node that refuses links may only be slow to start.
func (u *Umpire) mayYetListen(p *post) bool {
	return p.starting+u.lag > 0 || u.settling(p) && p.awaited != "" && p.starting+settlePatience > 0
}
