package notary_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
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
		key := keyOf(fmt.Sprint("next ", i))
		committee := c.grant(key, 0)
		if !answers[*notary.Founding](c, "wallet", &protocol.Found{Committee: committee}) {
			continue
		}
		founded := &notary.Founding{Committee: committee}
		for member, signer := range []protocol.PrivateKey{c.keys["n0"], key, c.keys["n2"], c.keys["n3"]} {
			founded.Founders = append(founded.Founders, protocol.Vote{Member: member, Signature: signer.Sign(committee.ID().Founding())})
		}
		c.Step(c.now, "n1", founded)
	}
	if seats := len(c.Status().Seats); seats != 4 {
		t.Errorf("it has %d seats", seats)
	}
}
