package questions

import (
	"log/slog"
	"math/bits"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// This file raises the alarm for escrows whose verdicts are in an archive that is out of reach. They stay held, and are asked about as before.

// Unarchived takes a member's word that it cannot read the closing of some payments.
func (a *Asker) Unarchived(from *config.Member, m *protocol.Unarchived) {
	qs := a.under(m.Committee)
	if qs == nil {
		return
	}
	place := a.book.Charter(m.Committee).Committee.Place(from.Identity())
	for _, id := range m.Payments[:min(len(m.Payments), protocol.MaxAsk)] {
		h := a.book.Awaiting(id)
		if place < 0 || h == nil || qs.open[h.ID] == nil {
			continue
		}
		q := qs.open[h.ID]
		if q.unarchived |= 1 << place; a.stranded(q) && !qs.alarmed {
			qs.alarmed = true
			slog.Error(`escrows stay held, since their notaries cannot read the closing that has their verdicts: see "The archive" in the notary's guide`,
				"committee", m.Committee, "deadline", h.Terms.Deadline.Time(), "payment", id)
		}
	}
}

func (a *Asker) stranded(q *question) bool {
	return q.unarchived != 0 && bits.OnesCount64(q.unarchived) > a.book.Charter(q.Terms.Committee).Committee.F()
}

// Stranded counts the open questions of which more than f members have said so.
func (a *Asker) Stranded() (escrows int) {
	for _, qs := range a.overdue {
		for _, q := range qs.open {
			if a.stranded(q) {
				escrows++
			}
		}
	}
	return escrows
}
