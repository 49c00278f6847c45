package callers

import (
	"encoding/binary"
	"slices"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// maxReplies bounds those that are held back for a caller whose stream is catching up.
const maxReplies = 1 << 16

// Swamped reports whether a caller has that many.
func (c *Caller) Swamped() bool { return len(c.replies)+len(c.asPayee) >= maxReplies }

// A Reply is the answer to a command.
type Reply struct {
	protocol.Reply
	Lazy bool
	// AsPayee says that it speaks of escrows that pay the caller, and so must follow all that the stream has yet to catch up with.
	AsPayee bool
}

// Reply answers a request, after any changes so far.
func (cs *Set) Reply(c *Caller, r Reply) {
	if !c.gone {
		c.replies = append(c.replies, r)
		cs.owe(c)
	}
}

// Refuse answers at once a request that has not been looked into.
func (cs *Set) Refuse(c *Caller, tag uint64, refusal protocol.Refusal) {
	cs.out.Send(c.Name, &protocol.Reply{Tag: tag, Refusal: refusal})
}

func (cs *Set) owe(c *Caller) {
	if !c.isOwed {
		c.isOwed, cs.owed = true, append(cs.owed, c)
	}
}

func (cs *Set) flush(c *Caller) {
	if c.foldReplies(); cs.MayWait(c) {
		return
	}
	cs.sendChanges(c)
	if c.stream != nil && c.stream.catchingUp() {
		return // The changes that the replies must follow are still to come.
	}
	if c.stream == nil || !c.stream.incomplete() {
		c.replies, c.asPayee = append(c.replies, c.asPayee...), nil
	}
	for _, r := range c.replies {
		if r.AsPayee && c.stream != nil && c.stream.incomplete() {
			c.asPayee = append(c.asPayee, r)
		} else {
			cs.send(c, new(r.Reply), r.Lazy)
		}
	}
	clear(c.replies)
	c.replies = c.replies[:0]
}

func (cs *Set) send(c *Caller, m wire.Value, lazy bool) {
	if lazy {
		cs.out.SendLazily(c.Name, m)
	} else {
		cs.out.Send(c.Name, m)
	}
}

// foldReplies moves those that say only that a command worked into the stream's next message, if they may follow it.
func (c *Caller) foldReplies() {
	s := c.stream
	if s == nil || s.next == nil || s.writer.Places == 0 || s.catchingUp() {
		return
	}
	c.replies = slices.DeleteFunc(c.replies, func(r Reply) bool {
		if r.Refusal != protocol.OK || r.Body != nil || r.AsPayee {
			return false
		}
		s.next.Done, s.urgent = binary.AppendUvarint(s.next.Done, r.Tag), s.urgent || !r.Lazy
		return true
	})
}
