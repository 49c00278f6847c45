// Package quorumread finds, without the log, how many of a member's pages a quorum's disks held at one instant.
// No page that conflicts with those can ever have a seal, so the member may endorse them though it has not caught up.
//
// The instant matters. Members may be started on old disks one after another, and so answers that
// were merely all true at some time could add up to a quorum for a branch that has lost.
package quorumread

import (
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() {
	wire.Register[Call](121)
	wire.Register[Reply](122)
}

// A Call asks whether a member's disk has a page, and all those that lead to it.
type Call struct {
	Committee protocol.CommitteeID
	Caller    protocol.Hash // The nonce of the sender's life.
	Round     uint64
	Page      uint64
	Digest    protocol.Hash
}

func (m *Call) Code(c *wire.Coder) { c.Fields(&m.Committee, &m.Caller, &m.Round, &m.Page, &m.Digest) }

// A Reply answers a Call. A yes holds for as long as the sender's life lasts, since no page is ever replaced.
type Reply struct {
	Call
	Life protocol.Hash // The nonce of the sender's.
	Held bool
}

func (m *Reply) Code(c *wire.Coder) { c.Fields(&m.Call, &m.Life, &m.Held) }

// A Muster is one member's, for one life.
type Muster struct {
	others    int // How many make a quorum with this member.
	round     uint64
	witnesses []witness
}

// A witness is what another member has said in one of its lives.
type witness struct {
	life   protocol.Hash
	shared uint64 // It has this member's pages up to here,
	lacks  uint64 // and not this one. Zero if none is known.
	// It had the shared pages when each round after since began, up to until.
	since, until uint64
}

// New returns a muster in which nobody has answered.
func New(c *protocol.Committee) *Muster {
	return &Muster{others: c.Quorum() - 1, witnesses: make([]witness, len(c.Members))}
}

// Begin returns the number of a new round of calls.
func (m *Muster) Begin() uint64 {
	m.round++
	return m.round
}

// Next returns the page to ask a member about, given this member's floor and its last. Archives may end in different pages, so it bisects.
func (m *Muster) Next(member int, floor, last uint64) uint64 {
	if w := &m.witnesses[member]; w.lacks != 0 {
		return min((max(w.shared, floor)+w.lacks+1)/2, last)
	}
	return last
}

// Hear takes another member's reply to a call of this life.
func (m *Muster) Hear(member int, r *Reply) {
	w := &m.witnesses[member]
	if r.Life != w.life {
		*w = witness{life: r.Life}
	}
	w.until = max(w.until, r.Round)
	switch {
	case r.Page <= w.shared:
	case r.Held:
		w.shared, w.since = r.Page, m.round
	default:
		w.lacks = r.Page
	}
	if w.lacks <= w.shared {
		w.lacks = 0
	}
}

// Agreed returns the last page that enough others all had when some one round began, or zero.
func (m *Muster) Agreed() (page uint64) {
	for _, latest := range m.witnesses {
		var shared []uint64
		for _, w := range m.witnesses {
			if w.since <= latest.since && latest.since < w.until {
				shared = append(shared, w.shared)
			}
		}
		if slices.Sort(shared); len(shared) >= m.others {
			page = max(page, shared[len(shared)-m.others])
		}
	}
	return page
}
