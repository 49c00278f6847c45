package local

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/config"
)

const small = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 3000, "skew_ms": 50, "down_ms": 500},
 "ledgers": [{"id": "L00", "asset": "KES", "scale": 2, "replicas": 3, "customers": 5, "balance": 900, "trust": "all", "site": "a"},
             {"id": "L01", "asset": "EUR", "scale": 2, "replicas": 3, "customers": 5, "balance": 900, "trust": "all"}],
 "notaries": [{"id": "N00", "site": "a"}],
 "trust": {"all": {"notaries": ["N00"], "f": 0}},
 "connectors": [{"id": "C000", "trust": "all", "accounts": {"L00": 50, "L01": 40},
                 "pairs": [{"from": "L00", "to": "L01", "rate": [129, 1], "fee": 2}]}]}`

func create(t *testing.T) *Network {
	t.Helper()
	spec, err := ParseSpec([]byte(small))
	if err != nil {
		t.Fatal(err)
	}
	n, err := Create(t.TempDir(), spec, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"format": 1`, `"format": 2`, "format is 2"},
		{`"site": "a"}],`, `"site": a}],`, "line 4"},
		{`"fee": 2`, `"fee": 2.5`, "line 7"},
		{`"fee"`, `"feee"`, `unknown field "feee"`},
		{`"id": "L01"`, `"id": "L00"`, "already that of a ledger"},
		{`"id": "N00"`, `"id": "../x"`, "an id is"},
		{`"id": "C000"`, `"id": "7"`, "name of another account"},
		{`["N00"]`, `["L00"]`, `"L00" is not a notary`},
		{`"trust": "all"}`, `"trust": "east"}`, `trust "east" is not defined`},
		{`"to": "L01"`, `"to": "L02"`, "needs an account"},
		{`[129, 1]`, `[129, 0]`, "two positive integers"},
		{`"L01": 40`, `"L01": 9007199254740992`, "balance on L01"},
		{`"replicas": 3`, `"replicas": 0`, "replicas must be"},
	} {
		_, err := ParseSpec([]byte(strings.Replace(small, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestEveryMemberCanLoadItsConfiguration(t *testing.T) {
	n, err := Open(create(t).Dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, member := range n.Directory.Members {
		if _, err := n.Config(member.Name); err != nil {
			t.Error(err)
		}
	}
	replica, _ := n.Config("L01/2")
	standby, _ := n.Config("C000/standby")
	if a := replica.Ledger.Accounts[0]; a.Balance != 40 || *a.Watcher != standby.Self().Identity() || a.Owner == *a.Watcher {
		t.Errorf("the connector's account is %+v", a)
	}
	if commit, down := n.Directory.Ledger("L00").CommitMS, standby.Connector.Downtime.Milliseconds(); commit != 4000 || down != 1500 {
		t.Errorf("published a commit of %d ms and a downtime of %d ms", commit, down)
	}
	if _, err := Create(n.Dir, n.Spec, Options{}); err == nil {
		t.Error("a network was created over another")
	}
}

func TestCrowdingIsJudgedByHostAndPortsCountUp(t *testing.T) {
	spec, err := ParseSpec([]byte(small))
	if err != nil {
		t.Fatal(err)
	}
	for i := range runtime.NumCPU() {
		spec.Notaries = append(spec.Notaries, NotarySpec{ID: fmt.Sprint("spare", i)})
	}
	hosts := map[bool]string{true: "alone", false: "shared"}
	n, err := Create(t.TempDir(), spec, Options{FirstPort: 128, Host: func(n Node) string { return hosts[n.Name == "N00"] }})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	if n.crowded("N00") || !n.crowded("C000") || !n.crowded(Standby("C000")) {
		t.Error("only the shared host is crowded")
	}
	if address := n.Directory.Member("L00/0").Address; address != "shared:129" {
		t.Errorf("the first node is at %s, and not on the port after the lock", address)
	}
}

func TestSet(t *testing.T) {
	connector := config.File{Connector: &config.ConnectorSettings{Pairs: []config.Pair{{From: "A"}}, Limits: config.Limits{Heavy: 7}}}
	var wallet config.File
	for _, f := range []*config.File{&connector, &wallet} {
		if err := set(f, "connector.limits.off=true"); err != nil {
			t.Fatal(err)
		}
		if set(f, "connector.limits.of=true") == nil {
			t.Error("a misspelt setting was taken")
		}
	}
	if c := connector.Connector; c.Limits != (config.Limits{Off: true, Heavy: 7}) || len(c.Pairs) != 1 || wallet.Connector != nil {
		t.Errorf("the setting left %+v and %+v", c, wallet.Connector)
	}
}

func TestReplicasAreFavouredOnlyOnSeveralMachines(t *testing.T) {
	alone := create(t)
	apart, err := Create(t.TempDir(), alone.Spec, Options{FirstPort: 3000, Host: func(n Node) string { return "host" + n.Ledger }})
	if err != nil {
		t.Fatal(err)
	}
	defer apart.Close()
	if alone.favoured("L00/0") || !alone.favoured("N00") || !apart.favoured("L00/0") || apart.favoured("L00/wallet") {
		t.Error("want notaries always, replicas only on several machines, and wallets never")
	}
}

func TestFIsZeroOnlyByChoice(t *testing.T) {
	for stated, want := range map[string]int{``: 1, `, "f": null`: 1, `, "f": 0`: 0, `, "f": 2`: 2} {
		spec, err := ParseSpec([]byte(strings.Replace(small, `, "f": 0`, stated, 1)))
		if err != nil || spec.Trust["all"].F != want {
			t.Errorf("network.json with %q: got %+v (%v), want f = %d", stated, spec.Trust, err, want)
		}
	}

	n := create(t)
	wallet, err := n.Config("L00/wallet")
	if err != nil {
		t.Fatal(err)
	}
	verifierPath := filepath.Join(n.Dir, TrustFile)
	for want := range 2 {
		node, err1 := config.Load(wallet.Path)
		settings, err2 := config.ReadSettings(wallet.Path)
		verifier, err3 := config.ReadVerifier(verifierPath)
		if err := errors.Join(err1, err2, err3); err != nil {
			t.Fatal(err)
		}
		if got := [...]int{node.Trust.Keys().F, settings.Trust.Keys().F, verifier.Trust.Keys().F}; got != [...]int{want, want, want} {
			t.Errorf("a node, its settings and a verifier have f = %v, want %d", got, want)
		}
		for _, path := range []string{wallet.Path, verifierPath} {
			text, err := os.ReadFile(path)
			if err := errors.Join(err, os.WriteFile(path, bytes.Replace(text, []byte("\nf = 0\n"), []byte("\n"), 1), 0o644)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestWalletsAllowTheLockThatSixHopsNeed(t *testing.T) {
	for bounds, want := range map[Bounds]time.Duration{
		{MessageMS: 100, CommitMS: 1500, SkewMS: 50}:                 config.DefaultMaxLock,
		{MessageMS: 100, CommitMS: 3000, SkewMS: 50}:                 (8650 + 5*24_500) * time.Millisecond,
		{MessageMS: 100, SkewMS: 50, DownMS: 15_000}:                 config.DefaultMaxLock,
		{MessageMS: 100, CommitMS: 3000, SkewMS: 50, DownMS: 59_000}: (8650+5*23_500)*time.Millisecond + 5*time.Minute,
	} {
		spec, _ := ParseSpec([]byte(small))
		spec.Bounds = bounds
		n, err := Create(t.TempDir(), spec, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		if c, err := n.Config("L00/wallet"); err != nil || c.Wallet.MaxLock.Duration != want {
			t.Errorf("with %+v: got %+v (%v), want a max_lock of %v", bounds, c.Wallet, err, want)
		}
	}
}
