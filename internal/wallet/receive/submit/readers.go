package submit

import (
	"time"

	"example.com/relay/protocol"
)

// A link keeps its order, so a member that answers an echo has read all that we sent before, unless the link has ended in between.

const (
	// echoBase sets our echoes' numbers apart from the places that a detour asks about.
	echoBase = 1 << 62
	// askAgain is for an echo that is lost with no news of that.
	askAgain = time.Second
)

// A reader is how far a notary has read our answers, by their serials.
type reader struct {
	lost, read, asked uint64 // Those up to the first may have been lost with a link.
	askedAt           protocol.Instant
}

// readers yields those of a committee's members that are in the directory.
func (d *Desk) readers(committee *protocol.Committee, yield func(name string, r *reader)) {
	for i := range committee.Members {
		if member := d.config.Network.Identified(committee.Members[i].Identity); member != nil {
			yield(member.Name, d.reader(member.Name))
		}
	}
}

func (d *Desk) reader(name string) *reader {
	if d.read[name] == nil {
		d.read[name] = new(reader)
	}
	return d.read[name]
}

// Ask has a committee's members say how far they have read. It must follow Ready.
func (d *Desk) Ask(now protocol.Instant, committee protocol.CommitteeID) {
	left := d.batches.left()
	d.readers(d.Committee(committee), func(name string, r *reader) {
		if left > max(r.read, r.lost) && (left > r.asked || now.Sub(r.askedAt).Abs() >= askAgain) {
			r.asked, r.askedAt = left, now
			d.out.Send(name, &protocol.Echo{Number: echoBase + left})
		}
	})
}

// Echoed takes a notary's answer to an echo, which may be somebody else's.
func (d *Desk) Echoed(from string, m *protocol.Echo) {
	if r := d.read[from]; r != nil && m.Number-echoBase <= r.asked {
		r.read = max(r.read, m.Number-echoBase)
		d.furthest = max(d.furthest, r.read)
	}
}

// Lost takes the end of a notary's link.
func (d *Desk) Lost(name string) { d.reader(name).lost = d.batches.added }

// Heard reports whether so many members have read an answer that one of them is honest. That one shows it to any who lack it.
func (d *Desk) Heard(committee protocol.CommitteeID, serial uint64) bool {
	if serial == 0 || serial > d.furthest {
		return false
	}
	c, have := d.Committee(committee), 0
	d.readers(c, func(_ string, r *reader) {
		if r.lost < serial && serial <= r.read {
			have++
		}
	})
	return have > c.F()
}
