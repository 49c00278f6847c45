package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/directory"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A country is a directory that is large enough for a table, as its keeper has it.
type country struct {
	*testing.T
	keeper protocol.PrivateKey
	held   *directory.Register
	drafts map[string]*directory.Draft
	keys   map[string]protocol.PrivateKey
}

func newCountry(t *testing.T) *country {
	c := &country{T: t, keeper: NewKey(), drafts: map[string]*directory.Draft{}, keys: map[string]protocol.PrivateKey{}}
	c.held = directory.New(c.keeper.Public(), nil)
	for i := range 130 {
		c.found(fmt.Sprint("C", i), protocol.ConnectorRole)
	}
	c.found("N", protocol.NotaryRole)
	for _, id := range []string{"A", "B", "D"} {
		ledger, wallet := c.found(id, protocol.LedgerRole, "/0", "/1", "/operator"), c.found(id+"/wallet", protocol.WalletRole)
		ledger.Partner, wallet.Partner, ledger.Abilities = &wallet.Identity, &ledger.Identity, directory.NewAbilities("USD", 2, protocol.Bounds{})
	}
	c.drafts["D"].Partner = nil
	c.drafts["A/wallet"].SetStandby("there:1", "")
	c.drafts["C9"].SetStandby("there:2", "")
	var names []string
	for name := range c.drafts {
		names = append(names, name)
	}
	c.sign(true, names...)
	return c
}

func (c *country) found(name string, role protocol.Role, nodes ...string) *directory.Draft {
	d := directory.Edit(protocol.Entry{Name: name, Role: role}, NewKey())
	if nodes == nil {
		nodes = []string{""}
	}
	for _, part := range nodes {
		c.keys[name+part] = NewKey()
		d.Add(protocol.Node{Name: name + part, Address: "here:1"}, c.keys[name+part])
	}
	c.drafts[name] = d
	return d
}

func (c *country) sign(admitted bool, firms ...string) *protocol.Directory {
	news := new(protocol.Directory)
	for _, name := range firms {
		d := c.drafts[name]
		news.Admissions, news.Entries = append(news.Admissions, c.held.Admission(c.keeper, name, d.Identity, admitted)), append(news.Entries, d.Sign())
	}
	c.held = c.with(c.held, news)
	return news
}

func (c *country) with(r *directory.Register, news *protocol.Directory) *directory.Register {
	next, err := r.With(news, directory.Operator)
	if err != nil {
		c.Fatal(err)
	}
	return next
}

// compare holds what a node finds on demand against the whole directory, made from the keeper's register.
func (c *country) compare(when string, r *directory.Register) {
	c.Helper()
	got, want := directoryAt("", r, nil), DirectoryOf(c.held)
	if !bytes.Equal(wire.Encode(r.All()), wire.Encode(c.held.All())) || !bytes.Equal(r.Pack(), c.held.Pack()) {
		c.Errorf("%s: the registers differ", when)
	}
	same := func(what string, a, b *Member) {
		show := func(m *Member) string {
			if m == nil {
				return "none"
			}
			plain := *m
			plain.Firm = nil
			return fmt.Sprint(plain, m.Firm.Statement())
		}
		if show(a) != show(b) {
			c.Errorf("%s: %s is %s, want %s", when, what, show(a), show(b))
		}
	}
	for _, m := range want.Members {
		same(m.Name, got.Member(m.Name), &m)
		same("the holder of the key of "+m.Name, got.Holder(m.Key), want.Holder(m.Key))
	}
	for name, key := range c.keys {
		identity := c.drafts[FirmOf(name)].Identity
		same(name, got.Member(name), want.Member(name))
		same("the holder of the first key of "+name, got.Holder(key.Public()), want.Holder(key.Public()))
		same("the firm of "+name, got.Identified(identity), want.Identified(identity))
	}
	for _, role := range []Role{Connector, Wallet, Notary} {
		if !slices.Equal(got.Names(role), want.Names(role)) {
			c.Errorf("%s: its %ss are %v, want %v", when, role, got.Names(role), want.Names(role))
		}
	}
	if !reflect.DeepEqual(got.Ledgers, want.Ledgers) || got.revocations != want.revocations {
		c.Errorf("%s: its ledgers are %v, want %v, or it has missed a revocation", when, got.Ledgers, want.Ledgers)
	}
}

func TestATableWithChangesAnswersAsTheWholeDirectoryDoes(t *testing.T) {
	slow.Medium(t)
	c := newCountry(t)
	r := c.held.Packed()
	c.compare("at first", r)
	list := func(firm string, key protocol.PublicKey) *protocol.Directory {
		d := c.drafts[firm]
		d.Nodes = slices.Clone(d.Nodes)
		d.Nodes[0].Key = key
		return c.sign(true, firm)
	}
	revoke := func(behind uint64) *protocol.Directory {
		d := c.drafts["C5"]
		d.Revocations = append(slices.Clip(d.Revocations), protocol.Revocation{Key: d.Nodes[0].Key.Key()})
		d.Nodes, d.Grants, d.Serial = nil, nil, d.Serial-behind
		d.Add(protocol.Node{Name: "C5", Address: "here:1"}, NewKey())
		return c.sign(true, "C5")
	}
	for _, change := range []struct {
		name string
		news func() *protocol.Directory
	}{
		{"a firm lists another's key", func() *protocol.Directory { return list("C1", c.keys["C2"].Public()) }},
		{"a firm lists a waiting node's", func() *protocol.Directory { return list("C3", DirectoryOf(c.held).Member("C9/2").Key) }},
		{"the first has its own again", func() *protocol.Directory { return list("C1", c.keys["C1"].Public()) }},
		{"a newcomer", func() *protocol.Directory { c.found("C55x", protocol.NotaryRole); return c.sign(true, "C55x") }},
		{"a revocation", func() *protocol.Directory { return revoke(0) }},
		{"a rival", func() *protocol.Directory { return revoke(1) }},
		{"expulsions", func() *protocol.Directory { return c.sign(false, "B", "A/wallet", "C4") }},
		{"that of the firm with the rival", func() *protocol.Directory {
			news := &protocol.Directory{Admissions: []protocol.Admission{c.held.Admission(c.keeper, "C5", c.drafts["C5"].Identity, false)}}
			c.held = c.with(c.held, news)
			return news
		}},
		{"readmissions", func() *protocol.Directory { return c.sign(true, "B", "C4") }},
	} {
		news, repacked := change.news(), r.Packed()
		r = c.with(r, news)
		c.compare(change.name, r)
		c.compare(change.name+", in a fresh table", c.with(repacked, news))
	}
	if d := directoryAt("", r, nil); len(r.Signed("C5")) != 2 || d.Member("C3").Key != (protocol.PublicKey{}) || d.Holder(d.Member("C9/2").Key).Name != "C9/2" {
		t.Error("the rival is lost, or the waiting node has lost its key")
	}
}

func TestATableIsUsedOnlyWhileItStandsForBothFiles(t *testing.T) {
	slow.Medium(t)
	c := newCountry(t)
	load := func(path string) (*Node, error) {
		n := &Node{Path: path, File: File{Name: "N", Directory: "directory.json", Data: "data"}}
		r, err := n.readNetwork()
		if err == nil {
			n.Network = directoryAt(n.Name, r, nil)
		}
		return n, err
	}
	spoil := func(path string, change func([]byte) []byte) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.Remove(path), os.WriteFile(path, change(data), 0o600))
	}
	flip := func(data []byte) []byte { data[len(data)/2]++; return data }
	for name, change := range map[string]func(*Node) error{
		"a later file":    func(n *Node) error { c.sign(true, "C1"); return WriteDirectory(n.Resolve(n.Directory), c.held) },
		"a lost memory":   func(n *Node) error { return os.Remove(n.memory()) },
		"a damaged one":   func(n *Node) error { return spoil(n.memory(), flip) },
		"a damaged table": func(n *Node) error { return spoil(n.table(), flip) },
		"a torn one":      func(n *Node) error { return spoil(n.table(), func(data []byte) []byte { return data[:70] }) },
		"an empty one":    func(n *Node) error { return spoil(n.table(), func([]byte) []byte { return nil }) },
	} {
		path := filepath.Join(t.TempDir(), "node.toml")
		err := WriteDirectory(filepath.Join(filepath.Dir(path), "directory.json"), c.held)
		n, unloaded := load(path)
		if err := errors.Join(err, unloaded, n.Remember(vfs.Default)); err != nil || n.Remembered == n.Network.Signed || n.recallTable() == nil {
			t.Fatalf("a first start leaves no table: %v", err)
		}
		if n.Identities = map[string]protocol.PublicKey{"A": {1}}; n.recallTable() != nil {
			t.Error("a table that contradicts a pin is used")
		}
		if n.Identities = nil; change(n) != nil || n.recallTable() != nil {
			t.Errorf("after %s, the table is still used", name)
		}
		if n, err = load(path); err != nil {
			t.Fatal(err)
		}
		c.compare("after "+name, n.Network.Signed)
	}
}
