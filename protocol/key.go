package protocol

import (
	"encoding/hex"
	"fmt"
	"strings"

	"example.com/relay/protocol/wire"
)

// A KeyKind is the scheme that a Key belongs to.
type KeyKind uint8

const (
	NoKey KeyKind = iota
	Ed25519
	Secp256k1 // Its value is an Ethereum address.
)

var (
	kindNames = []string{"none", "ed25519", "secp256k1"}
	kindSizes = [...]int{Ed25519: 32, Secp256k1: 20}
)

func (k *KeyKind) Code(c *wire.Coder)              { wire.Enum(c, k, Secp256k1) }
func (k KeyKind) MarshalText() ([]byte, error)     { return []byte(kindNames[k]), nil }
func (k *KeyKind) UnmarshalText(text []byte) error { return parseName(k, kindNames, text) }

// A Key is a public key of any kind. A field that can only be Ed25519 is a PublicKey.
type Key struct {
	Kind  KeyKind
	Value [32]byte // A shorter value is followed by zeros.
}

func (k *Key) Code(c *wire.Coder) { wire.Kinded(c, &k.Kind, k.Value[:], kindSizes[:]) }

// Key gives an Ed25519 key its kind.
func (k PublicKey) Key() Key { return Key{Ed25519, k} }

// String is hex, after the kind and a colon unless that is Ed25519.
func (k Key) String() string {
	value := hex.EncodeToString(k.Value[:kindSizes[k.Kind]])
	if k.Kind == Ed25519 {
		return value
	}
	return kindNames[k.Kind] + ":" + value
}

func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *Key) UnmarshalText(text []byte) error {
	*k = Key{Kind: Ed25519}
	kind, value, named := strings.Cut(string(text), ":")
	if !named {
		value = kind
	} else if err := k.Kind.UnmarshalText([]byte(kind)); err != nil {
		return fmt.Errorf("the kind of key: %w", err)
	}
	return unhex(k.Value[:kindSizes[k.Kind]], []byte(value))
}
