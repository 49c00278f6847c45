package publish

import (
	"example.com/relay/internal/notary/committee/observe"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/protocol"
)

// A flush is the observations that a member had signed for when an epoch began, and that the log has yet to count.
// They wait for no room and no pace, since the members who would free those may be waiting for the flush.
type flush struct {
	epoch   uint64
	pending []*observe.Payment
	sent    bool
}

// Flush returns the entry that says that a flush is done, if one is to be sent. It finishes one epoch's flush before it starts on
// the latest, or a member that kept rejoining could starve the others. It calls for all the payments, in order, only to start one.
func (pub *Publisher) Flush(now protocol.Instant, again bool, payments func() []*observe.Payment) *tally.Entry {
	f, done := &pub.flush, pub.count.Members[pub.member.Place].Flushed
	if f.epoch <= done && done < pub.count.Epoch {
		pub.startFlush(now, payments())
	}
	for len(f.pending) > 0 && f.pending[0].Stage() >= observe.Counted {
		f.pending = f.pending[1:]
	}
	if f.epoch > done && len(f.pending) == 0 && (again || !f.sent) {
		f.sent = true
		return &tally.Entry{Flushed: f.epoch}
	}
	return nil
}

func (pub *Publisher) startFlush(now protocol.Instant, payments []*observe.Payment) {
	pub.flush = flush{epoch: pub.count.Epoch}
	for _, p := range payments {
		if p.Signed() && (p.Stage() == observe.Written || p.Stage() == observe.Saved) {
			pub.flush.pending, p.Flushing = append(pub.flush.pending, p), true
			if p.Queued {
				pub.queueFlush(p)
			}
			pub.Expedite(now, p)
		}
	}
}

// Restored drops the flush under way, since a snapshot has replaced the count.
func (pub *Publisher) Restored() { pub.flush = flush{} }
