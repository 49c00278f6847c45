package cheats

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// ownTags marks the requests that a cheat sends behind its core's back.
const ownTags = 1 << 63

// Connector makes a connector's core cheat. It decides on a payment when it
// first sees the incoming escrow or a Lock, and keeps to that for good.
func Connector(core node.Core, c *config.Node, will Will) node.Core {
	return &connector{
		places: map[place]protocol.Hash{},
		core:   core, config: c, will: will,
		incoming: map[protocol.Hash]How{}, withheld: map[protocol.PaymentID]bool{}, forged: map[protocol.EscrowID]bool{},
		committees: map[protocol.CommitteeID]protocol.Committee{},
	}
}

type connector struct {
	core   node.Core
	config *config.Node
	will   Will
	out    node.Outbox

	incoming map[protocol.Hash]How // By the onward slot's key. Empty for a payment that it treats honestly.
	withheld map[protocol.PaymentID]bool
	forged   map[protocol.EscrowID]bool
	tag      uint64

	// What it has seen, to misuse later.
	committees map[protocol.CommitteeID]protocol.Committee
	recent     [2]protocol.CommitteeID
	signature  *protocol.Signature
	proven     *protocol.Escrow
	places     map[place]protocol.Hash // The onward keys of the incoming escrows.
}

func (c *connector) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Changes:
		input = c.sift(now, from, *m)
	case *protocol.Lock:
		if how := c.choose(now, &m.Terms, m.Incoming); how == Stall || how == Forge {
			return
		}
	case *protocol.Reply:
		if m.Tag >= ownTags {
			if m.Refusal != protocol.OK {
				c.will.Count("forgeries_refused")
			}
			return
		}
	}
	c.core.Step(now, from, input)
}

// sift hides from the core the escrows that it must not forward.
func (c *connector) sift(now protocol.Instant, leader string, m protocol.Changes) *protocol.Changes {
	for _, charter := range m.Charters {
		id := charter.Committee.ID()
		c.committees[id] = charter.Committee
		if id != c.recent[0] {
			c.recent = [2]protocol.CommitteeID{id, c.recent[0]}
		}
	}
	c.readBriefs(leader, &m)
	m.Escrows = slices.DeleteFunc(slices.Clone(m.Escrows), func(e protocol.Escrow) bool {
		if e.Acceptance != nil {
			c.signature = &e.Acceptance.Signature
			if e.Certificate != nil {
				c.proven = &e
			}
		}
		if e.Payee != c.config.Name {
			return false
		}
		key := e.Terms.Onward(e.ID, e.Payee).Key
		how := c.incoming[key]
		switch {
		case e.State == protocol.Prepared:
			how = c.choose(now, &e.Terms, e.ID)
		case how == "":
			delete(c.incoming, key)
		}
		if how == Forge && e.State == protocol.Prepared && !c.forged[e.ID] {
			c.forged[e.ID] = true
			c.forge(leader, &e)
		}
		return how == Stall || how == Forge
	})
	return &m
}

// readBriefs takes proofs to replay from a message, and forgets the honest payments that have ended.
func (c *connector) readBriefs(leader string, m *protocol.Changes) {
	for _, b := range m.EveryBrief() {
		at := place{leader, b.Place}
		if b.Acceptance != nil {
			c.signature = &b.Acceptance.Signature
			if b.Seal > 0 {
				c.proven = &protocol.Escrow{Acceptance: b.Acceptance, Certificate: &protocol.Certificate{Seal: m.Seals[b.Seal-1], Path: b.Path}}
			}
		}
		if key, ok := c.places[at]; ok && b.State != protocol.Prepared && c.incoming[key] == "" {
			delete(c.incoming, key)
		}
		delete(c.places, at)
		if i, whole := slices.BinarySearchFunc(m.Escrows, b.Cursor, func(e protocol.Escrow, cursor uint64) int { return cmp.Compare(e.Cursor, cursor) }); whole {
			c.places[at] = m.Escrows[i].Terms.Onward(m.Escrows[i].ID, c.config.Name).Key
		}
	}
}

// A place is where a ledger has had the core keep an escrow.
type place struct {
	leader string
	number int
}

func (c *connector) choose(now protocol.Instant, terms *protocol.Terms, incoming protocol.EscrowID) How {
	key := terms.Onward(incoming, c.config.Name).Key
	how, known := c.incoming[key]
	if !known {
		how = c.will.choose(now, terms.ID())
		c.incoming[key] = how
	}
	if how == Withhold {
		c.withheld[terms.ID()] = true
	}
	return how
}

// forge tries every way that it has to be paid for nothing.
func (c *connector) forge(leader string, e *protocol.Escrow) {
	id := e.Terms.ID()
	try := func(what string, body wire.Value) {
		c.tag++
		c.out.Send(leader, &protocol.Request{Tag: ownTags | c.tag, Body: body})
		c.will.Count(what)
	}
	own := c.config.Key.Sign(id.Acceptance())
	try("claims_forged", &protocol.Claim{Escrow: e.ID, Signature: own})
	if c.signature != nil {
		try("claims_replayed", &protocol.Claim{Escrow: e.ID, Signature: *c.signature})
	}
	if e.Terms.Mode != protocol.Atomic {
		return
	}
	leaf := protocol.Leaf{Payment: id, Execute: true, Acceptance: &protocol.Proof{Signature: own}}
	seal := protocol.Seal{Committee: e.Terms.Committee, Height: 1}
	for member := range c.committees[e.Terms.Committee].Members {
		seal.Votes = append(seal.Votes, protocol.Vote{Member: member, Signature: c.config.Key.Sign(seal.Statement(leaf.Verdict().Leaf()))})
	}
	try("verdicts_forged", &protocol.Verdicts{Seal: seal, Leaves: []protocol.Leaf{leaf}})
	if old := c.proven; old != nil {
		leaf.Acceptance, leaf.Path = old.Acceptance, old.Certificate.Path
		try("verdicts_replayed", &protocol.Verdicts{Seal: old.Certificate.Seal, Leaves: []protocol.Leaf{leaf}})
	}
}

func (c *connector) Ready(now protocol.Instant) node.Effects {
	effects, own := c.core.Ready(now), c.out.Take().Send
	send := slices.Clone(own)
	for _, e := range effects.Send {
		e.Message = c.rewrite(e)
		if e.Message != nil {
			send = append(send, e)
		}
	}
	effects.Send = send
	return effects
}

// rewrite returns what is sent in place of the core's message, if anything.
func (c *connector) rewrite(e node.Envelope) wire.Value {
	switch m := e.Message.(type) {
	case *protocol.Watch:
		greedy := *m
		greedy.Proofs = true // To have real certificates to replay.
		return &greedy
	case *protocol.Consented:
		if c.withheld[m.Payment] {
			c.will.Count("consents_withheld")
			return nil
		}
	case *protocol.Request:
		var escrow protocol.EscrowID
		switch body := m.Body.(type) {
		case *protocol.Prepare:
			spoilt := c.spoil(*body)
			return &protocol.Request{Tag: m.Tag, Body: spoilt, Kept: m.Kept && c.incoming[body.Key] == ""}
		case *protocol.Claim:
			escrow = body.Escrow
		case *protocol.HandBack:
			escrow = body.Escrow
		}
		if c.incoming[protocol.Hash(escrow)] == Withhold {
			c.will.Count("commands_withheld")
			// A harmless read under the same tag keeps the core from waiting, and from thinking the ledger slow.
			return &protocol.Request{Tag: m.Tag, Body: &protocol.GetStatus{}}
		}
	}
	return e.Message
}

func (c *connector) spoil(p protocol.Prepare) *protocol.Prepare {
	switch c.incoming[p.Key] {
	case Underpay:
		p.Amount--
		c.will.Count("escrows_underpaid")
	case Tamper:
		other := c.recent[0]
		if other == p.Terms.Committee {
			other = c.recent[1]
		}
		switch way := c.will.dice(p.Terms.ID(), "tamper", 3); {
		case way == 0:
			p.Terms.Receiver = c.config.Key.Public().Key()
		case way == 1 && p.Terms.Mode == protocol.Atomic && other != protocol.CommitteeID{}:
			p.Terms.Committee = other
		default:
			p.Terms.Deadline = p.Terms.Deadline.Add(-time.Millisecond) // Earlier, so that the charter still covers it.
		}
		c.will.Count("escrows_tampered")
	}
	return &p
}
