package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"example.com/relay/protocol/wire"
)

type (
	// A Hash is a SHA-256 digest.
	Hash [32]byte
	// A PublicKey is an Ed25519 public key.
	PublicKey [32]byte
	// A Signature is an Ed25519 signature of a Hash.
	Signature [64]byte
)

// Version names the protocol on links.
const Version = "relay/5"

// HashDomain begins all that is hashed or signed. It does not follow Version, so IDs and receipts stay good.
const HashDomain = "relay/2"

// Digest is H: it hashes a tag and the canonical encoding of some fields. Each use
// has its own tag, so that nothing hashed or signed for one serves another.
func Digest(tag string, fields ...any) Hash {
	return sum(wire.AppendCanonical(tagged(make([]byte, 0, 640), tag), fields...)) // Nearly all fit on the stack.
}

// LongDigest is Digest for what takes kilobytes, which would outgrow one buffer after another.
func LongDigest(tag string, fields ...any) Hash {
	buf := longTexts.Get().(*[]byte)
	defer longTexts.Put(buf)
	*buf = wire.AppendCanonical(tagged((*buf)[:0], tag), fields...)
	return sum(*buf)
}

var longTexts = sync.Pool{New: func() any { return new([]byte) }}

// Every node takes a few digests for each hop, and those spell their fields out with these, which takes half as long as Digest.

func tagged(buf []byte, tag string) []byte {
	return append(append(append(buf, byte(len(HashDomain)+1+len(tag))), HashDomain+" "...), tag...)
}

func measured[T string | []byte](buf []byte, data T) []byte {
	return append(binary.BigEndian.AppendUint32(buf, uint32(len(data))), data...)
}

func bit(on bool) byte {
	if on {
		return 1
	}
	return 0
}

func sum(buf []byte) Hash {
	if counting.Load() { // Threads that hash side by side would fight over the counter.
		digests.Add(1)
	}
	return sha256.Sum256(buf)
}

var (
	digests  atomic.Uint64
	counting atomic.Bool
)

// DigestsTaken counts the digests that this program has taken since it first asked, those within Merkle trees included.
func DigestsTaken() uint64 {
	counting.Store(true)
	return digests.Load()
}

// A PrivateKey signs for one member. It prints as its public half.
type PrivateKey struct{ key ed25519.PrivateKey }

// KeyFromSeed expands an RFC 8032 seed.
func KeyFromSeed(seed [32]byte) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

func (k PrivateKey) Seed() [32]byte             { return [32]byte(k.key[:32]) }
func (k PrivateKey) Public() PublicKey          { return PublicKey(k.key[32:]) }
func (k PrivateKey) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "private key of %s", k.Public()) }

// Sign signs a digest.
func (k PrivateKey) Sign(h Hash) Signature {
	made.Add(1)
	return Signature(ed25519.Sign(k.key, h[:]))
}

// Secret derives a value that only the key's holder can compute.
func (k PrivateKey) Secret(tag string, fields ...any) Hash {
	seed := Hash(k.Seed())
	return Digest(tag, append(append(make([]any, 0, 8), &seed), fields...)...)
}

// Every node judges signatures by ZIP 215, under which checking one alone and
// checking it in a batch always agree. Looser rules would let an attacker make
// a signature that one ledger takes and the next refuses.
var (
	zip215   = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	verifier = cache.NewVerifier(cache.NewLRUCache(1024))
)

var made, checked atomic.Uint64

// SignaturesMade counts those that this program has made.
func SignaturesMade() uint64 { return made.Load() }

// SignaturesChecked counts the signatures that this program has checked. They are most of a node's work.
func SignaturesChecked() uint64 { return checked.Load() }

// Signed reports whether sig is k's signature of h.
func (k PublicKey) Signed(h Hash, sig Signature) bool {
	checked.Add(1)
	return verifier.VerifyWithOptions(k[:], h[:], sig[:], zip215)
}

// A Check is one signature to verify.
type Check struct {
	Key       PublicKey
	Hash      Hash
	Signature Signature
}

// VerifyEach reports which checks pass, at about half the cost of doing them one by one.
// It spreads many checks over the process's spare threads, which changes no answer.
func VerifyEach(checks []Check) []bool {
	const leastPart = 24 // Smaller batches cost more for each check.
	parts := min(len(checks)/leastPart, runtime.GOMAXPROCS(0)-1)
	if parts < 2 {
		return verifyBatch(checks)
	}
	valid := make([]bool, len(checks))
	var helpers sync.WaitGroup
	for i := range parts {
		from, to := i*len(checks)/parts, (i+1)*len(checks)/parts
		helpers.Go(func() { copy(valid[from:], verifyBatch(checks[from:to])) })
	}
	helpers.Wait()
	return valid
}

// VerifyOnce reports whether every check passes. It is for keys that seldom sign, and keeps no tables for them.
func VerifyOnce(checks []Check) bool {
	checked.Add(uint64(len(checks)))
	for some := range slices.Chunk(checks, 64) { // A batch takes kilobytes for each signature.
		batch := ed25519.NewBatchVerifierWithCapacity(len(some))
		batch.ForceNoPublicKeyExpansion()
		for i := range some {
			batch.AddWithOptions(some[i].Key[:], some[i].Hash[:], some[i].Signature[:], zip215)
		}
		if !batch.VerifyBatchOnly(nil) {
			return false
		}
	}
	return true
}

func verifyBatch(checks []Check) []bool {
	valid := make([]bool, len(checks))
	all := len(checks) > 1 && allSigned(checks)
	for i, c := range checks {
		valid[i] = all || c.Key.Signed(c.Hash, c.Signature)
	}
	return valid
}

// Compare orders keys by their bytes.
func (k PublicKey) Compare(other PublicKey) int { return bytes.Compare(k[:], other[:]) }

// Compare orders hashes by their bytes.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

func (h *Hash) Code(c *wire.Coder)              { c.Array(h[:]) }
func (h Hash) String() string                   { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

func (k *PublicKey) Code(c *wire.Coder)              { c.Ed25519((*[32]byte)(k)) }
func (k PublicKey) String() string                   { return Hash(k).String() }
func (k PublicKey) MarshalText() ([]byte, error)     { return Hash(k).MarshalText() }
func (k *PublicKey) UnmarshalText(text []byte) error { return unhex(k[:], text) }

func (s *Signature) Code(c *wire.Coder)              { c.Sized(s[:]) }
func (s Signature) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hex digits, have %d", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}
