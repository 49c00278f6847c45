package protocol

import (
	"testing"

	"example.com/relay/protocol/wire"
)

// middleHop is the second escrow of an atomic payment of four hops.
func middleHop() *Escrow {
	h := Digest("test")
	return &Escrow{ID: EscrowID(h), Cursor: 1 << 30, PreparedAt: 18e14, Prepare: Prepare{
		Slot: Slot{Payer: "C017", Key: h}, Payee: "C142", Amount: 125_000, Sender: 1 << 60, Note: make([]byte, 60),
		Terms: Terms{Mode: Atomic, Committee: CommitteeID(h), Deadline: 18e14, Receiver: PublicKey(h).Key(), Details: h},
		Route: Route{Origin: "L03/wallet", Letters: [][]byte{make([]byte, 110), make([]byte, 110), make([]byte, 180)}},
	}}
}

func BenchmarkEscrow(b *testing.B) {
	e, buf := middleHop(), make([]byte, 0, 4096)
	message, stored := wire.EncodeMessage(e), wire.Encode(e)
	box, leg, payment := NewPostbox(KeyFromSeed([32]byte{1})), &Leg{Out: Hop{"L04", "C142", 125_000, 0}, Destination: "L09"}, e.Terms.ID()
	letter := box.SealOwn(payment, e.ID, leg)
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"send", func() { wire.AppendMessage(buf, e) }},
		{"receive", func() { _, _ = wire.DecodeMessage(message) }},
		{"store", func() { wire.Append(buf, e) }},
		{"load", func() { _ = wire.Decode(stored, new(Escrow)) }},
		{"payment-id", func() { e.Terms.ID() }},
		{"escrow-id", func() { e.Slot.On("L03") }},
		{"seal", func() { box.SealOwn(payment, e.ID, leg) }},
		{"open", func() { box.OpenOwn(payment, e.ID, letter, new(Leg)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step.do()
			}
		})
	}
}
