package auth

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dunglas/httpsfv"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/openpayments/call"
	"example.com/relay/internal/wallet/state"
)

// This file checks HTTP message signatures (RFC 9421), as Open Payments uses them.

const (
	// MaxSignatureAge is how far from our clock a signature's time may be.
	MaxSignatureAge = 5 * time.Minute
	maxSignatures   = 4 // A proxy may add its own to the client's.
)

// A Party is a client application: known by the keys at its wallet address, or by one bare key.
type Party struct {
	WalletAddress string      `json:"walletAddress,omitempty"`
	Key           *client.Key `json:"jwk,omitempty"`
}

// UnmarshalJSON also takes a wallet address alone, which the official client sends.
func (p *Party) UnmarshalJSON(data []byte) error {
	type plain Party
	if json.Unmarshal(data, &p.WalletAddress) == nil {
		return nil
	}
	return json.Unmarshal(data, (*plain)(p))
}

func (p *Party) name() string {
	if p.Key != nil {
		return "key " + p.Key.X
	}
	return p.WalletAddress
}

// A Signature is what a client signed, and when. A replay can change neither.
type Signature struct {
	Base    string
	Created time.Time

	keyID   string
	value   []byte
	key     string // The public key, once it is verified,
	account string // and which of our accounts has published that, if one has.
}

// stands refuses a signature whose key is one of our accounts', and has been withdrawn.
func (s *Signature) stands(v state.View) error {
	if s.account != "" && !hasKey(v, s.account, s.key) {
		return call.BadClient("the client's key has been withdrawn")
	}
	return nil
}

// verify checks that a party signed this very request, and lately.
func (s *Server) verify(r *call.Request, p *Party) (none Signature, _ error) {
	signatures, err := s.signatures(r)
	if err != nil {
		return none, err
	}
	if len(r.Data) > 0 && !digestMatches(r) {
		return none, call.BadClient("Content-Digest must hold the body's sha-512 or sha-256")
	}
	set, account, err := s.keysOf(r, p)
	if err != nil {
		return none, err
	}
	for _, signature := range signatures {
		if i := slices.IndexFunc(set.Keys, func(k client.Key) bool { return k.ID == signature.keyID }); i >= 0 {
			if key, ok := publicKey(&set.Keys[i]); ok && ed25519.Verify(key, []byte(signature.Base), signature.value) {
				signature.key, signature.account = set.Keys[i].X, account
				return signature, nil
			}
		}
	}
	return none, call.BadClient("the signature is not that of the client's Ed25519 key %.200q over a request to %.600s", signatures[0].keyID, s.site.API()+r.RequestURI)
}

// Unverified returns a request's signatures, whoever made them.
func (s *Server) Unverified(r *call.Request) []Signature {
	signatures, _ := s.signatures(r)
	return signatures
}

var errUnsigned = call.BadClient("the request needs well-formed Signature and Signature-Input headers, with at most %d signatures", maxSignatures)

// signatures returns those of a request's that would do if they were genuine. If there are none, it says what is wrong with the first.
func (s *Server) signatures(r *call.Request) (fit []Signature, fault error) {
	inputs, err := httpsfv.UnmarshalDictionary(r.Header.Values("Signature-Input"))
	if err != nil || len(inputs.Names()) > maxSignatures {
		return nil, errUnsigned
	}
	for _, label := range inputs.Names() {
		member, _ := inputs.Get(label)
		if signature, err := s.readSignature(r, member, bytesIn(r, "Signature", label)); err != nil {
			fault = cmp.Or(fault, err)
		} else {
			fit = append(fit, signature)
		}
	}
	if fit == nil {
		return nil, cmp.Or(fault, errUnsigned)
	}
	return fit, nil
}

func (s *Server) readSignature(r *call.Request, member httpsfv.Member, value []byte) (none Signature, _ error) {
	input, ok := member.(httpsfv.InnerList)
	if !ok || value == nil {
		return none, errUnsigned
	}
	base, err := s.signatureBase(r, input)
	id, _ := param[string](input, "keyid")
	created, _ := param[int64](input, "created")
	expires, limited := param[int64](input, "expires")
	algorithm, named := input.Params.Get("alg")
	name, _ := algorithm.(string)
	switch now := s.site.Now(); {
	case err != nil:
		return none, err
	case named && name != "ed25519":
		return none, call.BadClient("the signature's alg must be \"ed25519\", or be left out")
	case now.Sub(time.Unix(created, 0)).Abs() > MaxSignatureAge || limited && expires < now.Unix():
		return none, call.BadClient("the signature has expired, or was not created within %v of our clock", MaxSignatureAge)
	}
	return Signature{Base: base, Created: time.Unix(created, 0), keyID: id, value: value}, nil
}

// bytesIn reads one member of a header that is a dictionary of byte sequences.
func bytesIn(r *call.Request, header, name string) []byte {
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

func digestMatches(r *call.Request) bool {
	long, short := sha512.Sum512(r.Data), sha256.Sum256(r.Data)
	return bytes.Equal(bytesIn(r, "Content-Digest", "sha-512"), long[:]) || bytes.Equal(bytesIn(r, "Content-Digest", "sha-256"), short[:])
}

func (s *Server) signatureBase(r *call.Request, input httpsfv.InnerList) (string, error) {
	required := []string{"@method", "@target-uri"}
	if r.Header.Get("Authorization") != "" {
		required = append(required, "authorization")
	}
	if len(r.Data) > 0 {
		required = append(required, "content-digest")
	}
	var base []byte
	covered := map[string]bool{}
	for _, item := range input.Items {
		name, _ := item.Value.(string)
		value, known := s.component(r, name)
		if !known || covered[name] || name != strings.ToLower(name) || len(item.Params.Names()) > 0 {
			return "", call.BadClient("a signature may cover the request's method, its headers and the parts of its URL, once each; not %.64q", name)
		}
		base, covered[name] = fmt.Appendf(base, "%q: %s\n", name, value), true
	}
	params, err := httpsfv.Marshal(httpsfv.List{input})
	if err != nil || slices.ContainsFunc(required, func(name string) bool { return !covered[name] }) {
		return "", call.BadClient("the signature must cover %s", strings.Join(required, ", "))
	}
	return string(base) + `"@signature-params": ` + params, nil
}

// component takes the target from our own public URL, not from the Host
// header, so that a request signed for another server is no good here.
func (s *Server) component(r *call.Request, name string) (value string, known bool) {
	target := s.site.API() + r.RequestURI
	u, err := url.Parse(target)
	if err != nil {
		return "", false
	}
	switch name {
	case "@method":
		return r.Method, true
	case "@target-uri":
		return target, true
	case "@scheme":
		return u.Scheme, true
	case "@authority", "host":
		return strings.TrimSuffix(strings.ToLower(u.Host), map[string]string{"http": ":80", "https": ":443"}[u.Scheme]), true
	case "@request-target":
		return u.RequestURI(), true
	case "@path":
		return u.EscapedPath(), true
	case "@query":
		return "?" + u.RawQuery, true
	case "content-length": // A proxy may have sent the body in chunks.
		return strconv.Itoa(len(r.Data)), true
	}
	values := r.Header.Values(name)
	return strings.Join(values, ", "), len(values) > 0
}
