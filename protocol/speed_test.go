package protocol

import (
	"fmt"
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
	e.Route.Letters[0] = box.Seal(box.key.Public(), payment, e.ID, leg)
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
		{"seal", func() { box.Seal(box.key.Public(), payment, e.ID, leg) }},
		{"open", func() { box.open(box.key.Public(), payment, e, new(Leg)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step.do()
			}
		})
	}
}

// BenchmarkSignatures reports the time for each, in batches by a few keys.
func BenchmarkSignatures(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {2, 2}, {4, 4}, {16, 4}, {16, 16}, {64, 16}, {256, 16}} {
		checks := make([]Check, size[0])
		for i := range checks {
			key, h := KeyFromSeed([32]byte{byte(i % size[1])}), Digest("test", &i)
			checks[i] = Check{key.Public(), h, key.Sign(h)}
		}
		b.Run(fmt.Sprintf("%d-by-%d", size[0], size[1]), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; i < b.N; i += len(checks) {
				verifyBatch(checks)
			}
		})
	}
	key := KeyFromSeed([32]byte{})
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			key.Sign(Hash{})
		}
	})
}
