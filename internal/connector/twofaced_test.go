package connector

// AES-GCM does not commit to its key. An origin that is about to have its key replaced writes one letter
// that says "pay on B" under the old key and "pay on A" under the new. After a restart the connector
// voids a slot on A, takes that for the outgoing escrow, and hands back while B can still execute.
//
// A letter's commitment is also its nonce. The writer here takes whatever nonce makes the letter two-faced.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func letterKey(writer protocol.PrivateKey, reader protocol.PublicKey) cipher.AEAD {
	seed, public := writer.Seed(), writer.Public()
	point, _ := x25519.EdPublicKeyToX25519(reader[:])
	secret, _ := x25519.X25519(x25519.EdPrivateKeyToX25519(voi.NewKeyFromSeed(seed[:])), point)
	key := protocol.Digest("letter key", &secret, &public, &reader)
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	return aead
}

func twoFaced(one, two cipher.AEAD, leg protocol.Leg, ad []byte) []byte {
	leg.Destination = string(make([]byte, 100)) // Free bytes.
	plain := wire.Marshal(&leg)
	n, nonce, mask := len(plain), make([]byte, 12), make([]byte, len(plain))
	free := n - 102
	var skip int
	for i := uint64(0); ; i++ { // About a million tries.
		binary.BigEndian.PutUint64(nonce, i)
		subtle.XORBytes(mask, one.Seal(nil, nonce, plain, nil)[:n], two.Seal(nil, nonce, make([]byte, n), nil)[:n])
		if skip = 3 + int(mask[2]); mask[0] == 1 && mask[1] == 'A' && free <= skip && skip < 70 && mask[n-1]|mask[n-2] < 0x80 {
			break // mask is what the second key reads.
		}
	}
	for i, want := range []byte{0, 0, byte(n - 2 - (skip + 3))} { // Its amount, expiry and destination's length.
		plain[skip+i] ^= mask[skip+i] ^ want
		mask[skip+i] = want
	}
	differ := func(x [16]byte) (d [16]byte, letter []byte) { // The two tags, with x added to one block.
		p, q := slices.Clone(plain), slices.Clone(mask)
		subtle.XORBytes(p[80:96], p[80:96], x[:])
		subtle.XORBytes(q[80:96], q[80:96], x[:])
		letter = one.Seal(slices.Concat(nonce, make([]byte, 20)), nonce, p, ad)
		subtle.XORBytes(d[:], letter[32+n:], two.Seal(nil, nonce, q, ad)[n:])
		return d, letter
	}
	base, _ := differ([16]byte{})
	type row struct{ x, d [16]byte }
	var pivots [128]*row
	reduce := func(r *row) {
		for bit := range 128 {
			if r.d[bit/8]>>(bit%8)&1 == 0 {
				continue
			} else if pivots[bit] == nil {
				pivots[bit] = r
				return
			}
			subtle.XORBytes(r.d[:], r.d[:], pivots[bit].d[:])
			subtle.XORBytes(r.x[:], r.x[:], pivots[bit].x[:])
		}
	}
	for bit := range 128 {
		r := new(row)
		r.x[bit/8] = 1 << (bit % 8)
		r.d, _ = differ(r.x)
		subtle.XORBytes(r.d[:], r.d[:], base[:])
		reduce(r)
	}
	solution := &row{d: base}
	reduce(solution)
	_, letter := differ(solution.x)
	return letter
}

func TestALetterThatOpensUnderTwoKeys(t *testing.T) {
	slow.Medium(t)
	d, began := newDesk(t, vfs.NewMem()), time.Now()
	old, next := protocol.KeyFromSeed(protocol.KeyOf(wallet)), protocol.KeyFromSeed(protocol.KeyOf("its next key"))
	deadline := d.clock.Add(30 * time.Minute)
	in := onA(protocol.PaymentID{1}, protocol.Prepare{
		Payee: "C", Amount: 20_201, Terms: protocol.Terms{Mode: protocol.Universal, Deadline: deadline}, Expiry: deadline.Add(time.Hour),
	})
	payment, reader := in.Terms.ID(), d.config.Key.Public()
	leg := protocol.Leg{Out: protocol.Hop{Ledger: "B", Payee: "1", Amount: 20_000, Expiry: deadline}}
	ad := slices.Concat(payment[:], in.ID[:])
	letter := twoFaced(letterKey(old, reader), letterKey(next, reader), leg, ad)
	for _, writer := range []protocol.PrivateKey{old, next} {
		if _, err := letterKey(writer, reader).Open(nil, letter[:12], letter[32:], ad); err != nil {
			t.Fatalf("AES-GCM does not open the letter under both keys: %v", err)
		}
	}
	t.Logf("the letter took %v to make", time.Since(began))
	in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{letter}}
	if d.show("A", in); d.prepare == nil {
		void := asked[*protocol.Void](d)
		if void == nil {
			t.Fatal("neither forwarded nor refused")
		}
		d.step("A/0", &protocol.Reply{Tag: void.Tag, Body: &protocol.Escrow{State: protocol.Voided}})
		if d.progress == nil || d.progress.Refusal != protocol.BadLetter {
			t.Fatalf("not forwarded, and the origin is told %+v", d.progress)
		}
		return
	}
	out := protocol.Escrow{ID: d.prepare.On("B"), Prepare: *d.prepare}

	// The origin's entry is replaced, and the connector restarts.
	d.config.Network.Member(wallet).Key = next.Public()
	if err := d.config.Network.Index(); err != nil {
		t.Fatal(err)
	}
	d.Connector, _ = New(d.config, d.clock)
	d.requests = nil
	d.step("A/0", &protocol.Leading{Term: 1})
	d.step("B/0", &protocol.Leading{Term: 1})
	d.show("B", out)
	d.show("A", in)
	if find := asked[*protocol.Find](d); find != nil { // It looks on A, which truthfully has nothing.
		d.step("A/0", &protocol.Reply{Tag: find.Tag, Refusal: protocol.NotFound})
	}
	if void := asked[*protocol.Void](d); void != nil {
		slot := void.Body.(*protocol.Void).Slot
		d.step("A/0", &protocol.Reply{Tag: void.Tag, Body: &protocol.Escrow{ID: slot.On("A"), Prepare: protocol.Prepare{Slot: slot}, State: protocol.Voided}})
	}
	if asked[*protocol.HandBack](d) != nil {
		t.Fatalf("PROMISE 2 BROKEN, with no delay at all: it hands back %d on A while its %d on B can still be claimed", in.Amount, out.Amount)
	}
}
