package local

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A connector hears of a new ledger from its peers, and its operator adds a pair to it. If that reload is taken, then a lost disk must not keep the node from starting.
func TestAConnectorComesBackWithoutItsDiskAfterItHeardOfALedger(t *testing.T) {
	for name, inFile := range map[string]bool{"control, the ledger is in its file too": true, "it has only heard of the ledger": false} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			keeper, err := o.Keeper()
			o.check(err)
			d := directory.Edit(protocol.Entry{Name: "L02", Role: protocol.LedgerRole, Abilities: directory.NewAbilities("KES", 2, protocol.Bounds{Commit: time.Second})}, config.NewKey())
			d.Add(protocol.Node{Name: "L02/0", Address: "127.0.0.1:1"}, config.NewKey())
			news := &protocol.Directory{Admissions: []protocol.Admission{o.Directory.Signed.Admission(keeper, d.Name, d.Identity, true)}, Entries: []protocol.Entry{d.Sign()}}

			c := o.run("C000")
			gossip := directory.NewGossip(c.Network.Signed, func(string, wire.Value) {})
			gossip.Hear(1e15, "L00/0", news)
			o.check(c.With(gossip.Held()).Remember(vfs.Default))
			if inFile {
				o.check(config.WriteDirectory(c.Resolve(c.Directory), gossip.Held()))
			}

			settings, err := config.ReadSettings(c.Path)
			o.check(err)
			settings.Connector.Pairs = append(settings.Connector.Pairs, config.Pair{From: "L00", To: "L02", Rate: [2]uint64{1, 1}})
			o.check(settings.File.Write(c.Path))
			if _, err := c.Reread(); err != nil && !inFile {
				t.Logf("the reload is refused, which is safe: %v", err)
				return
			}

			o.check(os.RemoveAll(c.Resolve(c.Data)))
			if _, err := o.Config("C000"); err != nil {
				t.Errorf("with an empty disk and the files that it was running on, it does not start: %v", err)
			}
		})
	}
}

func TestAnUnknownLedgerIsRefusedOnlyWhenItIsNewlyNamed(t *testing.T) {
	o := newOffice(t)
	running := o.run("C000")
	settings, err := config.ReadSettings(running.Path)
	o.check(err)
	settings.Connector.Pairs = append(settings.Connector.Pairs, config.Pair{From: "L00", To: "L02", Rate: [2]uint64{1, 1}})
	o.check(settings.File.Write(running.Path))
	if _, err := running.Reread(); err == nil {
		t.Error("a reload takes what may be a mistake in typing")
	}
	restarted := o.run("C000")
	if restarted.CheckLedgers() == nil || len(restarted.Warnings()) != len(running.Warnings())+1 {
		t.Errorf("relay check passes it, or a start does not warn of it: %v", restarted.Warnings())
	}
	if _, err := restarted.Reread(); err != nil {
		t.Errorf("while it waits to hear of the ledger, it cannot be reloaded: %v", err)
	}
}
