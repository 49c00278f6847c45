package cli

import (
	"slices"
	"testing"

	"example.com/relay/internal/directory"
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

func TestATheftIsDatedByTheEarliestWordOfIt(t *testing.T) {
	const first = protocol.Instant(1000)
	corrected, many := []protocol.Instant{first + 1, first}, append([]protocol.Instant{first}, slices.Repeat([]protocol.Instant{first + 1}, 70)...)
	for _, thefts := range [][]protocol.Instant{corrected, many} { // The entry has no room for the revocations of many.
		var file []protocol.PrivateKey
		next := func() protocol.PrivateKey {
			file = append(file, protocol.KeyFromSeed([32]byte{byte(len(file)), 1}))
			return file[len(file)-1]
		}
		d := directory.Edit(protocol.Entry{Name: "W", Role: protocol.WalletRole}, protocol.KeyFromSeed([32]byte{}))
		d.Add(protocol.Node{Name: "W"}, next())
		for range 20 {
			d.Change("W", next(), 1, 0)
			d.Sign()
		}
		for _, since := range thefts {
			d.RevokeFile(file, since)
			d.Replace("W", next(), since)
			d.Sign()
		}
		for i, key := range file[:21] {
			if got, ok := revocationOf(&d.Entry, key.Public().Key()); !ok || got.Since != first {
				t.Errorf("after %d thefts, key %d counts as stolen since %d: %v", len(thefts), i, got.Since, ok)
			}
		}
	}
}

func TestANotaryThatTwoDirectoriesRevokeCountsOnce(t *testing.T) {
	identity, key := protocol.KeyFromSeed([32]byte{1}).Public(), protocol.KeyFromSeed([32]byte{2}).Public()
	r := &protocol.Receipt{Terms: protocol.Terms{Mode: protocol.Atomic}, Committee: &protocol.Committee{Members: make([]protocol.Member, 4)}}
	r.Committee.Members[0] = protocol.Member{Identity: identity, Key: key}
	r.Certificate = &protocol.Certificate{Seal: protocol.Seal{Votes: []protocol.Vote{{Member: 0}}}}
	var entries []protocol.Entry
	for _, since := range []protocol.Instant{200, 100} {
		entries = append(entries, protocol.Entry{Identity: identity, Revocations: []protocol.Revocation{{Key: key.Key(), Since: since}}})
	}
	if stolen, _ := stolenKeys(r, entries); len(stolen) != 1 || stolen[0].Since != 100 || forgeable(r, stolen) {
		t.Errorf("one stolen notary of four is taken for %+v", stolen)
	}
}
