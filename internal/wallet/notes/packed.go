package notes

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A ledger reads some of these fields, by their places: see protocol.Gist.
const version = protocol.NoteVersion

func init() { wire.Stored[packedNote]("wallet note", version) }

// packed is what a note and a stub share. Whatever a flag implies is left zero, and so takes one byte.
type packed struct {
	Flags            uint64
	Key              []byte
	Sender           string
	Receiver         protocol.Address
	Amount, MaxCost  protocol.Amount
	Memo             string
	Urgency          int
	OwnDeadline      protocol.Instant
	OwnLock, MaxLock time.Duration
	Nonce            []byte
	Hops             []protocol.Hop
	Extras           []byte // What few orders have, such as a fee or party data.
}

func (p *packed) Code(c *wire.Coder) {
	c.Fields(&p.Flags, &p.Key, &p.Sender, &p.Receiver, &p.Amount, &p.MaxCost, &p.Memo, &p.Urgency, &p.OwnDeadline, &p.OwnLock, &p.MaxLock,
		&p.Nonce, wire.List(&p.Hops), &p.Extras)
}

// The two lowest bits of the flags are the order's mode.
const (
	uuidKey      = 4 << iota // The key is a UUID in lower case, of which Key has the 16 bytes.
	sameDeadline             // The order has the attempt's.
	sameLock
	lastImplied // The last hop pays the order's amount to its receiver.
	relative    // Expiries count from the deadline.
	locked
	earlyShift = 8
)

// pricesMark begins a note's extras if its prices come first. No version is zero. A stub has them at its end instead.
const pricesMark = 0

var modes = [...]client.Mode{"", client.Auto, client.Atomic, client.Universal}

// The grant comes last, since a ledger keeps only once an ending that many notes share.
type packedNote struct {
	Attempt  packed
	Mode     protocol.Mode
	Deadline protocol.Instant
	Tidy     Mark
	Refusal  protocol.Refusal
	By       string
	Last     []byte
	Grant    protocol.Grant
}

func (p *packedNote) Code(c *wire.Coder) {
	c.Fields(&p.Attempt, &p.Mode, &p.Deadline, &p.Tidy.Cursor, &p.Tidy.Secret, &p.Refusal, &p.By, &p.Last, &p.Grant)
}

// A Writer encodes notes and stubs, in space that it uses again.
type Writer struct {
	note packedNote
	stub packed
	buf  []byte
}

// Note returns a note's encoding.
func (w *Writer) Note(n *Note) []byte {
	p := &w.note
	p.Attempt.pack(n, false)
	p.Mode, p.Deadline, p.Tidy, p.Grant = n.Mode, n.Deadline, n.Tidy, n.Grant
	if n.Locked {
		p.Attempt.Flags |= locked
	}
	p.Refusal, p.By, p.Last = n.Failure.Refusal, "", p.Last[:0]
	if p.Refusal != protocol.OK {
		p.By, p.Last = n.Failure.By, appendTrimmed(p.Last, n.Last[:])
	}
	w.buf = wire.Append(w.buf[:0], p)
	return bytes.Clone(w.buf)
}

// Read decodes a note. The error is wire.ErrTooNew if a later release wrote it.
func Read(data []byte) (*Note, error) {
	var p packedNote
	if err := wire.Decode(data, &p); err != nil {
		return nil, err
	}
	n := &Note{Mode: p.Mode, Deadline: p.Deadline, Tidy: p.Tidy, Locked: p.Attempt.Flags&locked != 0, Grant: p.Grant}
	n.Failure.Refusal, n.Failure.By = p.Refusal, p.By
	copy(n.Last[:], p.Last)
	return n, p.Attempt.unpack(n)
}

func appendTrimmed(to, hash []byte) []byte { return append(to, bytes.TrimRight(hash, "\x00")...) }

func (p *packed) pack(n *Note, stub bool) {
	o := &n.Order
	*p = packed{
		Flags:  uint64(max(slices.Index(modes[:], o.Mode), 0)) | uint64(n.Early)<<earlyShift,
		Sender: o.Sender, Receiver: o.Receiver, Amount: o.Amount, MaxCost: o.MaxCost, Memo: o.Memo, Urgency: o.Urgency,
		OwnDeadline: o.Deadline, OwnLock: o.MaxLock, MaxLock: n.MaxLock, Extras: extrasOf(n, stub),
		Key: append(p.Key[:0], o.Key...), Nonce: appendTrimmed(p.Nonce[:0], n.Nonce[:]), Hops: append(p.Hops[:0], n.Hops...),
	}
	if len(n.Prices) > 0 && len(n.Hops) > 0 && !stub {
		p.Extras = slices.Concat(binary.AppendUvarint([]byte{pricesMark}, uint64(len(n.Prices))), n.Prices, p.Extras)
	}
	if uuid, ok := protocol.ParseUUID(o.Key); ok {
		p.Flags, p.Key = p.Flags|uuidKey, append(p.Key[:0], uuid[:]...)
	}
	if o.Deadline == n.Deadline {
		p.Flags, p.OwnDeadline = p.Flags|sameDeadline, 0
	}
	if o.MaxLock == n.MaxLock {
		p.Flags, p.OwnLock = p.Flags|sameLock, 0
	}
	if len(p.Hops) > 0 {
		if last := &p.Hops[len(p.Hops)-1]; *last == o.lastHop(last.Expiry) {
			p.Flags, *last = p.Flags|lastImplied, protocol.Hop{Expiry: last.Expiry}
		}
	}
	if !slices.ContainsFunc(p.Hops, func(h protocol.Hop) bool { return h.Expiry < n.Deadline }) {
		p.Flags |= relative
		for i := range p.Hops {
			p.Hops[i].Expiry -= n.Deadline
		}
	}
}

func (o *Order) lastHop(expiry protocol.Instant) protocol.Hop {
	return protocol.Hop{Ledger: o.Receiver.Ledger, Payee: o.Receiver.Account, Amount: o.Amount, Expiry: expiry}
}

// unpack fills in a note that has its deadline.
func (p *packed) unpack(n *Note) error {
	has := func(flag uint64) bool { return p.Flags&flag != 0 }
	if has(uuidKey) && len(p.Key) != 16 || has(lastImplied) && len(p.Hops) == 0 {
		return wire.ErrMalformed
	}
	o := &n.Order
	*o = Order{
		Key: string(p.Key), Sender: p.Sender, Receiver: p.Receiver, Amount: p.Amount, MaxCost: p.MaxCost, MaxLock: p.OwnLock,
		Mode: modes[p.Flags%4], Deadline: p.OwnDeadline, Memo: p.Memo, Urgency: p.Urgency,
	}
	n.MaxLock, n.Hops, n.Early = p.MaxLock, p.Hops, uint8(p.Flags>>earlyShift)
	copy(n.Nonce[:], p.Nonce)
	if has(uuidKey) {
		h := hex.EncodeToString(p.Key)
		o.Key = fmt.Sprintf("%s-%s-%s-%s-%s", h[:8], h[8:12], h[12:16], h[16:20], h[20:])
	}
	if has(sameDeadline) {
		o.Deadline = n.Deadline
	}
	if has(sameLock) {
		o.MaxLock = n.MaxLock
	}
	if last := len(n.Hops) - 1; has(lastImplied) {
		n.Hops[last] = o.lastHop(n.Hops[last].Expiry)
	}
	for i := 0; i < len(n.Hops) && has(relative); i++ {
		n.Hops[i].Expiry += n.Deadline
	}
	if len(p.Extras) > 0 && p.Extras[0] == pricesMark {
		c := stubCoder{data: p.Extras[1:], reads: true}
		if c.bytes(&n.Prices, false); c.bad {
			return wire.ErrMalformed
		}
		return n.readExtras(c.data)
	}
	return n.readExtras(p.Extras)
}
