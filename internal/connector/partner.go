package connector

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/connector/prices"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A waiting node claims only on the ledgers that it watches, and its file may lack a pair. So it asks the active node where that trades,
// and says where it watches. The short gap of standby_claims is used only between ledgers that it has named, and elsewhere that of a lone node.
// The two talk directly, since a ledger that carried their words could lose or hold back one of them. lab/models/partner.pml has the argument.

const (
	askPartnerAgain = time.Second // After their link has ended.
	// askPartnerEvery finds a link that died in silence. The active node cannot dial the other.
	askPartnerEvery = 5 * time.Second
)

// A legacy passes from each of a process's spells to the next. It is lost with the process, whose partner must then say it all again.
type legacy struct {
	prices  prices.Legacy
	covered map[string]bool
}

// A cover is what the active node knows of its partner.
type cover struct {
	// covered are the ledgers that it has watched or traded on. It may have restarted since, but is not ready until it has them again.
	covered map[string]bool
	waiting string // The name by which it has asked, while that link lasts.
}

// hearPartner takes any input from the firm's waiting node.
func (c *Connector) hearPartner(from string, input any) {
	switch m := input.(type) {
	case *protocol.Venues:
		for _, ledger := range m.Ledgers {
			c.cover.covered[ledger] = true
		}
		c.cover.waiting = from
		c.tellPartner()
		c.relist()
	case node.Down:
		if from == c.cover.waiting {
			c.cover.waiting = ""
		}
	}
}

// tellPartner stops counting on any ledger that it leaves out, since the partner may have restarted without it.
func (c *Connector) tellPartner() {
	if c.cover.waiting != "" {
		traded := ledgersOf(c.prices.Listing())
		maps.DeleteFunc(c.cover.covered, func(ledger string, _ bool) bool { return !slices.Contains(traded, ledger) })
		former := slices.DeleteFunc(idsOf(c.venues.all), func(ledger string) bool { return slices.Contains(traded, ledger) })
		c.out.Send(c.cover.waiting, &protocol.Venues{Ledgers: traded, Former: former})
	}
}

// uncovered reports whether the short gap would count on a partner that may not be watching a ledger. A standby that only claims watches them all.
func (c *Connector) uncovered(ledger string) bool {
	return c.settings.StandbyClaims && !c.cover.covered[ledger] && c.config.Partnered()
}

// A briefing is what the waiting node knows of its partner.
type briefing struct {
	covered map[string]bool // As in a cover, for when it takes over.
	needed  []string        // The ledgers of its pairs,
	former  []string        // and of earlier ones, which may be gone for good and so never make us unready,
	heard   bool            // if it has said so in this spell.
	told    int             // How many ledgers we have last named,
	next    protocol.Instant
}

// hearPartner takes any input from the firm's active node.
func (s *Standby) hearPartner(input any) {
	b := &s.briefing
	switch m := input.(type) {
	case *protocol.Venues:
		b.needed, b.former, b.heard = m.Ledgers, m.Former, true
		s.watchNeeded()
	case node.Down:
		b.next = min(b.next, s.now.Add(askPartnerAgain))
	}
}

// watchNeeded takes up the partner's ledgers. A payment through one may have been paid out at any time since we started.
func (s *Standby) watchNeeded() {
	for _, ledger := range slices.Concat(s.briefing.needed, s.briefing.former) {
		if s.config.Network.Ledger(ledger) == nil {
			continue
		}
		if slices.Contains(s.briefing.needed, ledger) {
			s.briefing.covered[ledger] = true
		}
		if s.watched[ledger] == nil {
			for _, v := range s.venues.all {
				v.skipped = earlier(v.skipped, v.poll.began)
			}
			s.venues.add(s.watch(ledger))
			s.watched[ledger].show(s.now)
		}
	}
}

func (s *Standby) askPartner() {
	if !s.config.Waits() || s.alone {
		return
	}
	b, watched := &s.briefing, 0
	for _, v := range s.venues.all {
		if v.rebuilt {
			watched++
		}
	}
	if left := b.next.Sub(s.now); watched > b.told || left <= 0 || left > askPartnerEvery {
		m := new(protocol.Venues)
		for _, v := range s.venues.all {
			if v.rebuilt {
				m.Ledgers = append(m.Ledgers, v.id)
			}
		}
		b.next = s.now.Add(askPartnerEvery)
		s.out.Send(s.connector, m)
	}
	b.told = watched
	s.out.WakeAt(b.next)
}

// unbriefed says why the node might not claim all that its partner counts on it to, or is nil.
func (s *Standby) unbriefed() error {
	b := &s.briefing
	if !b.heard && s.config.Waits() && s.config.Connector.StandbyClaims {
		return fmt.Errorf("it has yet to reach the active node of %s, to learn where that trades", s.connector)
	}
	if i := slices.IndexFunc(b.needed, func(ledger string) bool { return s.watched[ledger] == nil }); i >= 0 {
		return fmt.Errorf("its partner trades on %s, which its directory lacks", b.needed[i])
	}
	return unready(s.ledgers, slices.DeleteFunc(slices.Clone(b.needed), func(ledger string) bool { return s.watched[ledger].left() }))
}

// Bequeath and Inherit implement standby.Heir.
func (c *Connector) Bequeath() any { return legacy{c.prices.Bequeath(), maps.Clone(c.cover.covered)} }

func (c *Connector) Inherit(from any) {
	l := from.(legacy)
	c.prices.Inherit(c.now, l.prices)
	maps.Copy(c.cover.covered, l.covered)
	c.relist()
}

// Bequeath implements standby.Heir. From then on the node has no partner to wait for.
func (s *Standby) Bequeath() any {
	s.alone = true
	return legacy{s.prices.Bequeath(), maps.Clone(s.briefing.covered)}
}

// Inherit implements standby.Heir.
func (s *Standby) Inherit(from any) {
	l := from.(legacy)
	s.alone, s.briefing.heard, s.briefing.next = false, false, 0
	s.prices.Inherit(s.now, l.prices)
	maps.Copy(s.briefing.covered, l.covered)
}
