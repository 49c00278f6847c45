package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// Customers' tokens are derived from the provider's, so there is no table of
// them to lose, and changing the provider's revokes them all.
type tokens struct{ provider []byte }

func (t tokens) of(address string, generation []byte) string {
	mac := hmac.New(sha256.New, t.provider)
	mac.Write([]byte("relay/2 customer token " + address))
	mac.Write(generation)
	return address + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// holder returns the address that a token acts for. The provider's acts for all, which is the empty address.
func (s *server) holder(token string) (customer string, genuine bool, _ error) {
	if hmac.Equal([]byte(token), s.tokens.provider) {
		return "", true, nil
	}
	if customer, _, _ = strings.Cut(token, "."); !strings.Contains(customer, ":") {
		return "", false, nil
	}
	generation, err := s.office.Generation(customer)
	return customer, err == nil && hmac.Equal([]byte(token), []byte(s.tokens.of(customer, generation))), err
}

func (s *server) actFor(token, address string) bool {
	customer, genuine, _ := s.holder(token)
	return genuine && (customer == "" || customer == address)
}
