package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"example.com/relay/internal/wallet/openpayments"
)

// Customers' tokens are derived from the provider's, so there is no table of
// them to lose, and changing the provider's revokes them all.
type tokens struct{ provider []byte }

func (t tokens) of(address string) string {
	mac := hmac.New(sha256.New, t.provider)
	mac.Write([]byte("relay/2 customer token " + address))
	return address + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// holder returns the address that a token acts for. The provider's acts for all, which is the empty address.
func (t tokens) holder(token string) (customer string, genuine bool) {
	if hmac.Equal([]byte(token), t.provider) {
		return "", true
	}
	customer, _, _ = strings.Cut(token, ".")
	return customer, customer != "" && hmac.Equal([]byte(token), []byte(t.of(customer)))
}

func (t tokens) actFor(token, address string) bool {
	customer, genuine := t.holder(token)
	return genuine && (customer == "" || customer == address)
}

func (t tokens) forOpenPayments() openpayments.Tokens {
	return openpayments.NewTokens(t.provider, t.actFor)
}
