package client

import (
	"crypto/rand"
	"fmt"
	"time"
)

// NewKey returns an idempotency key for an order that is about to be sent. It is a
// UUIDv7, whose time shows the wallet that the order is new, and so lets it lock every hop at once.
func NewKey() string {
	var random [10]byte
	rand.Read(random[:])
	return KeyAt(time.Now(), random)
}

// KeyAt returns the UUIDv7 of a time and some bits, of which it overwrites six.
func KeyAt(t time.Time, bits [10]byte) string {
	ms := t.UnixMilli()
	bits[0] = 0x70 | bits[0]&0x0f
	bits[2] = 0x80 | bits[2]&0x3f
	return fmt.Sprintf("%08x-%04x-%x-%x-%x", ms>>16, ms&0xffff, bits[:2], bits[2:4], bits[4:])
}
