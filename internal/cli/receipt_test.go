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

func TestOnlyAnHonestNotaryDatesAReceiptBeforeATheft(t *testing.T) {
	before, after, notary := stolenKey{Revocation: protocol.Revocation{Since: 100}}, stolenKey{Revocation: protocol.Revocation{Since: 101}}, stolenKey{notary: true}
	for _, c := range []struct {
		mode   protocol.Mode
		stolen []stolenKey
		want   bool
	}{
		{protocol.Universal, nil, false}, {protocol.Universal, []stolenKey{after}, true},
		{protocol.Atomic, []stolenKey{before}, true}, {protocol.Atomic, []stolenKey{after, notary}, false}, {protocol.Atomic, []stolenKey{notary, notary}, true},
	} {
		r := &protocol.Receipt{Terms: protocol.Terms{Mode: c.mode, Deadline: 100}, Committee: &protocol.Committee{Members: make([]protocol.Member, 4)}}
		if forgeable(r, c.stolen) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
