package node

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// What a wallet sends a connector shares a line with the news that calls for a claim. So a connector that has money at stake
// sends a Narrow, and the wallet then keeps only a window of its messages in the line, as a ledger does. The rest wait here, in order.

const (
	// straitTrip is a round trip to the far side of the world. Neither end publishes its distance from the other.
	straitTrip = 300 * time.Millisecond
	// straitRoom bounds what waits for one connector. One that leaves more unanswered is sent it, and its link's own bounds apply.
	straitRoom = 4 << 20
)

// straits has the connectors that have sent a Narrow on their present links.
type straits map[string]*strait

type strait struct {
	window flow.Window
	held   []sized
	bytes  int    // Of those.
	marked uint64 // The number of our last Echo. Those of the core are random, and so far larger.
}

type sized struct {
	Envelope
	bytes int
}

// hear looks at an input, and reports whether it was for a strait alone.
func (all *straits) hear(d *Detours, from string, input any) bool {
	switch m := input.(type) {
	case Down:
		delete(*all, from)
	case *protocol.Narrow:
		if d.directory.Is(from, config.Connector) {
			s := all.of(from)
			s.window.Most = m.Limit()
			s.pass(d, from)
		}
		return true
	case *protocol.Echo:
		if s := (*all)[from]; s != nil && m.Answer && m.Number != 0 && m.Number <= s.marked {
			s.window.Lag = d.lag
			s.window.Read(d.clock, m.Number)
			s.pass(d, from)
			return true
		}
	}
	return false
}

func (all *straits) of(connector string) *strait {
	if *all == nil {
		*all = straits{}
	}
	if (*all)[connector] == nil {
		(*all)[connector] = &strait{window: flow.Window{Trip: straitTrip}}
	}
	return (*all)[connector]
}

func (s *strait) send(d *Detours, e Envelope) {
	if s.window.Most == 0 {
		d.out.effects.Send = append(d.out.effects.Send, e)
		return
	}
	bytes := len(encode(e.Message))
	s.held, s.bytes = append(s.held, sized{e, bytes}), s.bytes+bytes
	s.pass(d, e.To)
}

// pass sends as much as the window allows.
func (s *strait) pass(d *Detours, to string) {
	for len(s.held) > 0 && (s.window.Most == 0 || s.window.Open(d.clock) || s.bytes > straitRoom) {
		next := s.held[0]
		s.held[0], s.held, s.bytes = sized{}, s.held[1:], s.bytes-next.bytes
		s.window.Send(d.clock, next.bytes)
		d.out.effects.Send = append(d.out.effects.Send, next.Envelope)
	}
	if place, due := s.window.Mark(d.clock); due {
		s.marked = place
		d.out.Send(to, &protocol.Echo{Number: place})
	}
}
