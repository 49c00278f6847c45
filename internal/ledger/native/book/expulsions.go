package book

import (
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector that was expelled in or after a lost window may have the only trace of a lost payment. An expulsion has no date.
// So a leader logs each that it sees, and a restore need not ask after those that its backup has.

func init() {
	wire.Register[Expelled](239)
	wire.Stored[expulsion]("ledger's expulsion", 1)
}

// Expelled is a leader's own command. The serial is that of the keeper's word, since a firm can be admitted again.
type Expelled struct {
	Connector string
	Serial    uint64
}

func (m *Expelled) Code(c *wire.Coder) { c.Fields(&m.Connector, &m.Serial) }

type expulsion struct {
	serial uint64
	logged protocol.Instant
}

func (e *expulsion) Code(c *wire.Coder) { c.Fields(&e.serial, &e.logged) }

// Lacks reports whether the log has yet to take an expulsion, and can.
func (b *Book) Lacks(m *Expelled) bool {
	e, found := b.expulsions[m.Connector]
	return b.rules >= roster.KeptLog && (!found || e.serial < m.Serial)
}

// PrecedesLoss reports whether an expulsion was logged before the lost window.
func (b *Book) PrecedesLoss(m *Expelled) bool {
	e, found := b.expulsions[m.Connector]
	return found && e.serial >= m.Serial && e.logged <= b.window.Kept
}

func (b *Book) noteExpulsion(c *Command, m *Expelled) {
	if c.Caller != (protocol.PublicKey{}) || !b.Lacks(m) {
		return
	}
	e := expulsion{m.Serial, b.now}
	b.expulsions[m.Connector] = e
	b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{expulsionKey}, m.Connector...), Value: wire.Encode(&e)})
}

func (b *Book) loadExpulsion(name string, value []byte) bool {
	var e expulsion
	ok := b.store.Decode(value, &e)
	b.expulsions[name] = e
	return ok
}
