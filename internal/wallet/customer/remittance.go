package customer

import (
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/relay/client"
	"example.com/relay/protocol"
)

// Why an order with options is refused.
const (
	TooLittle    protocol.Refusal = "too_little"
	PriceMoved   protocol.Refusal = "price_moved"
	QuoteExpired protocol.Refusal = "quote_expired"
	BadQuote     protocol.Refusal = "bad_quote"
	NotFirm      protocol.Refusal = "not_firm"
	NoOriginal   protocol.Refusal = "no_original"
	// HolderInDoubt is why a return fails if the wallet cannot tell which holder of an account made or received its original.
	HolderInDoubt protocol.Refusal = "holder_in_doubt"
)

// Why a payment's party data cannot be read.
var (
	NoParties   = Refuse(protocol.NotFound, "the payment has no party data")
	PartiesLost = Refuse(protocol.NotFound, "any party data of this payment was lost with the wallet's keys or in a restore: ask the other provider for it")
)

// BadName refuses a field that should be a person's or a firm's name.
func BadName(field string) *client.Error {
	return Refuse(protocol.Malformed, "%s must have some letters, and at most %d bytes", field, protocol.MaxPayeeName)
}

// TidyParties gives party data one spelling, whatever its spaces, its escapes and the order of its fields. So a repeat may differ in those.
func TidyParties(text string) (string, *client.Error) {
	if text == "" {
		return "", nil
	}
	const roomForSpaces = 32
	if len(text) > roomForSpaces*protocol.MaxParties {
		return "", Refuse(protocol.Malformed, "parties has %d bytes, and may have at most %d without its spaces", len(text), protocol.MaxParties)
	}
	value := jsontext.Value(text)
	if len(value) > protocol.MaxParties { // Sorting costs the depth times the size.
		if err := value.Format(); err == nil && len(value) > protocol.MaxParties && fitToStore(string(value)) {
			return "", Refuse(protocol.Malformed, "parties has %d bytes without its spaces, and may have at most %d", len(value), protocol.MaxParties)
		}
	}
	if len(value) > protocol.MaxParties || value.Format(jsontext.ReorderRawObjects(true)) != nil {
		return "", badParties()
	}
	if text = string(value); !fitToStore(text) {
		return "", badParties()
	}
	return text, nil
}

// ValidParties reports whether another wallet's party data, if any, is what TidyParties would take.
func ValidParties(text string) bool {
	return text == "" || len(text) <= protocol.MaxParties && jsontext.Value(text).IsValid() && fitToStore(text)
}

func badParties() *client.Error {
	return Refuse(protocol.Malformed, "parties must be a JSON object, with no field twice and no U+0000")
}

// fitToStore reports whether valid JSON is an object, and lacks the character that most databases refuse.
func fitToStore(text string) bool {
	const null = `\u0000`
	return strings.HasPrefix(strings.TrimLeft(text, " \t\r\n"), "{") && !(strings.Contains(text, null) && strings.Contains(strings.ReplaceAll(text, `\\`, ""), null))
}

// IDText is empty for the ID of no payment.
func IDText(id protocol.PaymentID) string {
	if id == (protocol.PaymentID{}) {
		return ""
	}
	return id.String()
}

// Received is a payment that has been made to one of our customers.
type Received struct {
	Payment    client.Payment
	Escrow     protocol.EscrowID
	HadParties bool
	Inherited  bool // It was made to an earlier holder of the account,
	PutBack    bool // unless a restore had lost it, when it may have been either's.
	// These are nil if its letter went with our key.
	Original *protocol.Original
	Parties  *protocol.Parties
	Ledgers  []string       // Of its route.
	Sent     *protocol.Sent // Nil too if it had no party data.
}

// Unreturnable says why the account's present holder cannot return it, or is OK.
func (r *Received) Unreturnable() protocol.Refusal {
	switch {
	case !r.Inherited:
		return protocol.OK
	case r.PutBack:
		return HolderInDoubt
	}
	return NoOriginal
}
