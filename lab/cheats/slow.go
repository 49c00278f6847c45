package cheats

import (
	"slices"
	"time"

	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// SlowCommit makes a replica's writes commit late, and changes nothing else. It
// holds each acknowledgement of entries, on its way to or from a peer, for as long as delay says.
func SlowCommit(core node.Core, delay func(peer string, sending bool) time.Duration) node.Core {
	return &slowReplica{core: core, delay: delay, links: map[string]int{}}
}

type slowReplica struct {
	core  node.Core
	delay func(peer string, sending bool) time.Duration
	held  node.Timers[acknowledgement]
	links map[string]int // How many times the link with each peer has ended.
}

type acknowledgement struct {
	peer string
	link int
	in   any
	out  node.Envelope
}

func (r *slowReplica) Step(now protocol.Instant, from string, input any) {
	if _, down := input.(node.Down); down {
		r.links[from]++
	}
	if !replication.IsAcknowledgement(input) || !r.hold(now, acknowledgement{peer: from, in: input}) {
		r.core.Step(now, from, input)
	}
}

func (r *slowReplica) hold(now protocol.Instant, a acknowledgement) bool {
	delay := r.delay(a.peer, a.in == nil)
	if delay > 0 {
		a.link = r.links[a.peer]
		r.held.Add(now.Add(delay), a)
	}
	return delay > 0
}

func (r *slowReplica) Ready(now protocol.Instant) node.Effects {
	var late []node.Envelope
	for a := range r.held.Due(now) {
		switch {
		case a.link != r.links[a.peer]: // A link promises that nothing from before its end comes after it.
		case a.in != nil:
			r.core.Step(now, a.peer, a.in)
		default:
			late = append(late, a.out)
		}
	}
	effects := r.core.Ready(now)
	effects.Send = append(late, slices.DeleteFunc(effects.Send, func(e node.Envelope) bool {
		return replication.IsAcknowledgement(e.Message) && r.hold(now, acknowledgement{peer: e.To, out: e})
	})...)
	if next := r.held.Next(); next != 0 && (effects.Wake == 0 || next < effects.Wake) {
		effects.Wake = next
	}
	return effects
}
