// Package standing lets a node that is about to be stopped ask its peers whether they can do without it.
//
// A node that has lost its disk may not know what it has forgotten, and so its own word that it is ready can be wrong.
// A sound node knows what it shares with each peer, and asks about just that.
package standing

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
type Question struct {
	Poll  protocol.Hash        // Random, so that no earlier answer can pass for this one's.
	Group protocol.CommitteeID // Zero for the replicas of a ledger.
	For   string               // If not empty, the sender only passes it on, and this replica is to be answered.
}

func (m *Question) Code(c *wire.Coder) { c.Fields(&m.Poll, &m.Group, &m.For) }

// An Answer is the reply to a Question.
type Answer struct {
	Question
	CaughtUp bool

	// The rest is only for replicas. One whose Time is zero is of an earlier release, and passes nothing on.
	Time protocol.Instant // That of the last entry that it has applied.
	Via  string           // The replica that passed the question on, if one did.
}

func (m *Answer) Code(c *wire.Coder) { c.Fields(&m.Question, &m.CaughtUp, &m.Time, &m.Via) }

// A Poll has the answers to a node's latest questions. Its zero value has none.
type Poll struct {
	id       protocol.Hash
	caughtUp map[respondent]bool // It has a key for each peer that was asked.
}

type respondent struct {
	group protocol.CommitteeID
	name  string
}

// Begin forgets all answers.
func (p *Poll) Begin(id protocol.Hash) { *p = Poll{id, map[respondent]bool{}} }

// Ask sends the question to some peers.
func (p *Poll) Ask(out *node.Outbox, group protocol.CommitteeID, peers []string) {
	for _, name := range peers {
		p.caughtUp[respondent{group, name}] = false
		out.Send(name, &Question{Poll: p.id, Group: group})
	}
}

// Concerns reports whether an answer is to the latest questions.
func (p *Poll) Concerns(m *Answer) bool { return p.caughtUp != nil && m.Poll == p.id }

// Hear takes an answer, if it was asked for.
func (p *Poll) Hear(from string, m *Answer) {
	r := respondent{m.Group, from}
	if _, asked := p.caughtUp[r]; asked && m.Poll == p.id {
		p.caughtUp[r] = m.CaughtUp
	}
}

// Short says whom the group lacks, if fewer of the peers than it needs have caught up.
func (p *Poll) Short(group protocol.CommitteeID, peers []string, needed int) error {
	lacking := slices.DeleteFunc(slices.Clone(peers), func(name string) bool { return p.caughtUp[respondent{group, name}] })
	switch {
	case len(peers) < needed:
		return fmt.Errorf("needs %d besides this node, and has only %d", needed, len(peers))
	case len(peers)-len(lacking) < needed:
		return fmt.Errorf("needs %d besides this node, and these are silent or have not caught up: %s", needed, strings.Join(lacking, ", "))
	}
	return nil
}
