package local

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A thief has the keeper's key, and tells a node of a firm of its own. The keeper does as the threat model says, and starts a
// new directory, under a new key, from the same entries. To be sure, it also expels the thief's firm there.
func TestANewKeeperCanExpelWhomAThiefAdmitted(t *testing.T) {
	bugs.Open(t, 86, bugs.Always)
	for name, serial := range map[string]uint64{"control, an ordinary admission": 1, "an admission with the highest serial": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			stolen, err := o.Keeper()
			o.check(err)
			thief, key := directory.Edit(protocol.Entry{Name: "thief", Role: protocol.ConnectorRole}, config.NewKey()), config.NewKey()
			thief.Add(protocol.Node{Name: "thief"}, key)
			entry, admission := thief.Sign(), protocol.Admission{Name: "thief", Identity: thief.Identity, Serial: serial, Admitted: true}
			admission.Signature = stolen.Sign(admission.Statement())

			c := o.run("L00/0")
			gossip := directory.NewGossip(c.Network.Signed, func(string, wire.Value) {})
			gossip.Hear(1e15, "C000", &protocol.Directory{Admissions: []protocol.Admission{admission}, Entries: []protocol.Entry{entry}})
			o.check(c.With(gossip.Held()).Remember(vfs.Default))

			keeper := config.NewKey()
			next := directory.New(keeper.Public(), nil)
			take := func(e protocol.Entry, admitted bool) {
				news := &protocol.Directory{Admissions: []protocol.Admission{next.Admission(keeper, e.Name, e.Identity, admitted)}, Entries: []protocol.Entry{e}}
				next, err = next.With(news, directory.Editor)
				o.check(err)
			}
			for _, e := range append(o.Directory.Signed.All().Entries, entry) {
				take(e, true) // relay directory add
			}
			take(entry, false) // relay directory remove
			o.check(config.WriteDirectory(filepath.Join(o.Dir, DirectoryFile), next))

			if o.run("L00/0").Network.Holder(key.Public()) != nil {
				t.Error("the node has started on the new keeper's file, which expels the thief, and still takes the thief's links")
			}
		})
	}
}
