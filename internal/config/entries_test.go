package config

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
)

// M gives the nodes one entry, and the keeper a later one that cannot follow it.
func TestATwoFacedFirmStopsNoNodeAndCanBeExpelled(t *testing.T) {
	with := func(r *directory.Register, news protocol.Directory, from directory.Source) *directory.Register {
		next, err := r.With(&news, from)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	for _, twoFaced := range []bool{false, true} {
		keeper, m := NewKey(), directory.Edit(protocol.Entry{Name: "M", Role: protocol.ClientRole}, NewKey())
		m.Add(protocol.Node{Name: "M"}, NewKey())
		file := directory.New(keeper.Public(), nil)
		admit := func(admitted bool) []protocol.Admission {
			return []protocol.Admission{file.Admission(keeper, "M", m.Identity, admitted)}
		}
		file = with(file, protocol.Directory{Admissions: admit(true), Entries: []protocol.Entry{m.Sign()}}, directory.Operator)

		if twoFaced {
			m.Partner = new(NewKey().Public())
		}
		heard := with(file, protocol.Directory{Entries: []protocol.Entry{m.Sign()}}, directory.Peer)
		m.Partner = nil
		file = with(file, protocol.Directory{Admissions: admit(false), Entries: []protocol.Entry{m.Sign()}}, directory.Operator)

		n := &Node{Path: filepath.Join(t.TempDir(), "node.toml"), File: File{Directory: "directory.json", Data: "data"}, Network: DirectoryOf(heard)}
		if err := errors.Join(WriteDirectory(n.Resolve(n.Directory), file), n.Remember(vfs.Default)); err != nil {
			t.Fatal(err)
		}
		if r, err := n.readNetwork(); err != nil || DirectoryOf(r).Member("M") != nil {
			t.Errorf("two-faced: %v; at a start, M is still a member, or: %v", twoFaced, err)
		}
		if r, err := file.After(heard); err != nil || DirectoryOf(r).Member("M") != nil {
			t.Errorf("two-faced: %v; at a reload, M is still a member, or: %v", twoFaced, err)
		}
	}
}

// firm signs the first entry of a firm with one node.
func firm(name string, role protocol.Role, identity, key protocol.PrivateKey) protocol.Entry {
	d := directory.Edit(protocol.Entry{Name: name, Role: role}, identity)
	d.Add(protocol.Node{Name: name}, key)
	return d.Sign()
}

func admitted(t *testing.T, entries ...protocol.Entry) *directory.Register {
	keeper, news := NewKey(), protocol.Directory{Entries: entries}
	r := directory.New(keeper.Public(), nil)
	for _, e := range entries {
		news.Admissions = append(news.Admissions, r.Admission(keeper, e.Name, e.Identity, true))
	}
	r, err := r.With(&news, directory.Operator)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestANotaryWithASecondNameIsStillANotary(t *testing.T) {
	for _, second := range []string{"Audit", "Zone"} {
		identity := NewKey()
		d := DirectoryOf(admitted(t, firm("N3", protocol.NotaryRole, identity, NewKey()), firm(second, protocol.ClientRole, identity, NewKey())))
		if m := d.Identified(identity.Public()); m.Name != "N3" {
			t.Errorf("its identity stands for %s", m.Name)
		}
	}
}

func TestANodeKeepsItsKeyAndNamesTheThiefThatListsIt(t *testing.T) {
	for _, thief := range []string{"H", "Z"} {
		key := NewKey()
		r := admitted(t, firm("N1", protocol.NotaryRole, NewKey(), key), firm(thief, protocol.ConnectorRole, NewKey(), key))
		first := directoryAt("N1", r, nil)
		before := protocol.SignaturesChecked()
		for _, d := range []*Directory{first, directoryAt("N1", r, first)} {
			if holder := d.Holder(key.Public()); holder.Name != "N1" || d.thief != thief {
				t.Errorf("the key is %s's, and the thief is %q", holder.Name, d.thief)
			}
		}
		if protocol.SignaturesChecked() != before {
			t.Error("the proofs were checked again")
		}
	}
}

func TestAWholeMemoryThatCannotBeReadIsNotForgotten(t *testing.T) {
	n, body := &Node{File: File{Data: t.TempDir()}}, []byte("of a later release")
	sum := sha256.Sum256(body)
	for whole, data := range map[bool][]byte{true: append(sum[:], body...), false: append(sum[:], body[1:]...)} {
		if err := os.WriteFile(n.memory(), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := n.recall(); whole != (err != nil) {
			t.Errorf("whole: %v, and the error is %v", whole, err)
		}
	}
}

func TestAMemoryThatCannotBeReadIsNeitherForgottenNorWrittenOver(t *testing.T) {
	r := directory.New(NewKey().Public(), nil)
	n := &Node{Path: filepath.Join(t.TempDir(), "node.toml"), File: File{Directory: "directory.json", Data: "."}, Network: DirectoryOf(r)}
	if err := errors.Join(WriteDirectory(n.Resolve(n.Directory), r), os.Symlink(MemoryFile, n.memory())); err != nil { // It is a loop.
		t.Fatal(err)
	}
	if _, err := n.readNetwork(); err == nil {
		t.Error("the node starts without it")
	}
	if n.Remember(vfs.Default) == nil {
		t.Error("the node replaces it")
	}
}
