package connector

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/protocol"
)

// rekey gives a member a new key in the directory.
func (d *desk) rekey(name string, next protocol.PrivateKey, stolen bool) {
	m := d.config.Network.Member(name)
	m.Key, m.Firm = next.Public(), firms.Rekeyed(m.Firm, next.Public(), stolen)
	if err := d.config.Network.Index(); err != nil {
		d.t.Fatal(err)
	}
}

func TestAStolenKeyStartsNoPayment(t *testing.T) {
	next, receiver := protocol.KeyFromSeed([32]byte{9}), protocol.KeyFromSeed([32]byte{10})
	notary := protocol.KeyFromSeed([32]byte{11})
	for _, name := range []string{wallet, "B/wallet", "N"} {
		for _, stolen := range []bool{false, true} {
			d := newDesk(t, vfs.NewMem())
			d.join("B/wallet", config.Wallet, receiver)
			d.join("N", config.Notary, notary)
			m := d.propose(1, 102, 100, protocol.OK)
			charter := &protocol.Charter{Committee: protocol.Committee{Members: firms.Members(notary.Public())}, Until: 2 * d.clock}
			d.charters[charter.Committee.ID()], d.prices.Listing().Trust.Notaries = charter, charter.Committee.Identities()
			m.Terms.Mode, m.Terms.Committee, m.Terms.Receiver, m.Leg.Out.Expiry = protocol.Atomic, charter.Committee.ID(), receiver.Public().Key(), 0

			d.rekey(name, next, stolen)
			in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: 102, Terms: m.Terms})
			in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
			d.show("A", in)
			forwarded := asked[*protocol.Charter](d) != nil // Which goes ahead of the Prepare.
			if forwarded == stolen {
				t.Errorf("%s has changed its key; stolen: %v; forwarded: %v; refusals: %v", name, stolen, forwarded, d.Status().Recent)
			}
		}
	}
}

func TestALetterToOurOldKeyStillOpens(t *testing.T) {
	d, next := newDesk(t, vfs.NewMem()), protocol.KeyFromSeed([32]byte{9})
	m, old := d.propose(1, 102, 100, protocol.OK), d.config.Key
	d.rekey("C", next, true)
	d.config.Key, d.config.Keys = next, []protocol.PrivateKey{old, next}
	if err := d.configure(d.settings); err != nil {
		t.Fatal(err)
	}
	if !next.Public().Signed(d.prices.Offered().Statement(), d.prices.Offered().Signature) {
		t.Error("it signs its prices with the stolen key")
	}
	d.config.Key = old // Which is what fund seals to.
	d.fund(m)
}

// Whoever has the reader's key can write a letter in any wallet's name.
func TestALetterToOurStolenKeyNeedsItsOriginsProposal(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		d := newDesk(t, vfs.NewMem())
		m := d.propose(1, 102, 100, protocol.OK)
		d.rekey("C", protocol.KeyFromSeed([32]byte{9}), stolen)
		m.Terms.Details[0]++ // Nobody has proposed this one.
		in := onA(m.Terms.ID(), protocol.Prepare{Payee: "C", Amount: m.In.Amount, Terms: m.Terms, Expiry: m.In.Expiry})
		in.PreparedAt = d.clock
		in.Route = protocol.Route{Origin: wallet, Letters: [][]byte{d.postbox.Seal(d.config.Key.Public(), m.Terms.ID(), in.ID, &m.Leg)}}
		if d.show("A", in); (d.prepare == nil) != stolen {
			t.Errorf("stolen: %v; forwarded: %v; refusals: %v", stolen, d.prepare != nil, d.Status().Recent)
		}
	}
}

func (d *desk) join(name string, role config.Role, key protocol.PrivateKey) {
	network := d.config.Network
	network.Members = append(network.Members, config.Member{Name: name, Role: role, Key: key.Public(), Ledger: name[:1]})
	if err := network.Index(); err != nil {
		d.t.Fatal(err)
	}
}
