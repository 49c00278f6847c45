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
	member   string
	waiting  []string      // Its nodes that stand by, the latest last.
	silence  time.Duration // Since the first echo that it has not answered, and one tick more.
	downs    int           // How often its link has failed in that silence.
	starting time.Duration // What is left of the last chosen node's startTime.
}

// New returns an umpire whose Tick is called at some period.
func New(out *node.Outbox, tick time.Duration) *Umpire {
	return &Umpire{out: out, tick: tick, byName: map[string]*post{}}
}

// Step takes every input from a member.
func (u *Umpire) Step(now protocol.Instant, from *config.Member, input any) {
	if from.Standby == "" && from.For == "" {
		return
	}
	p := u.post(from.Principal())
	_, down := input.(node.Down)
	_, ready := input.(*protocol.StandBy)
	_, leaves := input.(*protocol.HandOver)
	switch {
	case from.For != "":
		if down || ready {
			p.waiting = slices.DeleteFunc(p.waiting, func(name string) bool { return name == from.Name })
		}
		if ready {
			p.waiting = append(p.waiting, from.Name)
			u.out.Send(p.member, &protocol.Echo{})
			p.silence = max(p.silence, u.tick)
		}
	case down:
		// A link may end for many reasons. If it cannot be made again, nothing listens at either address.
		if p.downs++; p.downs == 1 && len(p.waiting) > 0 {
			u.out.Send(p.member, &protocol.Echo{})
		} else if p.starting <= 0 {
			u.choose(now, p)
		}
	case leaves:
		u.out.Send(p.member, &protocol.HandOver{Taken: len(p.waiting) > 0})
		u.choose(now, p)
	default:
		p.silence, p.downs = 0, 0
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

// Tick sounds each active node that has been quiet for a whole tick, and replaces those that have not answered.
// The lag is how long a node on this machine may be waiting for a CPU.
func (u *Umpire) Tick(now protocol.Instant, bounds protocol.Bounds, lag time.Duration) {
	patience := max(2*bounds.Message, leastPatience) + lag
	for _, p := range u.posts {
		p.starting = max(p.starting-u.tick, -node.MaxLag)
		switch {
		case len(p.waiting) == 0:
			p.silence = 0
			continue
		case p.silence > patience && p.starting+lag <= 0:
			u.choose(now, p)
		case p.silence > 0:
			u.out.Send(p.member, &protocol.Echo{})
		}
		p.silence += u.tick
	}
}

// choose takes the node that was the last to stand by, since the other may have died since.
func (u *Umpire) choose(now protocol.Instant, p *post) {
	if last := len(p.waiting) - 1; last >= 0 {
		slog.Info("telling a node to take over", "node", p.waiting[last])
		u.out.Send(p.waiting[last], &protocol.TakeOver{Now: now})
		*p = post{member: p.member, waiting: p.waiting[:last], starting: startTime}
	}
}
