package protocol

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"golang.org/x/crypto/chacha20"
)

func TestALetterOfRelay2StillOpens(t *testing.T) {
	letter, _ := hex.DecodeString("96eea899ef1f477692d44bcf4ac753d7da95bc79f0e5a8098d17f68df8d547ecc6ac08e79d25cde60c279a81ab94fe096acbda1d53e67cfafb88")
	writer, reader := KeyFromSeed(KeyOf("writer")).Public(), KeyFromSeed(KeyOf("reader"))
	var leg Leg
	opens := func(letter, stub []byte) bool {
		box := NewPostbox(reader)
		return box.read(box.between(writer, reader.Public(), reader, writer), PaymentID(KeyOf("a")), EscrowID(KeyOf("b")), letter, stub, &leg)
	}
	if !opens(letter, nil) || leg.Out != (Hop{Ledger: "B", Payee: "8", Amount: 5}) {
		t.Fatalf("read %+v", leg)
	}
	if opens(letter, []byte{1}) {
		t.Error("it opened beside a stub")
	}
	for i := range letter {
		altered := bytes.Clone(letter)
		if altered[i]++; opens(altered, nil) {
			t.Errorf("it opened with byte %d changed", i)
		}
	}
}

func TestASealedTextOpensOnlyAsItWasSealed(t *testing.T) {
	key, plain, b := NewSealingKey(Hash{1}), []byte("five to account seven"), Binding{PaymentID{2}, EscrowID{3}, []byte("stub")}
	sealed := key.Seal(nil, plain, b)
	if got, ok := key.Open(nil, sealed, b); !ok || !bytes.Equal(got, plain) || len(sealed) != TagSize+len(plain) || bytes.Contains(sealed, plain[:4]) {
		t.Fatalf("%x opens as %q", sealed, got)
	}
	refuse := func(what string, k SealingKey, sealed []byte, b Binding) {
		if _, ok := k.Open(nil, sealed, b); ok {
			t.Errorf("it opened %s", what)
		}
	}
	refuse("under another key", NewSealingKey(Hash{2}), sealed, b)
	for _, other := range []Binding{{PaymentID{}, b.Escrow, b.Beside}, {b.Payment, EscrowID{}, b.Beside}, {b.Payment, b.Escrow, nil}} {
		if refuse("elsewhere", key, sealed, other); bytes.Equal(key.Seal(nil, plain, other)[TagSize:], sealed[TagSize:]) {
			t.Error("two bindings share a nonce")
		}
	}
	for i := range sealed {
		altered := bytes.Clone(sealed)
		altered[i]++
		refuse("though changed", key, altered, b)
		refuse("though cut short", key, sealed[:i], b)
	}
}

func TestAnInvitationIsShortAndDescribesOnlyItsOwnEscrow(t *testing.T) {
	origin, connector, receiver := testKey(1), testKey(2), testKey(3)
	for name, c := range map[string]struct {
		nonce  Hash
		amount Amount
		most   int
	}{"usual": {Hash{0: 1}, 5, 48}, "a whole nonce": {Hash{0: 1, 31: 1}, 5, 76}, "no nonce": {Hash{}, 5, 48}, "a hop that pays less": {Hash{0: 1}, 4, 76}} {
		details := Details{Sender: Address{"A", "1"}, Receiver: Address{"B", "7"}, Amount: 5, Nonce: c.nonce}
		a := NewPostbox(origin).Attempt(&Plan{
			Terms: Terms{Mode: Universal, Deadline: 1, Details: details.Digest()}, Details: details, First: Hop{"A", "C", 6, 0},
			Legs: []Leg{{Out: Hop{"B", "7", c.amount, 0}}}, Readers: []PublicKey{connector.Public(), receiver.Public()},
		})
		read := func(payee string, amount Amount) (m Invitation) {
			e := &Escrow{ID: a.Escrows[1], Prepare: Prepare{Payee: payee, Amount: amount, Terms: a.Terms, Route: a.Route.Rest()}}
			if !NewPostbox(receiver).Open(origin.Public(), e, &m) {
				t.Fatalf("%s: it does not open", name)
			}
			return m
		}
		if got := read("7", c.amount); !reflect.DeepEqual(got, a.Invitation) || got.Details != details || len(a.Route.Letters[1]) > c.most {
			t.Errorf("%s: %d bytes are read as %+v", name, len(a.Route.Letters[1]), got)
		}
		for _, other := range []Hop{{Payee: "8", Amount: 5}, {Payee: "7", Amount: 3}} {
			if d := read(other.Payee, other.Amount).Details; d.Digest() == a.Terms.Details && d.Receiver.Account == other.Payee && d.Amount == other.Amount {
				t.Errorf("%s: it describes %+v", name, other)
			}
		}
	}
}

func TestATextOfAnyLengthHasTheOneKeyStream(t *testing.T) {
	key := NewSealingKey(Hash{1})
	for _, size := range []int{0, 64, longText, longText + 1, 1000, 5000} {
		plain, b := bytes.Repeat([]byte{7}, size), Binding{Beside: []byte("stub")}
		sealed, want := key.Seal(nil, plain, b), make([]byte, size)
		tag := Digest("sealed", &key.tag, &b.Payment, &b.Escrow, &b.Beside, &plain)
		stream, _ := chacha20.NewUnauthenticatedCipher(key.cipher[:], tag[:chacha20.NonceSize])
		stream.XORKeyStream(want, plain)
		if opened, ok := key.Open(nil, sealed, b); !bytes.Equal(sealed, append(tag[:TagSize], want...)) || !ok || !bytes.Equal(opened, plain) {
			t.Errorf("%d bytes are sealed as %.32x", size, sealed)
		}
		if p := (&Parties{Hash{2}, string(plain)}); p.Digest() != Digest("parties", p) {
			t.Errorf("%d bytes of party data have another digest", size)
		}
	}
}

func BenchmarkSealingPartyData(b *testing.B) {
	key, plain, room := NewSealingKey(Hash{1}), make([]byte, 1100), make([]byte, 0, 2048)
	b.ReportAllocs()
	for b.Loop() {
		key.Seal(room, plain, Binding{})
	}
}
