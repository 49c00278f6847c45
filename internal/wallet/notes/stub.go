package notes

import (
	"bytes"
	"encoding/binary"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Every replica of every hop keeps a payment's stub, so a byte of it is some thirteen on disk. It leaves out what the terms and the
// directory have. But a change of the receiver's key cuts its grant short in the directory, and the receipt needs the one that lasted
// to the deadline. So the grant's times and signature follow the sealed stub, as they end a note, and a ledger logs them once for many.

const stubVersion = 2

// A stub's shape is some of these, and above them the number of its hops.
const (
	hasRare     = 1 << iota // It is not a first attempt, or has a deadline, a lock or extras of its own.
	hasExpiries             // Some hop has.
	halfNonce
	hopsShift = iota
)

// Stub returns what is to be sealed of an attempt, and the end of its grant. They last until the next call.
func (w *Writer) Stub(attempt int, n *Note) (sealed, grant []byte) {
	p := &w.stub
	p.pack(n, true)
	shape := uint64(len(p.Hops)) << hopsShift
	if attempt != 0 || p.OwnDeadline != 0 || p.OwnLock != 0 || len(p.Extras) > 0 || p.MaxLock%time.Millisecond != 0 {
		shape |= hasRare
	}
	for _, hop := range p.Hops {
		if hop.Expiry != 0 {
			shape |= hasExpiries
		}
	}
	if half := len(protocol.ShortNonce{}); len(p.Nonce) == half {
		shape |= halfNonce
	}
	c := stubCoder{data: append(w.buf[:0], stubVersion)}
	if c.all(shape, &attempt, p); protocol.TagSize+len(c.data)+len(n.Prices)+MaxGrantEnd <= protocol.MaxStub { // The key matters more.
		c.data = append(c.data, n.Prices...)
	}
	w.buf = append(binary.AppendVarint(binary.AppendVarint(c.data, int64(n.Grant.From)), int64(n.Grant.Until)), n.Grant.Signature[:]...)
	return w.buf[:len(c.data)], w.buf[len(c.data):]
}

// MaxGrantEnd bounds the second of those, which is at least a signature.
const MaxGrantEnd = 2*binary.MaxVarintLen64 + len(protocol.Signature{})

// ReadStub decodes those two for a payment with some terms. Of the grant it has only the times and the signature.
func ReadStub(sealed, grant []byte, terms *protocol.Terms) (attempt int, n *Note, err error) {
	var s packedStub
	var prices []byte
	end := len(grant) - len(protocol.Signature{})
	if len(sealed) > 0 && sealed[0] == stubVersion && end > 0 {
		c := stubCoder{data: sealed[1:], reads: true}
		c.all(0, &s.Number, &s.Attempt)
		times := bytes.NewReader(grant[:end])
		from, _ := binary.ReadVarint(times)
		until, unread := binary.ReadVarint(times)
		if s.From, s.Until = protocol.Instant(from), protocol.Instant(until); c.bad || len(c.data) > 0 && len(s.Attempt.Hops) < 3 || unread != nil {
			return 0, nil, wire.ErrMalformed
		}
		prices = append(prices, c.data...)
	} else if err := wire.Decode(sealed, &s); err != nil {
		return 0, nil, err
	}
	n = &Note{Prices: prices, Mode: terms.Mode, Deadline: terms.Deadline, Grant: protocol.Grant{From: s.From, Until: s.Until}}
	copy(n.Grant.Signature[:], grant[max(end, 0):])
	return s.Number, n, s.Attempt.unpack(n)
}

// A stubCoder appends to its data, or reads from it.
type stubCoder struct {
	data       []byte
	reads, bad bool
}

func (c *stubCoder) all(shape uint64, attempt *int, p *packed) {
	number(c, &shape)
	number(c, &p.Flags)
	c.bytes(&p.Key, p.Flags&uuidKey != 0)
	c.bytes(&p.Nonce, shape&halfNonce != 0)
	c.name(&p.Sender, "")
	c.name(&p.Receiver.Ledger, "")
	c.name(&p.Receiver.Account, p.Sender)
	c.name(&p.Memo, "")
	number(c, &p.Amount)
	number(c, &p.MaxCost)
	number(c, &p.Urgency)
	if lock := p.MaxLock / time.Millisecond; shape&hasRare == 0 {
		number(c, &lock)
		p.MaxLock = lock * time.Millisecond
	} else {
		number(c, attempt)
		number(c, &p.OwnDeadline)
		number(c, &p.OwnLock)
		number(c, &p.MaxLock)
		c.bytes(&p.Extras, false)
	}
	if hops := min(shape>>hopsShift, protocol.MaxHops); c.reads && hops > 0 {
		p.Hops = make([]protocol.Hop, hops)
	}
	payee := ""
	for i := range p.Hops {
		hop := &p.Hops[i]
		if i < len(p.Hops)-1 || p.Flags&lastImplied == 0 {
			c.name(&hop.Ledger, p.Receiver.Ledger)
			c.name(&hop.Payee, payee)
			number(c, &hop.Amount)
		}
		if payee = hop.Payee; shape&hasExpiries != 0 {
			number(c, &hop.Expiry)
		}
	}
}

func number[T ~int | ~int64 | ~uint64](c *stubCoder, n *T) {
	if !c.reads {
		c.data = binary.AppendUvarint(c.data, uint64(*n))
	} else if read, size := binary.Uvarint(c.data); size > 0 {
		*n, c.data = T(read), c.data[size:]
	} else {
		c.bad = true
	}
}

// bytes leaves out their length if that is known to be 16.
func (c *stubCoder) bytes(data *[]byte, sixteen bool) {
	size := uint64(len(*data))
	if sixteen {
		size = 16
	} else {
		number(c, &size)
	}
	if c.reads {
		*data = c.take(size)
	} else {
		c.data = append(c.data, *data...)
	}
}

func (c *stubCoder) take(size uint64) (data []byte) {
	if c.bad = c.bad || size > uint64(len(c.data)); !c.bad {
		data, c.data = c.data[:size], c.data[size:]
	}
	return data
}

// name is a number for the length of its rest, and for how many of its first seven bytes are another's, and then that rest.
func (c *stubCoder) name(name *string, like string) {
	shared := 0
	for shared < min(7, len(*name), len(like)) && (*name)[shared] == like[shared] {
		shared++
	}
	head := uint64((len(*name)-shared)<<3 | shared)
	if number(c, &head); c.reads {
		*name = like[:min(int(head&7), len(like))] + string(c.take(head>>3))
	} else {
		c.data = append(c.data, (*name)[shared:]...)
	}
}
