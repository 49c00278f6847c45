// Package oldtrails converts the trails that connectors wrote before they noted their rates. A ledger cannot read
// a trail, so these are converted whenever a connector opens one.
package oldtrails

// Convert returns an opened trail of any age in the present encoding. It may reuse the bytes.
func Convert(plain []byte) []byte {
	if len(plain) > 0 && plain[0] == 1 {
		plain[0] = 2
		return append(plain, 0) // It does not say what was asked.
	}
	return plain
}
