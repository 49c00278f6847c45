package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/relay/protocol/wire"
)

// A Mode says what releases a payment's escrows.
type Mode uint8

const (
	Plain     Mode = iota // No condition: a transfer within one ledger.
	Atomic                // The committee's verdict, and nothing else.
	Universal             // The receiver's signature before the expiry.
)

var modeNames = []string{"plain", "atomic", "universal"}

func (m *Mode) Code(c *wire.Coder)              { wire.Enum(c, m, Universal) }
func (m Mode) String() string                   { return modeNames[m] }
func (m Mode) MarshalText() ([]byte, error)     { return []byte(m.String()), nil }
func (m *Mode) UnmarshalText(text []byte) error { return parseName(m, modeNames, text) }

func parseName[T ~uint8](into *T, names []string, text []byte) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("%q is not one of %v", text, names)
	}
	*into = T(i)
	return nil
}

// A PaymentID is the digest of a payment's Terms.
type PaymentID Hash

func (id *PaymentID) Code(c *wire.Coder)              { c.Array(id[:]) }
func (id PaymentID) Compare(other PaymentID) int      { return Hash(id).Compare(Hash(other)) }
func (id PaymentID) String() string                   { return Hash(id).String() }
func (id PaymentID) MarshalText() ([]byte, error)     { return Hash(id).MarshalText() }
func (id *PaymentID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

// Terms are the public part of a payment. Every hop carries the same terms,
// and a notary needs nothing more.
type Terms struct {
	Mode      Mode        `json:"mode"`
	Committee CommitteeID `json:"committee,omitzero"` // Atomic mode only.
	Deadline  Instant     `json:"deadline"`
	Receiver  Key         `json:"receiver"`
	Details   Hash        `json:"details"`           // The digest of the Details.
	Parties   Hash        `json:"parties,omitzero"`  // The digest of the party data, if there is any.
	Consents  Hash        `json:"consents,omitzero"` // The digest of the requirements, if any connector may lock early.
	// Prompt says that no customer can delay the payment: the receiver's wallet accepts it unasked, or declines at once.
	Prompt bool `json:"prompt,omitempty"`
}

func (t *Terms) Code(c *wire.Coder) {
	c.Fields(&t.Mode, &t.Committee, &t.Deadline, &t.Receiver, &t.Details, &t.Parties, &t.Consents, &t.Prompt)
}

// ID names the payment. It is the Digest of the terms, with the tag "terms".
func (t *Terms) ID() PaymentID {
	if t.Receiver.Kind != Ed25519 || t.Receiver.Value == [32]byte{} {
		return PaymentID(Digest("terms", t))
	}
	buf := append(append(tagged(make([]byte, 0, 192), "terms"), byte(t.Mode)), t.Committee[:]...)
	buf = measured(append(binary.BigEndian.AppendUint64(buf, uint64(t.Deadline)), byte(Ed25519)), t.Receiver.Value[:])
	return PaymentID(sum(append(append(append(append(buf, t.Details[:]...), t.Parties[:]...), t.Consents[:]...), bit(t.Prompt))))
}

// Signer is the receiver's key, if the terms are Valid.
func (t *Terms) Signer() PublicKey { return t.Receiver.Value }

// Valid reports whether the terms describe a payment that this release can handle.
func (t *Terms) Valid() bool { return t.Check() == OK }

// Check says why the terms are not Valid.
func (t *Terms) Check() Refusal {
	switch {
	case !t.wellFormed():
		return BadTerms
	case t.Receiver.Kind > Ed25519:
		return Unsupported
	}
	return OK
}

func (t *Terms) wellFormed() bool {
	return t.Mode != Plain && (t.Mode == Atomic) == (t.Committee != CommitteeID{}) &&
		(t.Mode == Atomic || !t.NeedsConsents()) && 0 < t.Deadline && t.Deadline <= maxInstant
}

// MaxMemo bounds a payment's memo, in bytes.
const MaxMemo = 256

// Details are the private part of a payment, known to its two ends.
type Details struct {
	Sender   Address   `json:"sender"`
	Receiver Address   `json:"receiver"`
	Amount   Amount    `json:"amount"`
	Memo     string    `json:"memo,omitempty"`
	Nonce    Hash      `json:"nonce"`            // Keeps the digest from being guessed.
	Returns  PaymentID `json:"returns,omitzero"` // The payment that this one sends back, if any.
}

func (d *Details) Code(c *wire.Coder) {
	c.Fields(&d.Sender, &d.Receiver, &d.Amount, &d.Memo, &d.Nonce, &d.Returns)
}

// Digest is what the Terms hold of the details.
func (d *Details) Digest() Hash { return Digest("details", d) }

// A Receipt proves to anyone that a payment was made.
type Receipt struct {
	Terms      Terms   `json:"terms"`
	Details    Details `json:"details"`
	Acceptance Proof   `json:"acceptance"`
	Grant      Grant   `json:"grant"` // Of the receiver's key.
	// In atomic mode a bare acceptance may have come too late, so the receipt
	// includes the verdict.
	Committee   *Committee   `json:"committee,omitempty"`
	Grants      []Grant      `json:"grants,omitempty"` // Of its members' keys, from its charter.
	Certificate *Certificate `json:"certificate,omitempty"`
	// Parties may be left out, for a reader who does not need them.
	Parties *Parties `json:"parties,omitempty"`
}

// Verify checks the receipt against the verifier's own idea of the receiver's
// identity and of which notaries deserve trust. It needs no directory and no clock.
func (r *Receipt) Verify(receiver PublicKey, trust Trust) Refusal {
	id := r.Terms.ID()
	switch {
	case !r.Terms.Valid():
		return r.Terms.Check()
	case r.Terms.Details != r.Details.Digest(), r.Parties != nil && r.Terms.Parties != r.Parties.Digest():
		return BadTerms
	case !r.Grant.Gives(receiver, r.Terms.Signer(), r.Terms.Deadline) || !receiver.Signed(r.Grant.Statement(), r.Grant.Signature):
		return WrongReceiver
	case !r.Terms.Accepted(&r.Acceptance):
		return BadSignature
	case r.Terms.Mode == Universal:
		return OK
	case r.Committee == nil || r.Certificate == nil || r.Committee.ID() != r.Terms.Committee:
		return BadCertificate
	case !trust.Accepts(r.Committee) || !r.Committee.Granted(r.Grants, r.Terms.Deadline):
		return UntrustedCommittee
	case !r.Certificate.Proves(Verdict{Payment: id, Execute: true}, r.Committee):
		return BadCertificate
	}
	return OK
}
