package config

import (
	"errors"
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
