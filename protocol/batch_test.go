package protocol

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/lab/testkit/slow"
)

func signedBy(keys, n int) (checks []Check) {
	for i := range n {
		key, hash := KeyFromSeed(KeyOf(fmt.Sprint(i%keys))), KeyOf(fmt.Sprint("message", i))
		checks = append(checks, Check{key.Public(), hash, key.Sign(hash)})
	}
	return checks
}

// plus adds to a signature's s, with no reduction.
func plus(sig Signature, n *big.Int) Signature {
	s := sig[32:]
	slices.Reverse(s)
	new(big.Int).Add(new(big.Int).SetBytes(s), n).FillBytes(s)
	slices.Reverse(s)
	return sig
}

// oddChecks are those on which verifiers are known to differ: points of small order, in every encoding, and an s that is too large.
func oddChecks() (checks []Check) {
	var points [][32]byte
	for _, p := range curve.EIGHT_TORSION {
		points = append(points, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p))
	}
	for y := range byte(19) { // The field's prime plus y.
		point := [32]byte(slices.Repeat([]byte{0xff}, 32))
		point[0], point[31] = 0xed+y, 0x7f
		points = append(points, point)
	}
	for _, p := range points {
		p[31] ^= 0x80
		points = append(points, p)
	}
	for _, a := range points {
		for _, r := range points {
			checks = append(checks, Check{Key: a, Signature: Signature(append(r[:], make([]byte, 32)...))})
		}
	}
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	large := signedBy(1, 1)[0]
	large.Signature = plus(large.Signature, order)
	return append(checks, large)
}

// Nodes must agree on a signature, whether they check it alone or in a batch.
func TestABatchAgreesWithTheLibrary(t *testing.T) {
	slow.Medium(t)
	r, good, suspects := rand.New(rand.NewPCG(1, 1)), signedBy(3, 6), oddChecks()
	for range 1000 {
		c := good[r.IntN(len(good))]
		field := [][]byte{c.Key[:], c.Hash[:], c.Signature[:]}[r.IntN(3)]
		field[r.IntN(len(field))] ^= 1 << r.IntN(8)
		suspects = append(suspects, c)
	}
	valid := 0
	for _, c := range suspects {
		want := ed25519.VerifyWithOptions(c.Key[:], c.Hash[:], c.Signature[:], zip215)
		if got := allSigned(slices.Insert(slices.Clone(good), r.IntN(len(good)), c)); got != want {
			t.Fatalf("%+v: a batch says %v, and the library %v", c, got, want)
		} else if got {
			valid++
		}
	}
	if valid < 196 {
		t.Errorf("%d were valid, and ZIP 215 lists 196", valid)
	}
}

func TestForgeriesByOneKeyDoNotCancel(t *testing.T) {
	for _, n := range []int{2, 50, 400} { // The largest takes another algorithm.
		checks := signedBy(1, n)
		if !allSigned(checks) {
			t.Errorf("%d true signatures were refused", n)
		}
		checks[0].Signature = plus(checks[0].Signature, big.NewInt(1))
		checks[1].Signature = plus(checks[1].Signature, big.NewInt(-1))
		if valid := VerifyEach(checks); valid[0] || valid[1] || slices.Contains(valid[2:], false) {
			t.Errorf("of %d, the first two are false: got %v", n, valid)
		}
	}
}

func BenchmarkBatch(b *testing.B) {
	for _, size := range [][2]int{{4, 4}, {7, 7}, {10, 25}, {40, 250}} {
		checks := signedBy(size[0], size[1])
		b.Run(fmt.Sprintf("%d by %d keys", size[1], size[0]), func(b *testing.B) {
			for b.Loop() {
				verifyBatch(checks)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(checks)), "µs/check")
		})
	}
}
