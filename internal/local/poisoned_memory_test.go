package local

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// publishWithOddLedger has the keeper admit one more ledger, its own, whose only oddity is a number in a field that nothing reads.
// JSON takes a list of small numbers as base64 too, which goes round the check of their names.
func (o office) publishWithOddLedger(lock protocol.KeyKind) {
	keeper, err := o.Keeper()
	o.check(err)
	d := directory.Edit(protocol.Entry{Name: "odd", Role: protocol.LedgerRole, Abilities: directory.NewAbilities("ODD", 2, protocol.Bounds{Commit: time.Second})}, config.NewKey())
	d.Add(protocol.Node{Name: "odd/0"}, config.NewKey())
	d.Abilities.Locks = []protocol.KeyKind{lock}
	entry := d.Sign()
	entry.Abilities.Locks = []protocol.KeyKind{protocol.Secp256k1} // Only to mark the place.

	all, path := o.Directory.Signed.All(), filepath.Join(o.Dir, DirectoryFile)
	all.Admissions, all.Entries = append(all.Admissions, o.Directory.Signed.Admission(keeper, d.Name, d.Identity, true)), append(all.Entries, entry)
	o.check(config.WriteJSON(path, config.Entries{Format: config.Format, Keeper: keeper.Public(), Directory: *all}))
	text, err := os.ReadFile(path)
	o.check(err)
	odd := regexp.MustCompile(`\[\s*"secp256k1"\s*\]`).ReplaceAll(text, []byte(`"`+base64.StdEncoding.EncodeToString([]byte{byte(lock)})+`"`))
	if bytes.Equal(odd, text) {
		o.Fatal("set-up: the field is not in the file")
	}
	o.check(os.WriteFile(path, odd, 0o644))
}

// tryToRun is a start that may be refused, which is always safe.
func (o office) tryToRun(name string) *config.Node {
	c, err := o.Config(name)
	if err != nil {
		o.Logf("%s does not start: %v", name, err)
		return nil
	}
	o.check(c.Remember(vfs.Default))
	return c
}

func TestNoFileOfTheKeepersWipesWhatANodeKnows(t *testing.T) {
	bugs.Open(t, 42, bugs.Always)
	const victim = "L00/0" // It pins nobody, and never loses its disk.
	for name, lock := range map[string]protocol.KeyKind{"control, a kind of key that exists": protocol.Ed25519, "a kind that does not": 200} {
		t.Run(name, func(t *testing.T) {
			t.Run("the keeper passes for a ledger", func(t *testing.T) {
				o := newOffice(t)
				genuine := o.run(victim).Network.Member("L01/0").Identity()
				o.publishWithOddLedger(lock)
				o.tryToRun(victim)
				o.publish(directory.Edit(o.draft("L01").Entry, config.NewKey()))
				if c := o.tryToRun(victim); c != nil && c.Network.Member("L01/0").Identity() != genuine {
					t.Error("PROMISE 10 BROKEN: the node knew L01, and now takes the keeper's own identity for it")
				}
			})
			t.Run("the keeper brings a revoked key back", func(t *testing.T) {
				o := newOffice(t)
				stolen, d := o.Directory.Member("C000").Key, o.draft("C000")
				d.Replace("C000", config.NewKey(), 1)
				o.publish(d)
				o.run(victim)
				o.publishWithOddLedger(lock) // This file has the old entry of C000 too.
				o.tryToRun(victim)
				if c := o.tryToRun(victim); c != nil && c.Network.Holder(stolen) != nil {
					t.Error("PROMISE 10 BROKEN: after a restart the node takes a key that it knew to be revoked")
				}
			})
			t.Run("honest nodes hang up on each other", func(t *testing.T) {
				o := newOffice(t)
				o.publishWithOddLedger(lock)
				c := o.tryToRun(victim)
				if c == nil {
					return
				}
				gossip := directory.NewGossip(c.Network.Signed, func(_ string, m wire.Value) {
					if _, _, err := wire.DecodeCounting(wire.EncodeMessage(m)); err != nil {
						t.Errorf("to a peer that has yet to install the file, it sends a %T that ends the link: %v", m, err)
					}
				})
				without := &protocol.Compare{Names: o.Directory.Signed.Names()}
				for _, firm := range without.Names {
					without.Serials = append(without.Serials, o.Directory.Signed.Firm(firm).Entry.Serial)
				}
				gossip.Hear(1e15, "peer", without)
			})
		})
	}
}
