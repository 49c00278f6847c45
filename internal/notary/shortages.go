package notary

import (
	"time"

	"example.com/relay/internal/node/shortage"
	"example.com/relay/protocol"
)

// charterNotice is well past the time at which members renew one.
const charterNotice = time.Hour

// Shortages are those of seats, and of charters. Neither is ever out, since a committee that lapses is replaced by another.
func (n *Notary) Shortages(now protocol.Instant) (all shortage.List) {
	if n.retiring() {
		return nil
	}
	all.Add(shortage.Seats, "", !n.willing(), false, "raise max_committees and reload, or it can join no new committee")
	for _, s := range n.seats {
		if now < s.charter.Until && !s.idle() && s.winding == nil {
			all.Ending(shortage.Charter, s.id.String(), now.Time(), s.charter.Until.Time(), charterNotice, "unless a member has left, see that every member is up and willing")
		}
	}
	return all
}
