// Package firms makes identities for tests that do not care about them. Except in an Entry, a key is its own identity.
package firms

import (
	"slices"

	"example.com/relay/protocol"
)

// Member is a notary's place on a committee.
func Member(key protocol.PublicKey) protocol.Member { return protocol.Member{Identity: key, Key: key} }

// Members are several, in the order given.
func Members(keys ...protocol.PublicKey) (members []protocol.Member) {
	for _, key := range keys {
		members = append(members, Member(key))
	}
	return members
}

// Grants let each key sign for itself, for good.
func Grants(keys ...protocol.PrivateKey) (grants []protocol.Grant) {
	for _, key := range keys {
		grants = append(grants, protocol.Grant{Use: protocol.Signing, Key: key.Public().Key()}.SignedBy(key))
	}
	return grants
}

// Entry is an identity's grant of a key for every use. It is not signed, but its grants are.
func Entry(identity protocol.PrivateKey, key protocol.PublicKey) *protocol.Entry {
	return &protocol.Entry{Identity: identity.Public(), Grants: []protocol.Grant{
		protocol.Grant{Use: protocol.Signing, Key: key.Key()}.SignedBy(identity),
		protocol.Grant{Use: protocol.Letters, Key: key.Key()}.SignedBy(identity),
	}}
}

// Rekeyed returns a copy of an entry that also has unsigned grants of a new key. If stolen, it revokes the one before.
func Rekeyed(e *protocol.Entry, next protocol.PublicKey, stolen bool) *protocol.Entry {
	later := *e
	later.Grants = append(slices.Clone(e.Grants),
		protocol.Grant{Identity: e.Identity, Use: protocol.Signing, Key: next.Key()},
		protocol.Grant{Identity: e.Identity, Use: protocol.Letters, Key: next.Key()})
	if stolen {
		later.Revocations = append(slices.Clone(e.Revocations), protocol.Revocation{Key: e.Grants[len(e.Grants)-1].Key})
	}
	return &later
}
