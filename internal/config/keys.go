package config

import (
	"cmp"

	"example.com/relay/protocol"
)

// Holding returns the private half of one of the node's keys, past or present.
// What names a key is answered with that key, even once it has been revoked.
func (n *Node) Holding(key protocol.PublicKey) (_ protocol.PrivateKey, ok bool) {
	for _, held := range n.Keys {
		if held.Public() == key {
			return held, true
		}
	}
	return n.Key, n.Key.Public() == key
}

// Signer returns the key with which to sign something new. If the node holds
// none that is current, it is the link key, whose signatures nobody will take.
func (n *Node) Signer(now protocol.Instant) protocol.PrivateKey {
	key, _ := n.Holding(n.Self().SigningGrant(now).Key.Value)
	return key
}

// SigningGrant is that of the key that the member should sign with, for something that ends at some time.
// If it has none, it is the zero Grant, whose key is nobody's.
func (m *Member) SigningGrant(at protocol.Instant) protocol.Grant {
	return *cmp.Or(m.Firm.Grant(protocol.Signing, at), new(protocol.Grant))
}

// Seat is a notary as a member of a committee that is founded now.
func (m *Member) Seat(now protocol.Instant) protocol.Member {
	return protocol.Member{Identity: m.Identity(), Key: m.SigningGrant(now).Key.Value}
}

// SetKey makes the member a firm whose one key is also its identity.
func (m *Member) SetKey(key protocol.PrivateKey) {
	m.Key = key.Public()
	m.Firm = &protocol.Entry{Identity: m.Key, Grants: []protocol.Grant{
		protocol.Grant{Use: protocol.Signing, Key: m.Key.Key()}.SignedBy(key),
		protocol.Grant{Use: protocol.Letters, Key: m.Key.ForLetters()}.SignedBy(key),
	}}
}
