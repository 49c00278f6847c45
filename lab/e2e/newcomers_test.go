package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/lab/testkit/slow"
)

// Only the keeper and each newcomer have the file that lists it.
func TestANewcomerPresentsItsOwnAdmissionOrSaysWhatItWaitsFor(test *testing.T) {
	slow.Test(test)
	t := reader{newTerminal(test), map[string]int{}}
	t.follow("notary", "Start")
	t.follow("ledger", "Start")
	notary := func(name, port, file string) {
		t.run(fmt.Sprintf("relay keygen notary %s --address 127.0.0.1:%s --directory %s >%[1]s.json", name, t.port(port), file))
	}

	t.run("cp directory.json latest.json")
	notary("quito", "7050", "latest.json")
	t.expect(1, "relay check quito/node.toml", `does not list "quito"`)
	t.run("relay directory add quito.json --directory latest.json")
	t.start("relay notary quito/node.toml 2>&1", "starting")
	for _, node := range []string{"oslo", "kenya.a", "kenya.wallet"} {
		t.await("relay directory --config "+node+"/node.toml", "quito")
	}
	t.run("relay open kenya:quito --owner quito --config kenya.operator/node.toml")

	// This one was admitted by somebody who is not the others' keeper.
	notary("rogue", "7060", "other.json")
	t.run("relay directory add rogue.json accra.json delhi.json --directory other.json --identities other")
	t.start("relay notary rogue/node.toml 2>&1", "waiting to be admitted")
	if status := t.status("rogue"); status.Ready || !slices.Contains(status.Admission.RefusedBy, "accra") {
		t.Errorf("its status is %+v", status)
	}
	endpoint, err := admin.ClientOf(filepath.Join(t.dir, "rogue/node.toml"))
	if err != nil {
		t.Fatal(err)
	}
	if a, err := client.NewAdmin(endpoint.URL, endpoint.Token).Admission(t.Context()); a.Met || a.Waiting != client.ToBeAdmitted || !slices.Contains(a.RefusedBy, "accra") {
		t.Errorf("its admission is %+v (%v)", a, err)
	}
	if a, err := client.NewAdmin(endpoint.URL, "a stranger's token").Admission(t.Context()); err == nil {
		t.Errorf("a stranger is told %+v", a)
	}
	t.expect(1, "relay directory --config accra/node.toml | grep rogue")
}
