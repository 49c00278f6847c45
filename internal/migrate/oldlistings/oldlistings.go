// Package oldlistings reads the price lists that a wallet of an earlier release saved.
package oldlistings

import "slices"

// Upgrade returns a wallet's saved listings in the present version. Version 2 is version 1, and then a list of limits.
func Upgrade(saved []byte) []byte {
	if len(saved) == 0 || saved[0] != 1 {
		return saved
	}
	return slices.Concat([]byte{2}, saved[1:], []byte{0})
}
