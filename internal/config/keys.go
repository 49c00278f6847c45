package config

import (
	"cmp"
	"slices"

	"example.com/relay/protocol"
)

// Held returns all the node's keys, past and present, the oldest first.
func (n *Node) Held() []protocol.PrivateKey {
	if n.Keys == nil {
		return []protocol.PrivateKey{n.Key}
	}
	return n.Keys
}

// Holding returns the private half of one of them. What names a key is answered with that key, even once it has
// been revoked. In place of one that the node lacks it returns the link key, whose signatures nobody will take.
func (n *Node) Holding(key protocol.PublicKey) (_ protocol.PrivateKey, ok bool) {
	for _, held := range n.Held() {
		if held.Public() == key {
			return held, true
		}
	}
	return n.Key, false
}

// Signer returns the key with which to sign something new.
func (n *Node) Signer(now protocol.Instant) protocol.PrivateKey {
	key, _ := n.Holding(keyOf(n.Self().Firm.Newest(protocol.Signing, now)))
	return key
}

// Writer returns the key with which to seal letters.
func (n *Node) Writer(now protocol.Instant) protocol.PrivateKey {
	key, _ := n.Holding(n.Self().Reader(now))
	return key
}

// Secret derives a value that stays the same when the node changes its key, such as a customer's pseudonym.
func (n *Node) Secret(tag string, fields ...any) protocol.Hash {
	return n.Held()[0].Secret(tag, fields...)
}

// keyOf returns zeros, which are nobody's key, if there is no grant.
func keyOf(g *protocol.Grant) protocol.PublicKey {
	if g == nil {
		return protocol.PublicKey{}
	}
	return g.Key.Value
}

// Reader is the key to which the member's letters are sealed.
func (m *Member) Reader(now protocol.Instant) protocol.PublicKey {
	return keyOf(m.Firm.Grant(protocol.Letters, now))
}

// SigningGrant is that of the key that the member should sign with, for something that ends at some time.
// If it has none, it is the zero Grant.
func (m *Member) SigningGrant(at protocol.Instant) protocol.Grant {
	return *cmp.Or(m.Firm.Grant(protocol.Signing, at), new(protocol.Grant))
}

// Seat is a notary as a member of a committee that is founded now.
func (m *Member) Seat(now protocol.Instant) protocol.Member {
	return protocol.Member{Identity: m.Identity(), Key: keyOf(m.Firm.Newest(protocol.Signing, now))}
}

// Compromised reports whether more than f of a committee's keys are revoked. The charter may be nil. Fewer
// are faults like any other: if one were enough, a faulty notary could end a committee that has no successor.
func (d *Directory) Compromised(c *protocol.Charter) bool {
	if c == nil || !d.revocations {
		return false
	}
	keys := 0
	for _, m := range c.Committee.Members {
		if notary := d.Identified(m.Identity); notary != nil && notary.Firm.Revoked(m.Key.Key()) {
			keys++
		}
	}
	return keys > c.Committee.F()
}

// Revoked reports whether a payment to some ledger names a stolen key as its receiver's, or a committee that is compromised.
func (d *Directory) Revoked(terms *protocol.Terms, destination string, c *protocol.Charter) bool {
	if !d.revocations {
		return false
	}
	var wallet *Member
	if l := d.Ledger(destination); l != nil {
		wallet = d.Member(l.Wallet)
	}
	return wallet != nil && wallet.Firm.Revoked(terms.Receiver) || d.Compromised(c)
}

// RowKeys are the secrets that open a wallet's rows: one for each key that it holds, the newest first, and then any that it has inherited.
func (n *Node) RowKeys() (keys []protocol.Hash) {
	for _, held := range slices.Backward(n.Held()) {
		keys = append(keys, RowKey(held, n.Self().Identity()))
	}
	return append(keys, n.Inherited...)
}

// RowKey is agreed between a node's key and its firm's identity. Given either's private half and
// the other's public half it is the same, so the identity can give it to a node that replaces a lost one.
func RowKey(own protocol.PrivateKey, other protocol.PublicKey) protocol.Hash {
	secret := own.Agree(other)
	return protocol.Digest("row key", &secret)
}

// HasNewKey reports whether the node's key file is seen to end with another key than when it was loaded.
func (n *Node) HasNewKey() bool {
	keys, _, err := readKeys(n.Resolve(n.KeyFile))
	return err == nil && keys[len(keys)-1].Public() != n.Keys[len(n.Keys)-1].Public()
}
