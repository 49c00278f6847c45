package protocol

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/relay/protocol/wire"
)

func testKey(n int) PrivateKey { return KeyFromSeed(Digest("test", &n)) }

func identityOf(key PrivateKey) PrivateKey { return KeyFromSeed(key.Secret("identity")) }

func grantOf(key PrivateKey, until Instant) Grant {
	return Grant{Use: Signing, Key: key.Public().Key(), Until: until}.SignedBy(identityOf(key))
}

// A bench is a committee together with its members' keys.
type bench struct {
	Committee
	keys   []PrivateKey
	grants []Grant
}

func newBench(first, size int) *bench {
	b := new(bench)
	for i := range size {
		b.keys = append(b.keys, testKey(first+i))
	}
	slices.SortFunc(b.keys, func(x, y PrivateKey) int { return identityOf(x).Public().Compare(identityOf(y).Public()) })
	for _, key := range b.keys {
		b.Members = append(b.Members, Member{Identity: identityOf(key).Public(), Key: key.Public()})
		b.grants = append(b.grants, grantOf(key, 0))
	}
	return b
}

func (b *bench) votes(h Hash, n int) (votes []Vote) {
	for i, key := range b.keys[:n] {
		votes = append(votes, Vote{Member: i, Signature: key.Sign(h)})
	}
	return votes
}

func (b *bench) certify(v Verdict, fast bool, signers int) *Certificate {
	tree := NewTree([]Verdict{{Payment: PaymentID{1}}, v, {Payment: PaymentID{2}}})
	seal := Seal{Committee: b.ID(), Height: 9}
	seal.Votes = b.votes(seal.Statement(tree.Root()), signers)
	for i := 0; fast && i < signers; i++ { // Each member's round has other batches.
		seal.Fast, seal.Height, seal.Epoch = true, 0, Hash{9}
		round := (&Votes{Fast: true, Roots: append(make([]Hash, i), tree.Root())}).Tree()
		seal.Votes[i] = Vote{i, round.Path(i), b.keys[i].Sign(seal.Statement(round.Root()))}
	}
	return &Certificate{seal, tree.Path(1)}
}

func (b *bench) receipt(receiver PrivateKey) (*Receipt, Verdict) {
	r := &Receipt{Details: Details{Sender: Address{"A", "1"}, Receiver: Address{"B", "2"}, Amount: 1250}}
	r.Terms = Terms{Mode: Atomic, Committee: b.ID(), Deadline: 1e15, Receiver: receiver.Public().Key(), Details: r.Details.Digest()}
	r.Acceptance = receiver.SignAll(answersTag, []Hash{Verdict{r.Terms.ID(), true}.Leaf(), Verdict{}.Leaf()})[0]
	r.Grant, r.Grants = grantOf(receiver, r.Terms.Deadline), slices.Clone(b.grants)
	verdict := Verdict{r.Terms.ID(), true}
	r.Committee, r.Certificate = &b.Committee, b.certify(verdict, false, b.Quorum())
	return r, verdict
}

func TestReceipts(t *testing.T) {
	receiver, ours, overlapping := testKey(0), newBench(1, 4), newBench(2, 4)
	trust := Trust{Notaries: slices.Concat(ours.Identities(), overlapping.Identities()), F: 1}
	for _, test := range []struct {
		name   string
		doctor func(*Receipt, Verdict)
		want   Refusal
	}{
		{"genuine", func(*Receipt, Verdict) {}, OK},
		{"fast", func(r *Receipt, v Verdict) { r.Certificate = ours.certify(v, true, 4) }, OK},
		{"another amount", func(r *Receipt, _ Verdict) { r.Details.Amount++ }, BadTerms},
		{"another deadline", func(r *Receipt, _ Verdict) { r.Terms.Deadline-- }, BadSignature},
		{"another receiver", func(r *Receipt, _ Verdict) { forged, _ := ours.receipt(testKey(99)); *r = *forged }, WrongReceiver},
		{"a grant that had run out", func(r *Receipt, _ Verdict) { r.Grant = grantOf(receiver, r.Terms.Deadline-1) }, WrongReceiver},
		{"a grant that is stretched", func(r *Receipt, _ Verdict) { r.Grant.Until++ }, WrongReceiver},
		{"a thief's key under the receiver's grant", func(r *Receipt, _ Verdict) {
			forged, _ := ours.receipt(testKey(99))
			forged.Grant = r.Grant
			*r = *forged
		}, WrongReceiver},
		{"a notary's key that is not granted", func(r *Receipt, _ Verdict) { r.Grants[0].Signature = Signature{} }, UntrustedCommittee},
		{"a notary's grant that had run out", func(r *Receipt, _ Verdict) { r.Grants[0] = grantOf(ours.keys[0], 1) }, UntrustedCommittee},
		{"a decline for a signature", func(r *Receipt, v Verdict) {
			r.Acceptance = Proof{Signature: receiver.Sign(Answers(Verdict{Payment: v.Payment}.Leaf()))}
		}, BadSignature},
		{"a bare signature", func(r *Receipt, _ Verdict) { r.Certificate = nil }, BadCertificate},
		{"2f signers", func(r *Receipt, v Verdict) { r.Certificate = ours.certify(v, false, 2) }, BadCertificate},
		{"fast but for one", func(r *Receipt, v Verdict) { r.Certificate = ours.certify(v, true, 3) }, BadCertificate},
		{"observations passed off as the log's word", func(r *Receipt, v Verdict) {
			r.Certificate = ours.certify(v, true, 3)
			r.Certificate.Seal.Fast, r.Certificate.Seal.Epoch = false, Hash{}
		}, BadCertificate},
		{"another epoch", func(r *Receipt, v Verdict) {
			r.Certificate = ours.certify(v, true, 4)
			r.Certificate.Seal.Epoch[0]++
		}, BadCertificate},
		{"an epoch that nobody signed", func(r *Receipt, _ Verdict) { r.Certificate.Seal.Epoch[0]++ }, BadCertificate},
		{"a universal acceptance in a batch", func(r *Receipt, _ Verdict) {
			r.Terms.Mode, r.Terms.Committee = Universal, CommitteeID{}
			r.Acceptance = receiver.SignAll(answersTag, []Hash{Verdict{r.Terms.ID(), true}.Leaf(), Verdict{}.Leaf()})[0]
		}, BadSignature},
		{"one signer three times", func(r *Receipt, _ Verdict) {
			r.Certificate.Seal.Votes = slices.Repeat(r.Certificate.Seal.Votes[:1], 3)
		}, BadCertificate},
		{"an abort", func(r *Receipt, v Verdict) { r.Certificate = ours.certify(Verdict{Payment: v.Payment}, false, 3) }, BadCertificate},
		{"an overlapping committee's seal", func(r *Receipt, v Verdict) { r.Certificate = overlapping.certify(v, false, 3) }, BadCertificate},
		{"an overlapping committee", func(r *Receipt, v Verdict) {
			r.Committee, r.Certificate = &overlapping.Committee, overlapping.certify(v, false, 3)
		}, BadCertificate},
		{"strangers", func(r *Receipt, _ Verdict) { forged, _ := newBench(50, 4).receipt(receiver); *r = *forged }, UntrustedCommittee},
		{"too small a committee", func(r *Receipt, _ Verdict) { forged, _ := newBench(2, 1).receipt(receiver); *r = *forged }, UntrustedCommittee},
	} {
		r, verdict := ours.receipt(receiver)
		test.doctor(r, verdict)
		var read Receipt
		if text, err := json.Marshal(r); err != nil || json.Unmarshal(text, &read) != nil {
			t.Fatalf("%s: %s does not survive JSON: %v", test.name, text, err)
		}
		if got := read.Verify(identityOf(receiver).Public(), trust); got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestCharters(t *testing.T) {
	b := newBench(1, 4)
	trust, id := Trust{b.Identities(), 1}, b.ID()
	charter := func(until Instant, founders, renewers int) Charter {
		return Charter{b.Committee, slices.Clone(b.grants), b.votes(id.Founding(), founders), until, b.votes(id.Renewal(until), renewers)}
	}
	held, terms := Chartered{}, &Terms{Mode: Atomic, Committee: id, Deadline: 200}
	stretched := charter(100, 4, 3)
	stretched.Until = 300
	outlasting, ungranted := charter(300, 4, 3), charter(300, 4, 3)
	outlasting.Grants[2], ungranted.Grants[2].Signature = grantOf(b.keys[2], 299), Signature{}
	for _, step := range []struct {
		name    string
		charter Charter
		want    Refusal
	}{
		{"a founder short", charter(300, 3, 3), UntrustedCommittee},
		{"a renewer short", charter(300, 4, 2), UntrustedCommittee},
		{"stretched", stretched, UntrustedCommittee},
		{"outlasts a grant", outlasting, UntrustedCommittee},
		{"a key that is not granted", ungranted, UntrustedCommittee},
		{"ends too soon", charter(199, 4, 3), NoCharter},
		{"renewed", charter(200, 4, 3), OK},
		{"an old one replayed", charter(199, 4, 3), OK},
	} {
		if held.Add(step.charter, trust); held.Check(terms, trust) != step.want {
			t.Errorf("%s: got %q, want %q", step.name, held.Check(terms, trust), step.want)
		}
	}
}

func TestEveryLeafHasAPath(t *testing.T) {
	var verdicts []Verdict
	for n := range 20 {
		verdicts = append(verdicts, Verdict{Payment: PaymentID{byte(n)}})
		tree := NewTree(verdicts)
		for i, v := range verdicts {
			root, _ := Fold(v.Leaf(), tree.Path(i))
			other, _ := Fold(Verdict{v.Payment, true}.Leaf(), tree.Path(i))
			if root != tree.Root() || other == root {
				t.Errorf("leaf %d of %d", i, n+1)
			}
		}
	}
}

func TestALetterOpensOnlyWhereItWasSent(t *testing.T) {
	wallet, connector, stranger := testKey(1), testKey(2), testKey(3)
	sent := Leg{Out: Hop{Ledger: "B", Payee: "7", Amount: 5}}
	escrow := func() *Escrow {
		e := &Escrow{ID: EscrowID{1}, Prepare: Prepare{Terms: Terms{Mode: Universal, Deadline: 1}}}
		e.Route.Letters = [][]byte{NewPostbox(wallet).Seal(connector.Public(), e.Terms.ID(), e.ID, &sent)}
		return e
	}
	var read Leg
	if !NewPostbox(connector).Open(wallet.Public(), escrow(), &read) || !reflect.DeepEqual(read, sent) {
		t.Fatalf("read %+v", read)
	}
	if NewPostbox(stranger).Open(wallet.Public(), escrow(), &read) || NewPostbox(connector).Open(stranger.Public(), escrow(), &read) ||
		NewPostbox(wallet).Open(connector.Public(), escrow(), &read) {
		t.Error("it opened for the wrong reader or writer")
	}
	for name, doctor := range map[string]func(*Escrow){
		"another escrow": func(e *Escrow) { e.ID[0]++ },
		"other terms":    func(e *Escrow) { e.Terms.Deadline++ },
		"altered":        func(e *Escrow) { e.Route.Letters[0][TagSize]++ },
		"another tag":    func(e *Escrow) { e.Route.Letters[0][TagSize-1]++ },
		"cut short":      func(e *Escrow) { e.Route.Letters[0] = []byte{1} },
		"missing":        func(e *Escrow) { e.Route.Letters = nil },
	} {
		e := escrow()
		if doctor(e); NewPostbox(connector).Open(wallet.Public(), e, new(Leg)) {
			t.Errorf("%s: it opened", name)
		}
	}
}

func TestKeysNeverPrint(t *testing.T) {
	key := testKey(1)
	if text := fmt.Sprintf("%v %+v %#v %x", key, key, key, key); strings.Contains(text, Hash(key.Seed()).String()[:8]) {
		t.Error(text)
	}
}

func FuzzPrice(f *testing.F) {
	f.Add(int64(1000), uint64(129559), uint64(1000), int64(258))
	f.Add(int64(MaxAmount), uint64(math.MaxUint64), uint64(math.MaxUint64), int64(0))
	f.Add(int64(MaxAmount), uint64(1), uint64(1), int64(1))
	f.Add(int64(1), uint64(1), uint64(0), int64(1))
	f.Add(int64(1), uint64(1), uint64(3), int64(math.MaxInt64))
	f.Fuzz(func(t *testing.T, out int64, num, den uint64, fee int64) {
		want := new(big.Int)
		if out >= 0 && den > 0 && fee >= 0 {
			d := new(big.Int).SetUint64(den)
			want.Mul(big.NewInt(out), new(big.Int).SetUint64(num)).Add(want, d).Sub(want, big.NewInt(1))
			want.Div(want, d).Add(want, big.NewInt(fee))
		}
		valid := want.IsInt64() && Amount(want.Int64()).Valid()
		got, ok := (&Pair{Num: num, Den: den, Fee: Amount(fee)}).Price(Amount(out))
		if ok != valid || ok && int64(got) != want.Int64() {
			t.Errorf("got %d, %v; want %v", got, ok, want)
		}
	})
}

// Whatever decodes can be passed on unchanged, and can be verified without a panic.
func FuzzMessages(f *testing.F) {
	b := newBench(1, 4)
	r, verdict := b.receipt(testKey(0))
	for _, m := range []wire.Value{
		&Request{Tag: 1, Body: &Prepare{Terms: r.Terms, Route: Route{Origin: "w", Letters: [][]byte{make([]byte, 40)}}}},
		&Escrow{Prepare: Prepare{Terms: r.Terms, Route: Route{Origin: "w", Letters: [][]byte{make([]byte, 40)}}}, Certificate: r.Certificate},
		&Charter{Committee: b.Committee, Founders: b.votes(b.ID().Founding(), 4)},
		&Verdicts{r.Certificate.Seal, []Leaf{{verdict.Payment, true, r.Certificate.Path, &r.Acceptance}}},
		&Listing{Pairs: make([]Pair, 2)}, &Changes{Escrows: make([]Escrow, 1)}, &Withdraw{}, &Propose{},
	} {
		f.Add(wire.EncodeMessage(m))
	}
	postbox := NewPostbox(testKey(0))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.DecodeMessage(data)
		if err != nil {
			return
		}
		if again, _ := wire.DecodeMessage(wire.EncodeMessage(message)); !reflect.DeepEqual(again, message) {
			t.Errorf("%+v was passed on as %+v", message, again)
		}
		switch m := message.(type) {
		case *Charter:
			m.Genuine()
		case *Escrow:
			postbox.Open(b.Members[0].Key, m, new(Leg))
		case *Verdicts:
			for _, p := range m.Leaves {
				if (&Certificate{m.Seal, p.Path}).Proves(p.Verdict(), &b.Committee) && p.Payment == verdict.Payment && p.Verdict() != verdict {
					t.Errorf("forged %+v", p.Verdict())
				}
			}
		}
	})
}

func FuzzReceipt(f *testing.F) {
	b, receiver := newBench(1, 4), testKey(0)
	genuine, _ := b.receipt(receiver)
	text, _ := json.Marshal(genuine)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var r Receipt
		if json.Unmarshal(text, &r) == nil && r.Verify(identityOf(receiver).Public(), Trust{b.Identities(), 1}) == OK && r.Details != genuine.Details {
			t.Errorf("forged %+v", r.Details)
		}
	})
}
