package notes

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const deadline protocol.Instant = 1.8e15

// usual is an atomic attempt of four hops.
func usual() *Note {
	return &Note{
		Order: Order{
			Key: "0199c0de-1234-7abc-8def-0123456789ab", Sender: "123456", Receiver: protocol.Address{Ledger: "L03", Account: "654321"},
			Amount: 125_000, MaxCost: 130_000, Mode: client.Atomic, Deadline: deadline, Memo: "1234567", Urgency: client.DefaultUrgency,
		},
		Mode: protocol.Atomic, Deadline: deadline, MaxLock: 2 * time.Minute, Nonce: protocol.Hash{0: 1, 15: 1}, Tidy: Mark{1 << 30, 1 << 63},
		Hops: []protocol.Hop{
			{Ledger: "L00", Payee: "C001", Amount: 128_000}, {Ledger: "L01", Payee: "C002", Amount: 127_000},
			{Ledger: "L02", Payee: "C003", Amount: 126_000}, {Ledger: "L03", Payee: "654321", Amount: 125_000},
		},
		Grant: protocol.Grant{Name: "L03", Key: protocol.PublicKey{1}.Key(), Until: deadline + 1, Signature: protocol.Signature{63: 7}},
	}
}

func TestANoteAndAStubAreReadAsTheyWereWritten(t *testing.T) {
	var w Writer
	for name, change := range map[string]func(*Note){
		"usual":                  func(*Note) {},
		"a key in capitals":      func(n *Note) { n.Order.Key = "0199C0DE-1234-7ABC-8DEF-0123456789AB" },
		"a key of 16 bytes":      func(n *Note) { n.Order.Key = "0123456789abcdef" },
		"no deadline of its own": func(n *Note) { n.Order.Deadline, n.Order.Mode = 0, client.Auto },
		"a lock of its own":      func(n *Note) { n.Order.MaxLock = n.MaxLock },
		"a whole nonce":          func(n *Note) { n.Nonce[31] = 1 },
		"every connector early":  func(n *Note) { n.Early = 0xff },
		"another last hop":       func(n *Note) { n.Hops[3].Amount++ },
		"refused":                func(n *Note) { n.Hops, n.Failure.Refusal, n.Failure.By = nil, protocol.NoRoute, "L00" },
		"refunded":               func(n *Note) { n.Locked, n.Failure.Refusal, n.Last = true, protocol.Stalled, protocol.PaymentID{5: 1} },
		"universal": func(n *Note) {
			n.Mode, n.Order.Mode = protocol.Universal, client.Universal
			for i := range n.Hops {
				n.Hops[i].Expiry = deadline.Add(time.Duration(3-i) * time.Second)
			}
		},
	} {
		want := usual()
		change(want)
		if got, err := Read(w.Note(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the note %+v is read as %+v (%v)", name, want, got, err)
		}
		var gist protocol.Gist
		if read := gist.Read(w.Note(want), true); !read || string(gist.Ledger)+":"+string(gist.Account) != want.Order.Receiver.String() ||
			gist.Least != want.Order.Amount || (gist.Most != gist.Least) != (name == "another last hop") || gist.Last != want.Last {
			t.Errorf("%s: a ledger reads %+v (%v)", name, gist, read)
		}
		var earlier packedStub
		earlier.Attempt.pack(want, true)
		earlier.Number, earlier.Until = 2, want.Grant.Until
		for i, number := range []int{0, 2, 2} {
			sealed, grant := w.Stub(number, want)
			if i == 2 {
				sealed, grant = wire.Encode(&earlier), want.Grant.Signature[:]
			}
			terms := &protocol.Terms{Mode: want.Mode, Deadline: deadline}
			for n := range sealed {
				if _, _, err := ReadStub(sealed[:n], grant, terms); err == nil {
					t.Errorf("%s: %d bytes pass for a stub", name, n)
				}
			}
			attempt, got, err := ReadStub(sealed, grant, terms)
			if err != nil {
				t.Fatal(err)
			}
			got.Locked, got.Tidy, got.Failure, got.Last, got.Grant.Name, got.Grant.Key = want.Locked, want.Tidy, want.Failure, want.Last, want.Grant.Name, want.Grant.Key
			if attempt != number || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the stub of %+v is read as %+v", name, want, got)
			}
		}
	}
}

// Every field is as long as it can be written, so no order that a wallet takes is longer.
func TestTheLongestOrderFitsInAStub(t *testing.T) {
	const most = -1 << 62
	name := func(letter string) string { return strings.Repeat(letter, protocol.MaxName) }
	full := protocol.Hash(bytes.Repeat([]byte{1}, len(protocol.Hash{})))
	n := &Note{
		Order: Order{
			Key: strings.Repeat("k", 128), Sender: name("s"), Receiver: protocol.Address{Ledger: name("l"), Account: name("r")}, Amount: most, MaxCost: most,
			MaxLock: most, Mode: client.Universal, Deadline: most, Memo: strings.Repeat("m", protocol.MaxMemo), Urgency: most,
		},
		Deal:     &Deal{Tariff: fees.Tariff{Fixed: most, BasisPoints: 1 << 63, Most: most}, Original: protocol.EscrowID(full)},
		Deadline: deadline, MaxLock: most + 1, Nonce: full, Early: 0xff, Prices: make([]byte, protocol.MaxStub), Grant: protocol.Grant{From: most, Until: most},
	}
	n.Order.SetOptions(Options{FixedSend: true, Quote: strings.Repeat("q", maxBareID), Returns: protocol.PaymentID(full), Private: full})
	for i := range protocol.MaxHops {
		n.Hops = append(n.Hops, protocol.Hop{Ledger: name("h"), Payee: name(string(rune('a' + i))), Amount: most, Expiry: most})
	}
	sealed, grant := new(Writer).Stub(protocol.MaxAttempts-1, n)
	if size := protocol.TagSize + len(sealed) + len(grant); size > protocol.MaxStub {
		t.Errorf("its stub has %d bytes", size)
	}
}

func TestAUsualNoteIsSmallAndEndsWithItsGrant(t *testing.T) {
	var w Writer
	own, ends := bytes.CutSuffix(w.Note(usual()), wire.Encode(&usual().Grant))
	sealed, grant := w.Stub(0, usual())
	if pinned := "02242e0199c0de12347abc8def0123456789ab0100000000000000000000000000000130313233343536184c3033303635343332313831323334353637c8d007d0f70764c0a9070a30204330303180e8070a310b3298e0070a320b33b0d807"; hex.EncodeToString(sealed) != pinned || !bytes.HasSuffix(wire.Encode(&usual().Grant), grant) {
		t.Errorf("ledgers keep stubs for good, and this one has changed to %x", sealed)
	}
	stub := len(sealed)
	if t.Logf("a note has %d bytes before its grant, and a stub %d", len(own), stub); !ends || len(own) > 150 || stub > 95 {
		t.Fail()
	}
}

func TestANoteWithLaterExtrasIsTooNew(t *testing.T) {
	if _, err := Read(wire.Encode(&packedNote{Attempt: packed{Extras: []byte{2}}})); !errors.Is(err, wire.ErrTooNew) {
		t.Error(err)
	}
}
