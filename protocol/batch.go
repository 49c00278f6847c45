package protocol

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// allSigned reports whether every check passes. It is the batch equation of ZIP 215: with
// a random z of 128 bits for each signature (R, s) by a key A, and h = SHA-512(R, A, message),
//
//	Σ zR + Σ (zh)A − (Σ zs)B
//
// has small order. The library has this too, but multiplies each signature's key anew. Receivers' signatures
// come from a few wallets, so we add up each key's factors first, which about halves the work.
func allSigned(checks []Check) bool {
	checked.Add(uint64(len(checks)))
	random := make([]byte, 16*len(checks))
	rand.Read(random)
	var base scalar.Scalar
	factors, keys := []*scalar.Scalar{&base}, []*curve.ExpandedEdwardsPoint{basePoint}
	factorOf := map[PublicKey]*scalar.Scalar{}
	zs, rs := make([]*scalar.Scalar, len(checks)), make([]*curve.EdwardsPoint, len(checks))
	for i := range checks {
		c := &checks[i]
		if factorOf[c.Key] == nil {
			key := expand(c.Key)
			if key == nil {
				return false
			}
			factorOf[c.Key] = scalar.New()
			factors, keys = append(factors, factorOf[c.Key]), append(keys, key)
		}
		var s, h scalar.Scalar
		rs[i] = decodePoint([32]byte(c.Signature[:32]))
		if _, err := s.SetCanonicalBytes(c.Signature[32:]); err != nil || rs[i] == nil {
			return false
		}
		var z [32]byte
		var signed [96]byte
		copy(z[:16], random[16*i:])
		copy(signed[:], c.Signature[:32])
		copy(signed[32:], c.Key[:])
		copy(signed[64:], c.Hash[:])
		digest := sha512.Sum512(signed[:])
		zs[i], _ = scalar.NewFromBits(z[:]) // Neither fails for a slice of the right length.
		_, _ = h.SetBytesModOrderWide(digest[:])

		base.Sub(&base, s.Mul(&s, zs[i]))
		factor := factorOf[c.Key]
		factor.Add(factor, h.Mul(&h, zs[i]))
	}
	return new(curve.EdwardsPoint).ExpandedMultiscalarMulVartime(factors, keys, zs, rs).IsSmallOrder()
}

// decodePoint takes encodings that are not canonical too, as ZIP 215 requires. It returns nil if there is no such point.
func decodePoint(encoded curve.CompressedEdwardsY) *curve.EdwardsPoint {
	point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
	if err != nil {
		return nil
	}
	return point
}

var basePoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

// expanded holds tables of the multiples of some keys. Anyone can name a key, so it is bounded.
var expanded struct {
	sync.Mutex
	keys map[PublicKey]*curve.ExpandedEdwardsPoint
}

const maxExpanded = 1024

// expand returns nil for a key that is no point.
func expand(key PublicKey) *curve.ExpandedEdwardsPoint {
	expanded.Lock()
	defer expanded.Unlock()
	if table := expanded.keys[key]; table != nil {
		return table
	}
	point := decodePoint(curve.CompressedEdwardsY(key))
	if point == nil {
		return nil
	}
	if expanded.keys == nil || len(expanded.keys) >= maxExpanded {
		expanded.keys = map[PublicKey]*curve.ExpandedEdwardsPoint{}
	}
	expanded.keys[key] = curve.NewExpandedEdwardsPoint(point)
	return expanded.keys[key]
}
