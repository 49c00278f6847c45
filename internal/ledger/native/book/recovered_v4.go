package book

import (
	"encoding/binary"
	"slices"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Every copy of a ledger from before roster.StrictBook may lack the digests of its oldest keys. Once those records have left,
// only the archive shows that. So a leader reads the archive's beginning, and after the switch logs the digests that it misses.

func init() {
	wire.Register[Recovered](232)
	wire.Stored[recovery]("ledger's search for lost keys", 1)
}

// Recovered is a leader's own command, with the digests that the store lacks for the records up to a cursor.
// That is protocol.Present if the archive lacks the history's beginning too, so that some keys are lost for good.
type Recovered struct {
	Keys settled.Digests
	Done bool
}

func (m *Recovered) Code(c *wire.Coder) { c.Fields(&m.Keys, &m.Done) }

// A recovery says how far that reading has come.
type recovery struct {
	owed  bool
	after uint64
}

func (r *recovery) Code(c *wire.Coder) { c.Fields(&r.owed, &r.after) }

// Unproven reports whether the archive has yet to be compared with the digests, and whether the log can take the result.
func (b *Book) Unproven() (unproven, owed bool) {
	return b.recovery.owed || !b.strict() && b.Floor().Cursor > 0, b.recovery.owed
}

// LacksKeys reports whether the log shows that some digests are missing, for now or for good.
func (b *Book) LacksKeys() (forNow, forGood bool) {
	return b.recovery.owed && len(b.recovered) > 0, b.recovery.after == protocol.Present
}

// noteNewcomer takes each account as it is opened.
func (b *Book) noteNewcomer(name string) {
	if _, forGood := b.LacksKeys(); b.needsWitnesses() && (b.recovery.owed || forGood) {
		b.newcomers[name] = true
		b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: append([]byte{newcomerKey}, name...), Value: []byte{1}})
	}
}

// Newcomer reports whether an account is known to be younger than any key that an earlier release may have lost.
func (b *Book) Newcomer(name string) bool { return b.newcomers[name] }

// Used is the store's, with the digests that have been recovered.
func (b *Book) Used(first protocol.EscrowID) uint64 {
	return max(b.store.Used(first), b.recovered[[settled.DigestSize]byte(first[:])])
}

func (b *Book) setRecovery(r recovery) {
	b.recovery = r
	b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: []byte{recoveredKey}, Value: wire.Encode(&r)})
}

func (b *Book) recoverKeys(c *Command, m *Recovered) {
	if !b.recovery.owed || c.Caller != (protocol.PublicKey{}) {
		return
	}
	b.setRecovery(recovery{!m.Done, m.Keys.Last})
	if b.addRecovered(m.Keys) {
		key := binary.BigEndian.AppendUint64([]byte{recoveredKey}, m.Keys.Last)
		b.unsaved.provider = append(b.unsaved.provider, store.Pair{Key: key, Value: slices.Clone(m.Keys.Data)})
	}
}

func (b *Book) addRecovered(d settled.Digests) bool {
	if len(d.Data) == 0 || len(d.Data)%settled.DigestSize != 0 {
		return false
	}
	if b.recovered == nil {
		b.recovered = map[[settled.DigestSize]byte]uint64{}
	}
	for digest := range slices.Chunk(d.Data, settled.DigestSize) {
		b.recovered[[settled.DigestSize]byte(digest)] = d.Last
	}
	return true
}

func (b *Book) loadRecovered(name, value []byte) bool {
	if len(name) == 0 {
		return b.store.Decode(value, &b.recovery)
	}
	return len(name) == 8 && b.addRecovered(settled.Digests{Last: binary.BigEndian.Uint64(name), Data: value})
}
