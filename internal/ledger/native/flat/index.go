package flat

import "example.com/relay/protocol"

// An Index reads an entry's commands in any order. It goes through the entry only as far as it has been asked to.
type Index struct {
	contents Contents
	ahead    Reader
	starts   []start
	one      Reader // It has the last command that was asked for.
}

// A start is what a reader knows when it comes to a command.
type start struct {
	at, names, endings uint32
	deadline           protocol.Instant
}

// NewIndex is for an entry whose bytes never change.
func NewIndex(c Contents) *Index {
	x := &Index{contents: c}
	x.ahead.Begin(c)
	return x
}

// Command returns the one with a number, and with all its paths unless it Lacks them, or nil. It is valid until the next call.
func (x *Index) Command(number uint32) *Command {
	r := &x.one
	if number != 0 && r.command.Number == number && !r.bad {
		return &r.command
	}
	for a := &x.ahead; len(x.starts) < int(number); {
		s := start{uint32(len(a.all) - len(a.rest)), uint32(len(a.names)), uint32(len(a.endings)), a.deadline}
		if a.Next() == nil {
			return nil
		}
		x.starts = append(x.starts, s)
	}
	if number == 0 {
		return nil
	}
	s := x.starts[number-1]
	r.endings = nil // They are the other reader's.
	r.Begin(x.contents)
	// The names and endings that it adds are those that follow already.
	r.endings = x.ahead.endings[:s.endings]
	r.rest, r.names, r.deadline, r.command.Number = r.all[s.at:], x.ahead.names[:s.names], s.deadline, number-1
	c := r.Next()
	if !r.folded.Cites() {
		r.Unfold()
	}
	if r.bad {
		return nil
	}
	return c
}

// Lacks reports whether the last command has yet to be given the payments that it cites, and so has no paths.
func (x *Index) Lacks() bool { return x.one.folded != nil }

// Supply gives it those, by the places of their leaves, and reports whether it is well formed.
func (x *Index) Supply(payments []protocol.PaymentID) bool {
	r := &x.one
	for i, cursor := range r.folded.Cursors {
		if cursor != 0 {
			r.verdicts.Leaves[i].Payment = payments[i]
		}
	}
	r.Unfold()
	return !r.bad
}
