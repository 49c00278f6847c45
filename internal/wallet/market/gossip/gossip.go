// Package gossip passes the listings that a wallet has checked on to the wallets that have asked for them.
// It is a part for a core, with no I/O of its own.
package gossip

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// Every wallet in the network checks what is passed on. So one lister has Burst listings passed on at once, and then its latest in each Gap.
	Burst = 4
	Gap   = 5 * time.Second
	// Prices and delays change all the time. Their gap grows with the network, so that a wallet passes on 40 a second at most.
	gapPerFirm = 25 * time.Millisecond

	// gather is how long news waits for more, so that a reader wakes once for many listings.
	gather = 100 * time.Millisecond
	// A large network is slow to route by prices and delays in any case, so they wait longer: a second among 3,000 firms.
	gatherPerFirm = time.Second / 3000
	// When a site is lost, every firm has news at once. If that can make no route, it is spread over this time, but for a few in each gather.
	spread    = 4 * time.Second
	perGather = 8
	// A reader's allowance, in bytes. The burst is well within what a link may queue, and is about 8,000 ordinary listings.
	readerRate  = 1 << 20
	readerBurst = 8 << 20
)

// A Spreader has the latest listing of each firm, and knows how far each reader has been told.
type Spreader struct {
	out     *node.Outbox
	topics  map[string]*topic
	waiting []*topic // Those with news that has no serial yet.
	serial  uint64   // The latest.
	order   []turn   // Every topic that has a serial, by that, and some serials that they had before.
	readers []*reader
	sent    flow.Limit       // By reader.
	due     protocol.Instant // Zero if there is nothing to do.
}

// A topic is what one firm lists.
type topic struct {
	latest  *protocol.Hearsay
	from    string // The wallet that showed us that, if any.
	serial  uint64
	waiting bool
	routes  bool // What waits may make a route, or end one. Such news has an allowance of its own.
	// What has been passed on of each kind is paid for, at one a gap, by then.
	paid, paidRoutes protocol.Instant
}

type turn struct {
	serial uint64
	topic  *topic
}

func (t turn) past() bool { return t.topic.serial != t.serial }

type reader struct {
	name     string
	told     uint64 // It has been sent every topic up to this serial.
	informed bool
}

// New returns a spreader that has heard nothing.
func New(out *node.Outbox) *Spreader {
	return &Spreader{out: out, topics: map[string]*topic{}, sent: flow.Limit{PerSecond: readerRate, Burst: readerBurst}}
}

// Tell takes a firm's latest listing, which must not change afterwards. Routes says that it differs in more than prices and delays.
func (s *Spreader) Tell(now protocol.Instant, firm string, h *protocol.Hearsay, from string, routes bool) {
	t := s.topics[firm]
	if t == nil {
		t = new(topic)
		s.topics[firm] = t
	}
	if t.latest, t.from, t.routes = h, from, t.routes || routes; !t.waiting {
		t.waiting, s.waiting = true, append(s.waiting, t)
	}
	s.dueBy(now.Add(s.gather(t.routes || t.serial == 0)))
}

func (s *Spreader) gather(routes bool) time.Duration {
	if routes {
		return gather
	}
	return min(max(gather, time.Duration(len(s.topics))*gatherPerFirm), spread/2)
}

// pay charges for passing a topic on, or else says how long that must wait. The clock may have been set back.
func (s *Spreader) pay(now protocol.Instant, t *topic) (wait time.Duration) {
	paid, gap := &t.paidRoutes, Gap
	if !t.routes {
		paid, gap = &t.paid, max(Gap, time.Duration(len(s.topics))*gapPerFirm)
	}
	*paid = min(max(*paid, now), now.Add(Burst*gap))
	if wait = paid.Sub(now) - (Burst-1)*gap; wait <= 0 {
		*paid = paid.Add(gap)
	}
	return wait
}

func (s *Spreader) dueBy(t protocol.Instant) { s.due = min(cmp.Or(s.due, t), t) }

// Add has a wallet sent every listing, and then each change. To ask again on the same link earns nothing.
func (s *Spreader) Add(now protocol.Instant, wallet string) {
	if !s.Reads(wallet) {
		s.readers = append(s.readers, &reader{name: wallet})
		s.dueBy(now)
	}
}

// Reads reports whether a wallet has been added, and not removed.
func (s *Spreader) Reads(wallet string) bool {
	return slices.ContainsFunc(s.readers, func(r *reader) bool { return r.name == wallet })
}

// Remove follows the end of a wallet's link, or of its interest.
func (s *Spreader) Remove(wallet string) {
	s.readers = slices.DeleteFunc(s.readers, func(r *reader) bool { return r.name == wallet })
}

// Ready ends a round.
func (s *Spreader) Ready(now protocol.Instant) {
	if s.due != 0 && (s.due <= now || s.due > now.Add(Gap)) {
		s.due = 0
		s.number(now)
		for _, r := range s.readers {
			s.serve(now, r)
		}
	}
	s.out.WakeAt(s.due)
}

// number gives a serial to the news whose turn has come.
func (s *Spreader) number(now protocol.Instant) {
	room := max(perGather, len(s.topics)/int(spread/s.gather(false)))
	s.waiting = slices.DeleteFunc(s.waiting, func(t *topic) bool {
		if !t.routes && t.serial != 0 && room <= 0 {
			s.dueBy(now.Add(s.gather(false)))
			return false
		}
		if wait := s.pay(now, t); wait > 0 {
			s.dueBy(now.Add(min(max(wait, s.gather(t.routes)), Gap)))
			return false
		}
		if s.serial++; !t.routes {
			room--
		}
		t.serial, t.waiting, t.routes = s.serial, false, false
		s.order = append(s.order, turn{s.serial, t})
		return true
	})
	if len(s.order) > 2*len(s.topics) {
		s.order = slices.DeleteFunc(s.order, turn.past)
	}
}

func (s *Spreader) serve(now protocol.Instant, r *reader) {
	first, _ := slices.BinarySearchFunc(s.order, r.told+1, func(t turn, serial uint64) int { return cmp.Compare(t.serial, serial) })
	for _, next := range s.order[first:] {
		if next.past() {
			continue
		}
		t := next.topic
		if t.from != r.name || !r.informed { // It may have restarted since.
			if wait := s.sent.Wait(now, r.name, 0); wait > 0 {
				s.dueBy(now.Add(max(wait, gather)))
				return
			}
			s.sent.Charge(now, r.name, size(&t.latest.Listing))
			s.out.Send(r.name, t.latest)
		}
		r.told = t.serial
	}
	if !r.informed {
		r.informed = true
		s.out.Send(r.name, &protocol.Informed{})
	}
}

// size is at least a listing's bytes on a link.
func size(l *protocol.Listing) int {
	bytes := 256 + 40*len(l.Trust.Notaries)
	for i := range l.Pairs {
		bytes += 64 + len(l.Pairs[i].From) + len(l.Pairs[i].To)
	}
	for i := range l.Delays {
		bytes += 32 + len(l.Delays[i].Peer)
	}
	return bytes
}
