package customer

import "strings"

// BillPrefix starts the memo of a payment to a bill. Open Payments answers those offers.
const BillPrefix = "open-payments/"

// The key of a bill's payment with no quote ends in a stem, which comes from the very bytes that were signed, and a likeness,
// which comes from what they ask for. With the longest account, they fill it.
const StemSize, LikenessSize = 24, 10

// LikenessIn returns a key's likeness, if it has one.
func LikenessIn(key string) string {
	_, dated, _ := strings.Cut(key, ".")
	if _, secret, _ := strings.Cut(dated, "-"); strings.HasPrefix(key, BillPrefix) && len(secret) == StemSize+LikenessSize {
		return secret[StemSize:]
	}
	return ""
}
