package flat

import (
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// withoutTerms is most of a Prepare, in a log from before format 4.3.
type withoutTerms protocol.Prepare

func (m *withoutTerms) Code(c *wire.Coder) {
	c.Fields(&m.Slot, &m.Payee, &m.Amount, &m.Expiry, &m.Route, &m.Note, &m.Sender)
}

func (r *Reader) readPrepareV4() *protocol.Prepare {
	r.prepare = protocol.Prepare{}
	m, t := &r.prepare, &r.prepare.Terms
	var room [2]protocol.Signature
	note, stub := r.tailV4(&room[0]), r.tailV4(&room[1])
	r.require(wire.DecodeInPlace(r.value(), (*withoutTerms)(m)) == nil)
	m.Note, m.Route.Stub = r.join(m.Note, note), r.join(m.Route.Stub, stub)
	head := r.take(3)
	t.Mode, t.Receiver.Kind, t.Prompt, t.Deadline = protocol.Mode(head[0]), protocol.KeyKind(head[1]), head[2] != 0, protocol.Instant(r.uint())
	for _, v := range [...]*word{(*word)(&t.Committee), &t.Receiver.Value, (*word)(&t.Details), (*word)(&t.Parties), (*word)(&t.Consents)} {
		r.word(v)
	}
	return m
}

// tailV4 reads the last 64 bytes of a note or a stub, if it has so many.
func (r *Reader) tailV4(room *protocol.Signature) []byte {
	if r.take(1)[0] == 0 {
		return nil
	}
	r.signature(room)
	return room[:]
}
