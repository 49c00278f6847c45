package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func key(name string) protocol.PrivateKey { return protocol.KeyFromSeed(protocol.KeyOf(name)) }

var keeper = key("keeper")

func ledger(identity protocol.PrivateKey) *Draft {
	d := Edit(protocol.Entry{Name: "A", Role: protocol.LedgerRole, Abilities: NewAbilities("USD", 2, protocol.Bounds{Commit: time.Second})}, identity)
	d.Add(protocol.Node{Name: "A/0"}, key("A/0"))
	return d
}

func connector(name string) *Draft {
	d := Edit(protocol.Entry{Name: name, Role: protocol.ConnectorRole}, key("identity of "+name))
	d.Add(protocol.Node{Name: name}, key(name))
	return d
}

func entries(all ...protocol.Entry) *protocol.Directory { return &protocol.Directory{Entries: all} }

// admitted is what the keeper publishes for some firms.
func admitted(r *Register, firms ...*Draft) *protocol.Directory {
	d := new(protocol.Directory)
	for _, f := range firms {
		d.Admissions, d.Entries = append(d.Admissions, r.Admission(keeper, f.Name, f.Identity, true)), append(d.Entries, f.Sign())
	}
	return d
}

func register(t *testing.T, firms ...*Draft) *Register {
	r := New(keeper.Public(), nil)
	r, err := r.With(admitted(r, firms...), Operator)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheKeeperCannotSpeakForAFirm(t *testing.T) {
	a := ledger(key("identity of A"))
	first := a.Sign()
	r := register(t, a)
	own := ledger(keeper)
	own.Serial = 9
	hasty := *r.Firm("A").Entry
	hasty.Serial, hasty.Abilities = 9, NewAbilities("USD", 2, protocol.Bounds{})
	signed := hasty
	signed.Signature = keeper.Sign(signed.Statement())
	unadmitted := admitted(r, connector("C"))
	unadmitted.Admissions[0].Signature = key("identity of C").Sign(unadmitted.Admissions[0].Statement())

	for name, attack := range map[string]struct {
		news *protocol.Directory
		want error
	}{
		"its own identity under the ledger's name": {admitted(r, own), protocol.NameTaken},
		"its own entry, with no admission":         {entries(own.Sign()), protocol.NotAuthorized},
		"false bounds":                             {entries(hasty), protocol.BadSignature},
		"false bounds, under its own signature":    {entries(signed), protocol.BadSignature},
		"an earlier entry":                         {entries(first), nil},
		"a firm that admits itself":                {unadmitted, protocol.BadSignature},
	} {
		for _, from := range []Source{Peer, Operator} {
			if next, err := r.With(attack.news, from); next != r || !errors.Is(err, attack.want) {
				t.Errorf("%s: changed: %v; got %v, want %v", name, next != r, err, attack.want)
			}
		}
	}
	pinned := New(keeper.Public(), map[string]protocol.PublicKey{"A": a.Identity})
	if next, err := pinned.With(admitted(pinned, own), Operator); next != pinned || !errors.Is(err, protocol.NameTaken) {
		t.Errorf("a node that has pinned the ledger was deceived at its first start: %v", err)
	}
}

func TestOnlyTheOperatorTakesAnExpulsion(t *testing.T) {
	c := connector("C")
	r := register(t, c)
	expulsion := &protocol.Directory{Admissions: []protocol.Admission{r.Admission(keeper, "C", c.Identity, false)}}
	if next, _ := r.With(expulsion, Peer); !next.Firm("C").Admission.Admitted {
		t.Error("the keeper can cut a connector off from its ledgers, at a moment of its choosing")
	}
	next, _ := r.With(expulsion, Operator)
	if next, _ = next.With(r.All(), Operator); next.Firm("C").Admission.Admitted {
		t.Error("it is not expelled, or an old file let it back in")
	}
}

func TestOneForgeryDoesNotSpoilItsBatch(t *testing.T) {
	r := New(keeper.Public(), nil)
	news := admitted(r, connector("C"), connector("D"), connector("E"))
	news.Entries[1].Serial++
	if r, _ = r.With(news, Peer); !slices.Equal(r.Names(), []string{"C", "E"}) {
		t.Errorf("it took %v", r.Names())
	}
}

func TestEntriesThatNoNodeTakes(t *testing.T) {
	partner := key("identity of A/wallet").Public()
	for _, test := range []struct {
		firm, complaint string
		doctor          func(*Draft)
	}{
		{"A", "the scale", func(d *Draft) { d.Abilities.Scale = -2 }},
		{"A", "negative", func(d *Draft) { d.Abilities.Commit = -1 }},
		{"A", "longer than a day", func(d *Draft) { d.Abilities.Commit = 1 << 62 }}, // A connector's gap would wrap round.
		{"A", "another asset", func(d *Draft) { d.Abilities.Asset = "KES" }},
		{"A", "abilities", func(d *Draft) { d.Abilities = nil }},
		{"A", "a replica that votes", func(d *Draft) { d.SetDuty("A/0", Follower) }},
		{"A", "a node named", func(d *Draft) { d.Nodes[0].Name = "B/0" }},
		{"A", "a node named", func(d *Draft) { d.Nodes[0].Name = "A/wallet" }},
		{"A", "partners for good", func(d *Draft) { d.Partner = nil }},
		{"C", "a node named", func(d *Draft) { d.Nodes[0].Name = "A/0" }},
		{"C", "another role", func(d *Draft) { d.Role = protocol.NotaryRole }},
		{"C", "with no end", func(d *Draft) { d.Grants[0].Until = 5 }}, // Terms would name the key of zeros.
		{"C", "not revoked", func(d *Draft) { d.Revocations = []protocol.Revocation{{Key: d.Nodes[0].Key.Key()}} }},
		{"C", "too much", func(d *Draft) { d.Features = make([]string, 1000) }},
	} {
		firms := map[string]*Draft{"A": ledger(key("identity of A")), "C": connector("C")}
		firms["A"].Partner = &partner
		r, d := register(t, firms["A"], firms["C"]), firms[test.firm]
		if d.Abilities != nil {
			d.Abilities = new(*d.Abilities)
		}
		test.doctor(d)
		if next, err := r.With(entries(d.Sign()), Peer); next != r || !strings.Contains(fmt.Sprint(err), test.complaint) {
			t.Errorf("got %v, want %q", err, test.complaint)
		}
	}

	// Its receipts would not verify.
	c := connector("C")
	r, e := register(t, c), c.Sign()
	e.Grants[0].Signature = protocol.Signature{}
	e.Signature = c.identity.Sign(e.Statement())
	if _, err := r.With(entries(e), Peer); !errors.Is(err, protocol.BadSignature) {
		t.Errorf("a grant that is not signed: %v", err)
	}

	// The keeper could pass for a replica.
	replica := Edit(protocol.Entry{Name: "A/0", Role: protocol.ClientRole}, keeper)
	replica.Add(protocol.Node{Name: "A/0"}, keeper)
	if next, _ := r.With(admitted(r, replica), Peer); next.Firm("A/0").Entry != nil {
		t.Error("a firm has the name of a ledger's node")
	}
}

func TestAKeyChangesInThreeSteps(t *testing.T) {
	const now = protocol.Instant(1e15)
	c, old, next := connector("C"), key("C").Public().Key(), key("next").Public().Key()
	c.Change("C", key("next"), now, time.Minute)
	e := c.Sign()
	for _, step := range []struct {
		after   time.Duration
		named   protocol.Key
		oldGood bool
	}{{0, old, true}, {31 * time.Second, next, true}, {61 * time.Second, next, false}} {
		at := now.Add(step.after)
		if e.Grant(protocol.Letters, at).Key != step.named || e.Current(protocol.Letters, old, at) != step.oldGood || !e.Current(protocol.Letters, next, at) {
			t.Errorf("after %v: %+v", step.after, e.Grants)
		}
	}
	c.Replace("C", key("last"), now)
	if e = c.Sign(); e.Current(protocol.Signing, old, now) || e.Current(protocol.Signing, next, now) || !e.Granted(protocol.Letters, old) {
		t.Errorf("after a theft: %+v", e)
	}
	for i := range 100 {
		c.Replace("C", key(fmt.Sprint(i)), now)
		e = c.Sign()
	}
	if err := check(&e); err != nil {
		t.Errorf("after many thefts: %v", err)
	}
}

func TestANewKeepersWordCountsAtAReloadAndIsNotUndone(t *testing.T) {
	thief, successor := connector("thief"), key("successor")
	admission := protocol.Admission{Name: "thief", Identity: thief.Identity, Serial: 1<<64 - 1, Admitted: true}
	admission.Signature = keeper.Sign(admission.Statement())
	news := &protocol.Directory{Admissions: []protocol.Admission{admission}, Entries: []protocol.Entry{thief.Sign()}}
	running, _ := New(keeper.Public(), nil).With(news, Peer)

	file := New(successor.Public(), nil)
	file, _ = file.With(&protocol.Directory{Admissions: []protocol.Admission{file.Admission(successor, "thief", thief.Identity, false)}}, Operator)
	reloaded, err := file.After(running)
	if err != nil || reloaded.Firm("thief").Admission.Admitted {
		t.Fatalf("the thief is still admitted, or: %v", err)
	}
	for _, from := range []Source{Peer, Operator, Self} {
		if next, _ := reloaded.With(news, from); next.Firm("thief").Admission.Admitted {
			t.Errorf("the old admission is back, from the source %d", from)
		}
	}
}
