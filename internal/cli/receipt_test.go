package cli

import (
	"slices"
	"testing"

	"example.com/relay/protocol"
)

// The firm has had a theft, and has changed its key again since the directory's file was written.
func TestAKeyNewerThanTheDirectoryIsNotCalledRevoked(t *testing.T) {
	key := func(seed byte) protocol.Key { return protocol.KeyFromSeed([32]byte{seed}).Public().Key() }
	stolen, present, newer := key(1), key(2), key(3)
	e := &protocol.Entry{Grants: []protocol.Grant{{Key: stolen}, {Key: present}}, Revocations: []protocol.Revocation{{Key: stolen}}}
	if got, ok := revocationOf(e, stolen); !ok || got.Unlisted {
		t.Errorf("the stolen key: %+v, %v", got, ok)
	}
	if _, ok := revocationOf(e, newer); ok {
		t.Error("an honest key is called revoked")
	}
	e.Grants = slices.Repeat(e.Grants, 16)
	if got, ok := revocationOf(e, newer); !ok || !got.Unlisted {
		t.Errorf("a full entry cannot tell a new key from an old one, and must say so: %+v, %v", got, ok)
	}
}
