package protocol

import (
	"runtime"
	"testing"
)

func TestThreadsChangeNoCheck(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	key, checks := testKey(1), make([]Check, 101)
	for i := range checks {
		hash := Hash{byte(i)}
		checks[i] = Check{key.Public(), hash, key.Sign(hash)}
		if i%11 == 0 {
			checks[i].Hash[1]++
		}
	}
	valid := VerifyEach(checks)
	for i := range checks {
		if valid[i] != (i%11 != 0) {
			t.Errorf("check %d came out %v", i, valid[i])
		}
	}
}

func TestDigestsThatAreSpelledOutAreThoseOfTheirFields(t *testing.T) {
	for i := range 64 {
		h := func(n int) Hash {
			if i>>n&1 == 0 {
				return Hash{}
			}
			return Digest("test", &i, &n)
		}
		terms := Terms{Mode(i % 3), CommitteeID(h(0)), Instant(i-9) << 40, Key{KeyKind(i % 5 % 3), h(1)}, h(2), h(3), h(4), i%2 == 0}
		slot, ledger := Slot{string(make([]byte, 3*i)), h(0), terms.Deadline, i - 9}, string(make([]byte, i))
		verdict, key := Verdict{PaymentID(h(1)), i%2 == 0}, NewSealingKey(h(5))
		bound, plain := Binding{verdict.Payment, EscrowID(h(2)), make([]byte, 9*i)}, []byte(slot.Payer)
		if terms.ID() != PaymentID(Digest("terms", &terms)) || slot.On(ledger) != EscrowID(Digest("escrow", &ledger, &slot)) ||
			verdict.Leaf() != Digest("verdict", &verdict) || key.tagOf(plain, &bound) != Digest("sealed", &key.tag, &bound.Payment, &bound.Escrow, &bound.Beside, &plain) {
			t.Fatalf("case %d differs", i)
		}
		if long := make([]byte, i%7<<10); LongDigest("test", &terms, &long) != Digest("test", &terms, &long) {
			t.Fatalf("case %d differs when it is long", i)
		}
	}
}
