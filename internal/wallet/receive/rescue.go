package receive

import (
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/internal/wallet/receive/submit"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// On a starved machine one round can last for seconds, and an acceptance that waited for it would miss its deadline.
// So the front end may sign and send one that the core has left unsent for long. The core still has the call, and does all the rest.

// These are the values of an offer's rescue. An offer has one answer, because only an open one can be rescued, or closed for a decline.
const (
	notRescuable = iota
	rescuable
	rescued
)

const (
	// What goes this way passes the core's queue, so each origin has a part of what a link carries, and each sender half of that.
	rescueBytes = submit.Bytes / 4
	// leastRescued is what a short answer counts as, so that one limit bounds their number too.
	leastRescued = 800
)

// shared is what a rescue may read of a receiver. The core also holds its lock to change the map of offers.
type shared struct {
	sync.Mutex
	config           *config.Node // Nil while nothing may be rescued.
	origins, senders flow.Limit
}

func (s *shared) open() {
	s.origins = flow.Limit{PerSecond: rescueBytes, Burst: rescueBytes}
	s.senders = flow.Limit{PerSecond: rescueBytes / 2, Burst: rescueBytes / 2}
}

func (r *Receiver) put(o *offer) {
	r.shared.Lock()
	defer r.shared.Unlock()
	r.offers[o.id] = o
}

func (r *Receiver) remove(o *offer) {
	r.shared.Lock()
	defer r.shared.Unlock()
	delete(r.offers, o.id)
}

// allowRescue is for an offer that is about to be shown. All that an acceptance needs of it stays as it is from then on.
func (r *Receiver) allowRescue(o *offer) {
	if o.rescue.Load() == notRescuable && !r.answeredElsewhere(o) {
		if o.terms().Mode == protocol.Atomic {
			o.committee = r.submits.Committee(o.terms().Committee)
		}
		o.rescue.Store(rescuable)
	}
}

// Rescue signs and sends the acceptances of those offers that it may, whose deadlines are within some time, and names them. Any goroutine may call it.
func (r *Receiver) Rescue(now protocol.Instant, within time.Duration, ids []protocol.PaymentID, receiver string, send func(to protocol.PublicKey, m wire.Value)) (signed []protocol.PaymentID) {
	c, offers := r.takeForRescue(now, within, ids, receiver)
	for _, o := range offers {
		signed = append(signed, o.id)
	}
	for len(offers) > 0 {
		first, home := offers[0], c.Network.Ledger(c.Self().Ledger)
		key, _ := c.Holding(first.terms().Signer())
		if first.terms().Mode == protocol.Universal {
			// Any replica may have come to lead during the round. With no tag, nobody awaits the reply.
			m := &protocol.Request{Body: new(first.claim(key))}
			for _, replica := range home.Replicas {
				send(c.Network.Member(replica).Identity(), m)
			}
			offers = offers[1:]
			continue
		}
		var answers []protocol.Response
		offers = slices.DeleteFunc(offers, func(o *offer) bool {
			fits := o.terms().Committee == first.terms().Committee && o.terms().Receiver == first.terms().Receiver && len(answers) < protocol.MaxAnswers
			if fits {
				answers = append(answers, o.response(true, home.ID))
			}
			return fits
		})
		m := submit.Sign(now, key, first.committee, answers)
		for _, member := range first.committee.Identities() {
			send(member, m)
		}
	}
	return signed
}

func (r *Receiver) takeForRescue(now protocol.Instant, within time.Duration, ids []protocol.PaymentID, receiver string) (c *config.Node, offers []*offer) {
	s := &r.shared
	s.Lock()
	defer s.Unlock()
	if c = s.config; c == nil {
		return nil, nil
	}
	for _, id := range ids {
		o := r.offers[id]
		if o == nil || o.rescue.Load() != rescuable || !o.isTo(receiver) || o.terms().Deadline.Sub(now) > within || o.tooLateToClaim(now, c.Network.Ledger(c.Self().Ledger)) {
			continue
		}
		_, held := c.Holding(o.terms().Signer())
		sender, size := o.origin()+" "+o.sender(), max(protocol.SizeOfConsents(o.consents), leastRescued)
		if held && s.senders.Wait(now, sender, 0) == 0 && s.origins.Wait(now, o.origin(), 0) == 0 && o.rescue.CompareAndSwap(rescuable, rescued) {
			s.senders.Charge(now, sender, size)
			s.origins.Charge(now, o.origin(), size)
			offers = append(offers, o)
		}
	}
	return c, offers
}
