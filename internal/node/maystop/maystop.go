// Package maystop lets a node that is about to be stopped ask its peers whether they can do without it.
//
// A node that has lost its disk may not know what it has forgotten, and so its own word that it is ready can be wrong.
// A sound node knows what it shares with each peer, and asks about just that.
package maystop

import (
	"fmt"
	"slices"
	"strings"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Question](180)
	wire.Register[Answer](181)
}

// A Question asks whether the receiver has caught up, just now, with a group that it shares with the sender.
// From a notary to a replica, it asks whether that ledger has done with a committee for good.
type Question struct {
	Poll  protocol.Hash        // Random, so that no earlier answer can pass for this one's.
	Group protocol.CommitteeID // Zero for the replicas of a ledger.
	For   string               // If not empty, the sender only passes it on, and this node is to be answered.
}

func (m *Question) Code(c *wire.Coder) { c.Fields(&m.Poll, &m.Group, &m.For) }

// An Answer is the reply to a Question.
type Answer struct {
	Question
	CaughtUp bool

	Time protocol.Instant // Of a replica: that of the last entry that it has applied.
	Via  string           // The node that passed the question on, if one did.

	Height uint64 // Of a notary, in the committee's log.
}

func (m *Answer) Code(c *wire.Coder) { c.Fields(&m.Question, &m.CaughtUp, &m.Time, &m.Via, &m.Height) }

// Send answers a question from one of a group's other members. It also passes the question on to the rest,
// whose answers then show that they can be reached from here.
func (m Answer) Send(out *node.Outbox, from string, others []string) {
	if m.For != "" {
		m.Via = from
		out.Send(m.For, &m)
		return
	}
	out.Send(from, &m)
	for _, name := range others {
		if name != from {
			out.Send(name, &Question{m.Poll, m.Group, from})
		}
	}
}

// A Poll has the answers to a node's latest questions. Its zero value has none.
type Poll struct {
	id       protocol.Hash
	caughtUp map[respondent]bool // It has a key for each peer that was asked.
	routes   map[route]bool
}

// A route is a way that a question has gone. Via is empty for the direct one.
type route struct {
	via string
	to  respondent
}

type respondent struct {
	group protocol.CommitteeID
	name  string
}

// Begin forgets all answers.
func (p *Poll) Begin(id protocol.Hash) { *p = Poll{id, map[respondent]bool{}, map[route]bool{}} }

// Ask sends the question to some peers.
func (p *Poll) Ask(out *node.Outbox, group protocol.CommitteeID, peers []string) {
	for _, name := range peers {
		p.caughtUp[respondent{group, name}] = false
		out.Send(name, &Question{Poll: p.id, Group: group})
	}
}

// Hear takes an answer, if it was asked for.
func (p *Poll) Hear(from string, m *Answer) {
	r := respondent{m.Group, from}
	if _, asked := p.caughtUp[r]; !asked || m.Poll != p.id {
		return
	}
	if m.Via == "" {
		p.caughtUp[r] = m.CaughtUp
	}
	if _, asked := p.caughtUp[respondent{m.Group, m.Via}]; asked || m.Via == "" {
		p.routes[route{m.Via, r}] = true
	}
}

// apart names a cut, if fewer of the peers than the group needs have caught up and reach each other.
// It does without those that have the most cuts first.
func (p *Poll) apart(group protocol.CommitteeID, peers []string, needed int) (err error) {
	went := func(via, to string) bool { return p.routes[route{via, respondent{group, to}}] }
	left := slices.DeleteFunc(slices.Clone(peers), func(name string) bool { return !p.caughtUp[respondent{group, name}] })
	for len(left) >= needed {
		cuts := map[string]int{}
		for _, a := range left {
			for _, b := range left {
				if a != b && went("", a) && went("", b) && !went(a, b) {
					cuts[a], cuts[b], err = cuts[a]+1, cuts[b]+1, fmt.Errorf("needs this node, since %s does not reach %s", a, b)
				}
			}
		}
		if len(cuts) == 0 {
			return nil
		}
		worst := slices.MaxFunc(left, func(a, b string) int { return cuts[a] - cuts[b] })
		left = slices.DeleteFunc(left, func(name string) bool { return name == worst })
	}
	return err
}

// Short says whom the group lacks, if fewer of the peers than it needs have caught up and reach each other.
func (p *Poll) Short(group protocol.CommitteeID, peers []string, needed int) error {
	lacking := slices.DeleteFunc(slices.Clone(peers), func(name string) bool { return p.caughtUp[respondent{group, name}] })
	switch {
	case len(peers) < needed:
		return fmt.Errorf("needs %d besides this node, and has only %d", needed, len(peers))
	case len(peers)-len(lacking) < needed:
		return fmt.Errorf("needs %d besides this node, and these are silent or have not caught up: %s", needed, strings.Join(lacking, ", "))
	}
	return p.apart(group, peers, needed)
}
