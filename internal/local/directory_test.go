package local

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// An office holds every offline key of a network, the keeper's too.
type office struct {
	*testing.T
	*Network
	config.Safe
}

func newOffice(t *testing.T) office {
	n := create(t)
	for _, node := range n.Spec.Nodes() { // Each starts as a firm's own would, with nothing remembered.
		if err := os.Remove(filepath.Join(n.Path(node.Name, DataFolder), config.MemoryFile)); err != nil {
			t.Fatal(err)
		}
	}
	return office{t, n, config.Safe(filepath.Join(n.Dir, SafeFolder))}
}

func (o office) check(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o office) draft(firm string) *directory.Draft {
	d, err := o.Open(firm, o.Directory.Signed.Firm(firm).Entry)
	o.check(err)
	return d
}

// publish writes a directory in which the keeper has put some entries in place of those of their names.
func (o office) publish(drafts ...*directory.Draft) {
	keeper, err := o.Keeper()
	o.check(err)
	all := o.Directory.Signed.All()
	for _, d := range drafts {
		for i := range all.Entries {
			if all.Entries[i].Name == d.Name {
				all.Admissions[i], all.Entries[i] = o.Directory.Signed.Admission(keeper, d.Name, d.Identity, true), d.Sign()
			}
		}
	}
	o.check(config.WriteJSON(filepath.Join(o.Dir, DirectoryFile), config.Entries{Format: config.Format, Keeper: keeper.Public(), Directory: *all}))
}

// run does what a node does with its directory when it starts.
func (o office) run(name string) *config.Node {
	o.Helper()
	c, err := o.Config(name)
	o.check(err)
	o.check(c.Remember(vfs.Default))
	return c
}

func TestTheKeepersFileCannotPassForALedger(t *testing.T) {
	o := newOffice(t)
	o.run("L00/0")
	impostor := directory.Edit(o.draft("L01").Entry, config.NewKey())
	o.publish(impostor)
	for _, name := range []string{"L00/0", "C000"} { // One remembers the ledger, and one has pinned it.
		if _, err := o.Config(name); !errors.Is(err, protocol.NameTaken) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if c := o.run("L00/1"); c.Network.Ledger("L01").Wallet != "" {
		t.Error("a wallet serves a ledger that it has not named")
	}

	o.publish(directory.Edit(o.draft("L01/wallet").Entry, config.NewKey()))
	if c := o.run("L00/wallet"); c.Network.Ledger("L01").Wallet != "" {
		t.Error("the keeper is the wallet of a ledger that has not named it")
	}
}

func TestAnOldFileBringsNoStolenKeyBack(t *testing.T) {
	o := newOffice(t)
	stolen, d := o.Directory.Member("C000").Key, o.draft("C000")
	d.Replace("C000", config.NewKey(), 1)
	o.publish(d)
	o.run("L00/0")
	o.publish()
	if o.run("L00/0").Network.Holder(stolen) != nil {
		t.Error("a restart undid the revocation")
	}

	before := protocol.SignaturesChecked()
	if o.run("L00/0"); protocol.SignaturesChecked() > before {
		t.Error("it checks the same signatures at each start")
	}
	o.check(os.WriteFile(filepath.Join(o.Path("L00/0", DataFolder), config.MemoryFile), []byte("torn"), 0o600))
	o.run("L00/0")
}

func TestNoFirmIsTakenForAnotherByListingItsKey(t *testing.T) {
	o := newOffice(t)
	victim, d := o.Directory.Member("L01/0"), o.draft("C000")
	d.Nodes[0].Key, d.Nodes[0].Proof = victim.Key, victim.Firm.Nodes[0].Proof
	o.publish(d)
	if holder := o.run("L00/0").Network.Holder(victim.Key); holder == nil || holder.Name != victim.Name {
		t.Errorf("the replica's key is taken for %+v", holder)
	}
}

// The keeper lists the wallet's own key, under identities of its own and with its own URL.
func TestTheKeepersFileCannotMoveAWallet(t *testing.T) {
	o := newOffice(t)
	remembering := o.run("L01/wallet")
	for _, id := range []string{"L00", "L01"} {
		ledger, wallet := directory.Edit(o.draft(id).Entry, config.NewKey()), directory.Edit(o.draft(Wallet(id)).Entry, config.NewKey())
		ledger.Partner, wallet.Partner, wallet.Nodes[0].API = &wallet.Identity, &ledger.Identity, "http://127.0.0.1:1"
		o.publish(ledger, wallet)
		settings, err := config.ReadSettings(o.Path(Wallet(id), ConfigFile))
		o.check(err)
		settings.Identities = nil
		o.check(settings.File.Write(settings.Path))
		if _, err := o.Config(Wallet(id)); err == nil {
			t.Errorf("%s starts as the keeper's", Wallet(id))
		}
	}
	if _, err := o.CheckedClient(remembering.Self().Ledger); err == nil {
		t.Error("the commands would send the provider's token to the keeper's URL")
	}
}
