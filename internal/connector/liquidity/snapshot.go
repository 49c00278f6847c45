package liquidity

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func init() { wire.Stored[Snapshot]("connector records", 1) }

// A Snapshot is a copy of a pool's lasting records. Any goroutine may encode it.
type Snapshot struct {
	secret       protocol.Hash // It is not encoded.
	credit, debt sheet
}

func (s *Snapshot) Code(c *wire.Coder) { c.Fields(&s.credit, &s.debt) }

// A sheet is a copy of one tally.
type sheet struct {
	at    protocol.Instant
	lines []byte // Each is a party and its value.
}

const lineSize = 8 + 4

func (s *sheet) Code(c *wire.Coder) { c.Fields(&s.at, &s.lines) }

// Snapshot returns nil if no payment has ended since the last one.
func (p *Pool) Snapshot() *Snapshot {
	if !p.changed {
		return nil
	}
	p.changed = false
	return &Snapshot{p.secret, p.credit.sheet(), p.debt.sheet()}
}

func (t *tally) sheet() sheet {
	lines := make([]byte, 0, t.parties*lineSize)
	for _, p := range t.pages {
		for _, l := range p.lines {
			if l.party() != 0 {
				lines = binary.BigEndian.AppendUint64(lines, uint64(l.party()))
				lines = binary.BigEndian.AppendUint32(lines, math.Float32bits(l.value))
			}
		}
	}
	return sheet{t.at, lines}
}

// Encode returns the records, followed by their checksum.
func (s *Snapshot) Encode() []byte {
	data := wire.Append(make([]byte, 0, len(s.credit.lines)+len(s.debt.lines)+128), s)
	return append(data, checksum(s.secret, data)...)
}

// checksum depends on the secret, since under another the records would name nobody.
func checksum(secret protocol.Hash, data []byte) []byte {
	h := hmac.New(sha256.New, secret[:])
	h.Write(data)
	return h.Sum(nil)
}

// Restore gives a new pool encoded records, or none of them if they are damaged.
func (p *Pool) Restore(data []byte) error {
	end := max(len(data)-sha256.Size, 0)
	if !bytes.Equal(checksum(p.secret, data[:end]), data[end:]) {
		return errors.New("the checksum is wrong")
	}
	var s Snapshot
	if err := wire.Decode(data[:end], &s); err != nil {
		return err
	}
	p.credit.restore(s.credit)
	p.debt.restore(s.debt)
	return nil
}

func (t *tally) restore(s sheet) {
	t.at = s.at
	for l := s.lines; len(l) >= lineSize; l = l[lineSize:] {
		t.insert(party(binary.BigEndian.Uint64(l)), math.Float32frombits(binary.BigEndian.Uint32(l[8:])))
	}
}
