// Package umpire is the part of a ledger's leader that chooses which of a firm's two nodes is active.
//
// Both must reach the ledger, and need not reach each other. The umpire chooses a waiting node only while the active one
// is silent, so no cut can have the two take the role from each other. A wrong choice costs a restart, and never money.
package umpire

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// leastPatience is how long an active node may take over an echo, if the ledger's bound on a round trip is less.
	leastPatience = 200 * time.Millisecond
	// queueTime is how much longer it may take while it is sending other things, behind which its answer may be waiting.
	queueTime = 800 * time.Millisecond
	// startTime is how long a chosen node has to make its link, before the other may be chosen.
	startTime = time.Second
)

// An Umpire counts time in ticks, so that a leader which was paused blames nobody.
type Umpire struct {
	out    *node.Outbox
	tick   time.Duration
	byName map[string]*post
	posts  []*post
}

// A post is one member that has two nodes.
type post struct {
	member  string
	waiting []string // Its nodes that stand by, the latest last.
	// Since the active one last said anything, and since it last showed that it hears us. Each is rounded up to a tick.
	silence, deafness time.Duration
	downs             int // How often its link has failed in that silence.
	// witness is a waiting node that has answered us since the active one became suspect. Without one, the fault may be ours.
	witness  string
	starting time.Duration // What is left of the last chosen node's startTime.
}

// New returns an umpire whose Tick is called at some period.
func New(out *node.Outbox, tick time.Duration) *Umpire {
	return &Umpire{out: out, tick: tick, byName: map[string]*post{}}
}

// Step takes every input from a member.
func (u *Umpire) Step(now protocol.Instant, from *config.Member, input any) {
	if from.For != "" {
		u.hearWaiting(u.post(from.For), from.Name, input)
	} else if from.Standby != "" {
		u.hearActive(now, u.post(from.Name), input)
	}
}

func (u *Umpire) post(member string) *post {
	p := u.byName[member]
	if p == nil {
		p = &post{member: member}
		u.byName[member], u.posts = p, append(u.posts, p)
	}
	return p
}

func (p *post) strike(node string) {
	if p.waiting = slices.DeleteFunc(p.waiting, func(name string) bool { return name == node }); p.witness == node {
		p.witness = ""
	}
}

func (u *Umpire) hearWaiting(p *post, from string, input any) {
	switch input.(type) {
	case node.Down:
		p.strike(from)
	case *protocol.StandBy:
		p.strike(from)
		p.waiting, p.silence = append(p.waiting, from), max(p.silence, u.tick)
		u.out.Send(p.member, &protocol.Echo{})
	case *protocol.Echo:
		if u.suspects(p) && slices.Contains(p.waiting, from) {
			p.witness = from
		}
	}
}

func (u *Umpire) hearActive(now protocol.Instant, p *post, input any) {
	switch input.(type) {
	case node.Down:
		// A link may end for many reasons. If it cannot be made again, nothing listens at either address.
		if p.downs++; len(p.waiting) > 0 && p.downs == 1 {
			u.out.Send(p.member, &protocol.Echo{})
		} else if len(p.waiting) > 0 && p.starting <= 0 {
			u.choose(now, p, p.waiting[len(p.waiting)-1])
		}
	case *protocol.HandOver:
		if u.out.Send(p.member, &protocol.HandOver{Taken: len(p.waiting) > 0}); len(p.waiting) > 0 {
			u.choose(now, p, p.waiting[len(p.waiting)-1])
		}
	case *protocol.Echo, *protocol.Taken: // Only answers get this far.
		p.silence, p.deafness, p.downs = 0, 0, 0
	default:
		p.silence, p.downs = 0, 0
	}
}

// suspects reports whether the active node has left an echo unanswered for a tick, or has long answered none.
func (u *Umpire) suspects(p *post) bool { return p.silence > u.tick || p.deafness > queueTime }

// Tick sounds each active node that has been quiet for a whole tick, and replaces those that have not answered.
// The lag is how long a node on this machine may be waiting for a CPU.
func (u *Umpire) Tick(now protocol.Instant, bounds protocol.Bounds, lag time.Duration) {
	patience := max(2*bounds.Message, leastPatience) + lag
	for _, p := range u.posts {
		if p.starting = max(p.starting-u.tick, -node.MaxLag); !u.suspects(p) {
			p.witness = ""
		}
		switch gone := p.silence > patience || p.deafness > patience+queueTime; {
		case len(p.waiting) == 0:
			p.silence, p.deafness = 0, 0
			continue
		case gone && p.witness != "" && p.starting+lag <= 0:
			u.choose(now, p, p.witness)
		case p.silence > 0 || p.deafness > queueTime/4:
			u.sound(p)
		}
		p.silence, p.deafness = p.silence+u.tick, p.deafness+u.tick
	}
}

func (u *Umpire) sound(p *post) {
	if u.out.Send(p.member, &protocol.Echo{}); u.suspects(p) {
		for _, name := range p.waiting {
			u.out.Send(name, &protocol.Echo{})
		}
	}
}

func (u *Umpire) choose(now protocol.Instant, p *post, node string) {
	slog.Info("telling a node to take over", "node", node)
	u.out.Send(node, &protocol.TakeOver{Now: now})
	p.strike(node)
	*p = post{member: p.member, waiting: p.waiting, starting: startTime}
}
