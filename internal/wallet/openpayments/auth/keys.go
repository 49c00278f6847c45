package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// This file is the keys at wallet addresses: ours, and those that we fetch.

const (
	maxKeys    = 16
	keysPrefix = "op/keys/"
)

// A Key is one that an account's holder has published.
type Key struct {
	client.Key
	Suspended bool `json:",omitempty"`
}

type keySet struct {
	Keys []client.Key `json:"keys"`
}

func loadKeys(v state.View, account string) (keys []Key) {
	row, _ := records.GetStated(v, keysPrefix+account+".", &keys)
	for i := range keys {
		keys[i].Suspended = keys[i].Suspended || row.Withheld
	}
	return keys
}

// SaveKeys writes all of an account's keys.
func SaveKeys(t *state.Tx, account string, keys []Key) {
	if name := keysPrefix + account + "."; len(keys) == 0 {
		t.Delete(name)
	} else {
		t.Set(state.Row{Key: name, Value: call.Encode(keys)})
	}
}

func standingKeys(v state.View, account string) keySet {
	set := keySet{[]client.Key{}}
	for _, k := range loadKeys(v, account) {
		if !k.Suspended {
			set.Keys = append(set.Keys, k.Key)
		}
	}
	return set
}

func hasKey(v state.View, account, x string) bool {
	return slices.ContainsFunc(standingKeys(v, account).Keys, func(k client.Key) bool { return k.X == x })
}

// Unpadded drops the line breaks from a key's x. Base64 skips them even when it is strict, so they could give a key any length.
var Unpadded = strings.NewReplacer("\r", "", "\n", "").Replace

func publicKey(k *client.Key) (ed25519.PublicKey, bool) {
	key, err := base64.RawURLEncoding.Strict().DecodeString(k.X)
	fit := (k.Algorithm == "" || k.Algorithm == "EdDSA" || k.Algorithm == "Ed25519") && (k.Use == "" || k.Use == "sig")
	return key, err == nil && len(key) == ed25519.PublicKeySize && k.Type == "OKP" && k.Curve == "Ed25519" && fit
}

// SetKey publishes a key at an account's wallet address, or withdraws it if key is nil.
func (s *Server) SetKey(ctx context.Context, account, id string, key *client.Key) error {
	if key != nil {
		if _, ok := publicKey(key); !ok {
			return customer.Refuse(protocol.Malformed, "a key must be an Ed25519 public key as a JWK, and any alg must be EdDSA")
		} else if len(id) > maxURL || !utf8.ValidString(id) {
			return customer.Refuse(protocol.Malformed, "a key's ID must be at most %d bytes of UTF-8", maxURL)
		}
	}
	return s.rows.Do(ctx, func(t *state.Tx) error {
		keys := slices.DeleteFunc(loadKeys(t.View, account), func(k Key) bool { return k.ID == id })
		switch {
		case key == nil:
			t.Vital()
		case len(keys) >= maxKeys:
			return customer.Refuse(protocol.Malformed, "an account has up to %d keys, with those that are suspended", maxKeys)
		default:
			keys = append(keys, Key{Key: client.Key{Type: key.Type, Curve: key.Curve, X: Unpadded(key.X), ID: id, Algorithm: "EdDSA", Use: "sig"}})
		}
		SaveKeys(t, account, keys)
		return nil
	})
}

func suspendedKeys(v state.View, rest string) (doubts []records.Doubt) {
	for _, k := range loadKeys(v, records.AccountIn(rest)) {
		if k.Suspended {
			doubts = append(doubts, records.Doubt{ID: rest + k.ID, Words: fmt.Sprintf("The key %s acts as this account's application.", k.X)})
		}
	}
	return doubts
}

func confirmKey(t *state.Tx, id string) bool {
	account, id, _ := strings.Cut(id, ".")
	keys := loadKeys(t.View, account)
	i := slices.IndexFunc(keys, func(k Key) bool { return k.ID == id })
	if i >= 0 {
		keys[i].Suspended = false
		SaveKeys(t, account, keys)
	}
	return i >= 0
}

func (s *Server) publishKeys(r *call.Request) (any, error) {
	account := r.PathValue("account")
	if err := s.site.Exists(r.Context(), account); err != nil {
		return nil, err
	}
	set := new(keySet)
	return set, s.rows.Read(r.Context(), func(v state.View) error {
		*set = standingKeys(v, account)
		return nil
	})
}

var errNoKeys = call.BadClient("the client's wallet address must exist, at a wallet of this network or on a public https host")

// keysOf asks afresh each time, so that a withdrawn key stops working at once. It also returns the party's account, if that is ours.
func (s *Server) keysOf(r *call.Request, p *Party) (set keySet, account string, err error) {
	if p.Key != nil {
		return keySet{[]client.Key{*p.Key}}, "", nil
	}
	if account, err := s.site.AccountAt(p.WalletAddress); err == nil {
		return standingKeys(s.rows.Peek(), account), account, nil
	}
	listed := s.site.IsListedAccount(p.WalletAddress)
	if !listed && !site.PlainURL(p.WalletAddress, "https") {
		return set, "", errNoKeys
	}
	// The answer must not tell a stranger which of our private names exist.
	err = s.site.Fetch(r.Context(), r.Source, p.WalletAddress+"/jwks.json", listed, &set)
	name, ok := errors.AsType[*net.DNSError](err)
	if ok && name.IsNotFound || errors.Is(err, site.ErrPrivate) || call.Refused(err, protocol.NotFound) {
		return set, "", errNoKeys
	} else if err != nil {
		// Not a refusal: a client that is repeating a payment would take that for its outcome.
		return set, "", customer.Refuse(protocol.Unavailable, "the client's keys cannot be fetched just now")
	}
	return set, "", nil
}
