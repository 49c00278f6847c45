package sim

import (
	"slices"

	"example.com/relay/internal/ledger/client/abridge"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// taps follow each ledger's streams as they are sent, so that the audit and listeners see whole escrows where a watcher is sent briefs.
type taps map[[2]string]*tap // By replica and watcher.

type tap struct {
	reader   abridge.Reader
	prepares map[uint64][]*protocol.Prepare // By tag. A watcher's next process uses the same tags.
	ledger   string
	briefs   []protocol.Brief
}

func (ts *taps) between(replica, watcher string) *tap {
	if *ts == nil {
		*ts = taps{}
	}
	key := [2]string{replica, watcher}
	if (*ts)[key] == nil {
		(*ts)[key] = &tap{reader: abridge.Reader{Places: protocol.MaxPlaces}, prepares: map[uint64][]*protocol.Prepare{}}
	}
	return (*ts)[key]
}

// restore returns a message that is being sent, with every change among its escrows. A new stream fills each place before it names it, so one reader serves them all.
func (ts *taps) restore(from *machine, e node.Envelope) wire.Value {
	switch m := e.Message.(type) {
	case *protocol.Request:
		if p, ok := m.Body.(*protocol.Prepare); ok && m.Kept {
			t := ts.between(e.To, from.Name)
			t.prepares[m.Tag] = append(t.prepares[m.Tag], p)
		}
	case *protocol.Changes:
		if len(m.Briefs) == 0 {
			break
		}
		t := ts.between(from.Name, e.To)
		if t.ledger, t.briefs = from.Ledger, m.EveryBrief(); !t.reader.Read(m, t) {
			from.breach("a stream can be read", "%s tells %s of a request that it never made", from.Name, e.To)
		}
		whole := *m
		whole.Escrows = t.reader.Escrows
		return &whole
	}
	return e.Message
}

func (t *tap) Prepared(tag uint64) *protocol.Prepare {
	for t.briefs[0].Tag != tag {
		t.briefs = t.briefs[1:]
	}
	for _, p := range slices.Backward(t.prepares[tag]) {
		if p.On(t.ledger) == t.briefs[0].Escrow {
			return p
		}
	}
	return nil
}
