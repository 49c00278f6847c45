// Package oldnotes reads the notes that wallets wrote before format 4. A ledger keeps a note for good and cannot
// tell what it means, so these are converted whenever a wallet reads one, and not when a folder is.
package oldnotes

import (
	"math"

	"example.com/relay/internal/wallet/notes"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const version = 1

type note notes.Note

func init() { wire.Stored[note]("wallet note of format 3", version) }

// Varies says that its encoding depends on its values.
func (*note) Varies() {}

func (n *note) Code(c *wire.Coder) {
	o := &n.Order
	c.Fields(&o.Key, &o.Sender, &o.Receiver, &o.Amount, &o.MaxCost, &o.Deadline, &o.Memo, &o.Urgency)
	wire.String(c, &o.Mode)
	c.Fields(&n.Mode, &n.Deadline, &n.Nonce, wire.List(&n.Hops), &n.Grant, &n.Failure.Refusal)
	if n.Failure.Refusal != protocol.OK {
		c.Fields(&n.Failure.By, &n.Last)
	}
	c.Fields(&n.Tidy.Cursor, &n.Tidy.Secret, &o.MaxLock, &n.MaxLock, &n.Locked)
	wire.Enum(c, &n.Early, math.MaxUint8)
}

// Read is notes.Read for a note of any age.
func Read(data []byte) (*notes.Note, error) {
	if len(data) == 0 || data[0] != version {
		return notes.Read(data)
	}
	n := new(note)
	return (*notes.Note)(n), wire.Decode(data, n)
}
