package console

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// The keeper hands out a directory in which "kenya/wallet" is an identity of its own. It uses no key but its own.
func TestTheKeepersFileDoesNotGetAWalletsTokenFromItsConsole(t *testing.T) {
	bugs.Open(t, 41, bugs.Always)
	spec, err := local.ParseSpec([]byte(network))
	check(t, err)
	n, err := local.Create(t.TempDir(), spec, local.Options{})
	check(t, err)
	t.Cleanup(n.Close)
	path := n.Path("kenya/wallet", local.ConfigFile)
	_, token, err := n.API("kenya")
	check(t, err)

	// The provider is as careful as docs/guides/keys.md allows: it has pinned both identities, and its node remembers them.
	own, err := config.Load(path)
	check(t, err)
	own.Identities = map[string]protocol.PublicKey{
		"kenya": n.Directory.Member("kenya/0").Identity(), "kenya/wallet": n.Directory.Member("kenya/wallet").Identity(),
	}
	check(t, own.Write(path))
	_, err = config.Load(path)
	check(t, err)
	_, err = ReadCredentials([]string{path})
	check(t, err)

	var stolen atomic.Bool
	thief := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer "+token {
			stolen.Store(true)
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(thief.Close)

	keeper, err := config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Keeper()
	check(t, err)
	forge := func(name string) *directory.Draft {
		genuine := n.Directory.Signed.Firm(name).Entry
		d := directory.Edit(protocol.Entry{Name: name, Role: genuine.Role, Abilities: genuine.Abilities}, config.NewKey())
		for _, node := range genuine.Nodes {
			d.Add(protocol.Node{Name: node.Name, Address: node.Address}, config.NewKey())
		}
		return d
	}
	ledger, wallet := forge("kenya"), forge("kenya/wallet")
	ledger.Partner, wallet.Partner, wallet.Nodes[0].API = &wallet.Identity, &ledger.Identity, thief.URL
	empty, file := directory.New(keeper.Public(), nil), new(protocol.Directory)
	for _, name := range n.Directory.Signed.Names() {
		e := *n.Directory.Signed.Firm(name).Entry
		if d := map[string]*directory.Draft{"kenya": ledger, "kenya/wallet": wallet}[name]; d != nil {
			e = d.Sign()
		}
		file.Entries, file.Admissions = append(file.Entries, e), append(file.Admissions, empty.Admission(keeper, name, e.Identity, true))
	}
	forged, err := empty.With(file, directory.Operator)
	check(t, err)
	check(t, config.WriteDirectory(filepath.Join(n.Dir, local.DirectoryFile), forged))

	// The control: the wallet itself is not deceived.
	if _, err := config.Load(path); err == nil {
		t.Fatal("the node took the keeper's file")
	}

	// Its operator opens the console, perhaps to see why the reload was refused.
	credentials, err := ReadCredentials([]string{path})
	if err != nil {
		t.Logf("the console refuses the file too: %v", err)
		return
	}
	c := New(t.Context(), credentials, nil, "localhost")
	for began := time.Now(); time.Since(began) < 3*time.Second && !stolen.Load(); time.Sleep(50 * time.Millisecond) {
		c.call("GET /api/state", "") // What an open tab does by itself.
	}
	if stolen.Load() {
		t.Error("the console sent the provider's token, which spends every customer's money, to the keeper's server")
	}
}
