package notary_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
)

// grant has n1 grant a new key, and returns the committee with that in place of its first.
func (c candidate) grant(key protocol.PrivateKey, until protocol.Instant) protocol.Committee {
	firm := c.network.Member("n1").Firm
	firm.Grants = append(firm.Grants, protocol.Grant{Use: protocol.Signing, Key: key.Public().Key(), Until: until}.SignedBy(c.keys["n1"]))
	committee := protocol.Committee{Members: slices.Clone(c.committee.Members)}
	committee.Members[1].Key = key.Public()
	return committee
}

func TestANotaryFoundsOnlyWithKeysThatLast(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 16})
	signs := func(committee protocol.Committee) bool {
		return answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: committee})
	}
	stolen, ungranted := c.grant(keyOf("stolen"), 0), c.grant(keyOf("unused"), 0)
	c.network.Member("n1").Firm.Revocations = []protocol.Revocation{{Key: keyOf("stolen").Public().Key()}}
	ungranted.Members[1].Key = keyOf("thief").Public()
	for name, committee := range map[string]protocol.Committee{"revoked": stolen, "not granted": ungranted, "soon to end": c.grant(keyOf("brief"), 2*c.now)} {
		if signs(committee) {
			t.Errorf("it signed for a key that is %s", name)
		}
	}
	if !signs(c.grant(keyOf("good"), 0)) {
		t.Error("it did not sign for a new key")
	}
}

func TestAMemberCannotUseUpSeatsByChangingItsKey(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 16})
	for i := range 8 {
		c.succeed(i, false, "wallet")
	}
	if seats := len(c.Status().Seats); seats != 4 {
		t.Errorf("it has %d seats", seats)
	}
}

// succeed gives n1 its i-th new key, and has some wallet found the successor if n0 will sign for that.
func (c candidate) succeed(i int, revoke bool, wallets ...string) bool {
	if firm := c.network.Member("n1").Firm; revoke {
		for _, g := range firm.Grants {
			firm.Revocations = append(firm.Revocations, protocol.Revocation{Key: g.Key})
		}
	}
	key := keyOf(fmt.Sprint("next ", i))
	return c.seat(c.grant(key, 0), key, wallets...)
}

// seat founds a committee on which n1 has some key, if n0 will sign for any of the wallets.
func (c candidate) seat(committee protocol.Committee, key protocol.PrivateKey, wallets ...string) bool {
	if !slices.ContainsFunc(wallets, func(w string) bool { return answers[*notary.Founding](c, w, &protocol.Found{Committee: committee}) }) {
		return false
	}
	founded := &notary.Founding{Committee: committee}
	for member, signer := range []protocol.PrivateKey{c.keys["n0"], key, c.keys["n2"], c.keys["n3"]} {
		founded.Founders = append(founded.Founders, protocol.Vote{Member: member, Signature: signer.Sign(committee.ID().Founding())})
	}
	c.Step(c.now, "n1", founded)
	return true
}

func TestRoutineChangesOfKeyLeaveRoomToReplaceALostOne(t *testing.T) {
	for _, seats := range []int{4, 8, 16} {
		c := newCandidate(t, config.NotarySettings{MaxCommittees: seats})
		other := c.addCrook("M")
		for i := range 8 {
			c.succeed(i, false, "wallet")
		}
		if !c.succeed(8, true, "wallet", other) {
			t.Errorf("with %d seats of %d it did not sign for the successor of a revoked key", len(c.Status().Seats), seats)
		}
	}
}

// The member whose key is lost has never changed it, but the successor must name the fifth key of another.
func TestOneMembersChangesOfKeyDoNotKeepAnotherFromReplacingALostOne(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 16})
	for i := range 4 {
		c.succeed(i, false, "wallet")
	}
	committee, key := c.grant(keyOf("fifth"), 0), keyOf("replacement").Public()
	firm := c.network.Member("n2").Firm
	firm.Revocations = []protocol.Revocation{{Key: committee.Members[2].Key.Key()}}
	firm.Grants = append(firm.Grants, protocol.Grant{Use: protocol.Signing, Key: key.Key()}.SignedBy(c.keys["n2"]))
	committee.Members[2].Key = key
	if !answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: committee}) {
		t.Error("it did not sign")
	}
}

func TestAMemberCannotUseUpSeatsByRevokingItsKeysAndTheOperatorIsTold(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 16})
	other := c.addCrook("M")
	for i := range 9 {
		c.succeed(i, true, "wallet", other)
	}
	if status := c.Status(); len(status.Seats) != 8 || status.Willing || !status.Seats[7].LostKey {
		t.Errorf("its status is %+v", status)
	}
}

// Three wallets pay, and eight never found anything. Seven routine changes of key take half of n0's seats, and then n3 leaves.
func TestIdleWalletsDoNotKeepACommitteeFromReplacingAMember(t *testing.T) {
	m := newModel(t, 5)
	var wallets []string
	for i := range 10 {
		wallets = append(wallets, m.addCrook(fmt.Sprint("M", i)))
	}
	paying := []string{"wallet", wallets[0], wallets[1]}
	openLog := func(protocol.Committee, protocol.PrivateKey, uint64) notary.Log { return idleLog{} }
	c := candidate{m, notary.New(m.config("n0"), memstore.New(), openLog, protocol.Hash{1})}

	members, keys := slices.Clone(c.committee.Members), maps.Clone(c.keys)
	for seats := range 8 {
		if place := 1 + seats%3; seats > 0 {
			name, key := c.names[place], keyOf(fmt.Sprint("next ", seats))
			firm := c.network.Member(name).Firm
			firm.Grants = append(firm.Grants, protocol.Grant{Use: protocol.Signing, Key: key.Public().Key()}.SignedBy(c.keys[name]))
			members[place].Key, keys[name] = key.Public(), key
		}
		founded := &notary.Founding{Committee: protocol.Committee{Members: slices.Clone(members[:4])}}
		answers[*notary.Founding](c, paying[seats%3], &protocol.Found{Committee: founded.Committee})
		for place, name := range c.names[:4] {
			founded.Founders = append(founded.Founders, protocol.Vote{Member: place, Signature: keys[name].Sign(founded.Committee.ID().Founding())})
		}
		c.Step(c.now, "n1", founded)
	}
	if seats := len(c.Status().Seats); seats != 8 {
		t.Fatalf("not the case that was meant: n0 has %d seats", seats)
	}

	replacement := protocol.Committee{Members: slices.Delete(members, 3, 4)}
	for _, wallet := range paying {
		if !answers[*notary.Founding](c, wallet, &protocol.Found{Committee: replacement}) {
			t.Errorf("with half of its seats free, n0 does not sign for %q", wallet)
		}
	}
}

// This notary has been replaced, so it has only the latest seat. It signs for routine changes that the others have no more room for.
func TestRoutineFoundingsThatOthersRefuseLeaveRoomToMend(t *testing.T) {
	c := newCandidate(t, config.NotarySettings{MaxCommittees: 16})
	c.succeed(0, false, "wallet")
	signed := 0
	for i := range 20 {
		if answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: c.grant(keyOf(fmt.Sprint("routine ", i)), 0)}) {
			signed++
		}
	}
	if mended := c.succeed(1, true, "wallet"); !mended || signed < 8 {
		t.Errorf("after %d unfinished foundings, it signs for the successor of a revoked key: %v", signed, mended)
	}
}
