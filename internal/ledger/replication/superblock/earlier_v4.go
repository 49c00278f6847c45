package superblock

import (
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A bareBlock is version 1, which is still written while the roster has no proviso.
type bareBlock struct {
	Genesis      protocol.Hash
	Past         Past
	Incarnations roster.Numbers
	Confirmed    uint64
	Stays        roster.Numbers
	Roster       roster.BareRecord
}

func init() { wire.Stored[bareBlock]("ledger replica's superblock", 1) }

func (b *bareBlock) Code(c *wire.Coder) {
	c.Fields(&b.Genesis, &b.Past, &b.Incarnations, &b.Confirmed, &b.Stays, &b.Roster)
}

func encode(b *Block) []byte {
	if b.Roster.Roster.Proviso == nil {
		return wire.Encode(&bareBlock{b.Genesis, b.Past, b.Incarnations, b.Confirmed, b.Stays, b.Roster.Bare()})
	}
	return wire.Encode(b)
}

func decode(data []byte, b *Block) error {
	if e := new(bareBlock); wire.Decode(data, e) == nil {
		*b = Block{e.Genesis, e.Past, e.Incarnations, e.Confirmed, e.Stays, e.Roster.Whole()}
		return nil
	}
	return wire.Decode(data, b)
}
