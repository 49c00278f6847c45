package book

import (
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
)

// What an earlier release left is unproven until it is checked, or the operator vouches for it. This file takes the operator's word.

// OldKeys is the name in a waiver that ends the search that Recovered describes. An earlier release may have logged one, and no leader takes another.
const OldKeys = "(old keys)"

// Earlier reports whether the book is as a release before roster.ByProof left it.
func (b *Book) Earlier() bool { return !b.byProof() }

// Pooled reports whether any account is in a pool.
func (b *Book) Pooled() bool { return len(b.pools) > 0 }

// outliveEarlier follows a new escrow. A wallet has its pool founded before it pays, so one that pays with none has no core that could have
// posted what an earlier release lost. Once every connector has finished too, nothing is left of that loss.
func (b *Book) outliveEarlier(c *Command) {
	if b.window.Finished && b.rules >= roster.KeptLog && !b.Pooled() && b.forCustomers(c.Caller) {
		b.history.WaiveEarlier()
	}
}

func (b *Book) describeBackup(c *Command, m *era.Backup) {
	if c.Caller == (protocol.PublicKey{}) {
		b.history.Describe(*m)
	}
}

// waiveEarlier sees each waiver first, and reports whether it has answered it.
func (b *Book) waiveEarlier(m *protocol.Waive) (_ protocol.Refusal, answered bool) {
	if m.Connector == restore.UnknownKeys && m.Era == b.window.Era {
		b.history.WaiveEarlier()
	}
	if m.Connector == OldKeys && b.recovery.owed {
		b.setRecovery(recovery{after: b.recovery.after})
	}
	return unless(b.strict(), protocol.Unavailable), m.Connector == OldKeys
}
