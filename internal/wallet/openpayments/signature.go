package openpayments

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dunglas/httpsfv"

	"example.com/relay/client"
)

// This file checks HTTP message signatures (RFC 9421), as Open Payments uses them.

const maxSignatureAge = 5 * time.Minute

// A party is a client application: known by the keys at its wallet address, or by one bare key.
type party struct {
	WalletAddress string      `json:"walletAddress,omitempty"`
	Key           *client.Key `json:"jwk,omitempty"`
}

// UnmarshalJSON also takes a wallet address alone, which the official client sends.
func (p *party) UnmarshalJSON(data []byte) error {
	type plain party
	if json.Unmarshal(data, &p.WalletAddress) == nil {
		return nil
	}
	return json.Unmarshal(data, (*plain)(p))
}

func (p *party) name() string {
	if p.Key != nil {
		return "key " + p.Key.X
	}
	return p.WalletAddress
}

func publicKey(k *client.Key) (ed25519.PublicKey, bool) {
	key, err := base64.RawURLEncoding.Strict().DecodeString(k.X)
	return key, err == nil && len(key) == ed25519.PublicKeySize && k.Type == "OKP" && k.Curve == "Ed25519"
}

// verify checks that a party signed this very request, and lately.
func (s *Server) verify(r *request, p *party) error {
	input, signature, ok := firstSignature(r)
	if !ok {
		return badClient("the request needs well-formed Signature and Signature-Input headers")
	}
	base, err := s.signatureBase(r, input)
	if err != nil {
		return err
	}
	created, _ := param[int64](input, "created")
	expires, limited := param[int64](input, "expires")
	if now := s.now(); now.Sub(time.Unix(created, 0)).Abs() > maxSignatureAge || limited && expires < now.Unix() {
		return badClient("the signature has expired, or was not created within %v of our clock", maxSignatureAge)
	}
	if len(r.body) > 0 && !digestMatches(r) {
		return badClient("Content-Digest must hold the body's sha-512 or sha-256")
	}
	var set keySet
	if p.Key != nil {
		set.Keys = []client.Key{*p.Key}
	} else if set, err = s.keysOf(r.ctx, p.WalletAddress); err != nil {
		return err
	}
	id, _ := param[string](input, "keyid")
	if i := slices.IndexFunc(set.Keys, func(k client.Key) bool { return k.ID == id }); i >= 0 {
		if key, ok := publicKey(&set.Keys[i]); ok && ed25519.Verify(key, base, signature) {
			r.signed, r.signedAt, r.signer = string(base), time.Unix(created, 0), set.Keys[i].X
			return nil
		}
	}
	return badClient("the signature is not that of the client's key %q over a request to %s", id, s.api()+r.RequestURI)
}

func firstSignature(r *request) (input httpsfv.InnerList, signature []byte, ok bool) {
	inputs, err := httpsfv.UnmarshalDictionary(r.Header.Values("Signature-Input"))
	if err != nil || len(inputs.Names()) == 0 {
		return input, nil, false
	}
	label := inputs.Names()[0]
	member, _ := inputs.Get(label)
	input, ok = member.(httpsfv.InnerList)
	signature = bytesIn(r, "Signature", label)
	return input, signature, ok && signature != nil
}

// bytesIn reads one member of a header that is a dictionary of byte sequences.
func bytesIn(r *request, header, name string) []byte {
	dictionary, err := httpsfv.UnmarshalDictionary(r.Header.Values(header))
	if err != nil {
		return nil
	}
	member, _ := dictionary.Get(name)
	item, _ := member.(httpsfv.Item)
	value, _ := item.Value.([]byte)
	return value
}

func param[T any](input httpsfv.InnerList, name string) (T, bool) {
	value, _ := input.Params.Get(name)
	typed, ok := value.(T)
	return typed, ok
}

func digestMatches(r *request) bool {
	long, short := sha512.Sum512(r.body), sha256.Sum256(r.body)
	return bytes.Equal(bytesIn(r, "Content-Digest", "sha-512"), long[:]) || bytes.Equal(bytesIn(r, "Content-Digest", "sha-256"), short[:])
}

// signatureBase takes the target from our own public URL, not from the Host
// header, so that a request signed for another server is no good here.
func (s *Server) signatureBase(r *request, input httpsfv.InnerList) ([]byte, error) {
	required := []string{"@method", "@target-uri"}
	if r.Header.Get("Authorization") != "" {
		required = append(required, "authorization")
	}
	if len(r.body) > 0 {
		required = append(required, "content-digest")
	}
	var base []byte
	covered := map[string]bool{}
	for _, item := range input.Items {
		name, _ := item.Value.(string)
		values := r.Header.Values(name)
		switch name {
		case "@method":
			values = []string{r.Method}
		case "@target-uri":
			values = []string{s.api() + r.RequestURI}
		}
		if len(values) == 0 || covered[name] || name != strings.ToLower(name) || len(item.Params.Names()) > 0 {
			return nil, badClient("a signature may cover @method, @target-uri and the request's headers, once each; not %q", name)
		}
		base, covered[name] = fmt.Appendf(base, "%q: %s\n", name, strings.Join(values, ", ")), true
	}
	params, err := httpsfv.Marshal(httpsfv.List{input})
	if err != nil || slices.ContainsFunc(required, func(name string) bool { return !covered[name] }) {
		return nil, badClient("the signature must cover %s", strings.Join(required, ", "))
	}
	return append(base, `"@signature-params": `+params...), nil
}
