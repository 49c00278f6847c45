package openpayments

// Tokens are the wallet's own, by which it knows account holders.
type Tokens struct {
	// ActFor reports whether a token can consent for an address.
	ActFor func(token, address string) bool
	// Secret is known only to the wallet, outlives its disk, and changes when its customers' tokens do.
	Secret []byte
}

// adopt forgets all that was done on the word of tokens that have since been changed: that is the remedy for
// a leak, and we cannot tell the thief's consents and keys from the holders'. An old disk has the old
// fingerprint, so it brings none of them back. An earlier release's has no fingerprint, so we cannot
// tell that its tokens were these.
func (s *store) adopt(secret []byte) error {
	fingerprint := digest("fingerprint " + string(secret))
	return s.do(func(t *tx) error {
		if was := ""; !t.get("tokens", &was) || was != fingerprint {
			for key := range t.scan("keys/", "", false) {
				t.delete(key)
			}
			for key := range t.scan(grants.key(""), "", false) {
				if g := new(grant); t.get(key, g) && g.account() != "" {
					t.remove(key)
					if g.State != asked && g.State != rejected {
						t.set(endedPrefix+g.ID, nil)
					}
				}
			}
		}
		t.set("tokens", fingerprint)
		return nil
	})
}
