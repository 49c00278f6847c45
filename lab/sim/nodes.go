package sim

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
)

// boot does what each kind of node's Run does before it starts its shell.
func (p *process) boot() (err error) {
	var nonce protocol.Hash
	for i := range nonce {
		nonce[i] = byte(p.rand.Uint32())
	}
	switch {
	case p.Name == operator:
		p.core = p.audit.open()
	case isFlooder(p.Name):
		p.core = sink{}
	case p.Role == config.Replica:
		var replica *ledger.Replica
		replica, err = ledger.Open(p.config, unbilledDisk{p.disk.(*ledgerDisk).Disk, p.world}, ledger.Options{
			Seed: nonce, Now: p.clock(), CheckpointBytes: p.spec.checkpointBytes, ChunkBytes: p.spec.chunkBytes,
			Segments: segment.Limits{Bytes: uint64(p.spec.checkpointBytes)},
		})
		if err == nil {
			p.replica = replica
			p.core, p.tickEvery, p.close = cheats.SlowCommit(replica, p.commitDelay), ledger.TickEvery, func() { _ = replica.Close() }
		}
	case p.Role == config.Notary:
		disk := p.disk.(*notaryDisk)
		p.notary, err = notary.Open(p.config, disk.Store, p.openLog, nonce, p.makeData(disk.files))
		p.core = cheats.Notary(p.notary, p.config, p.will())
	case p.waits():
		err = p.bootToWait()
	case p.Role == config.Wallet:
		p.core, _, err = wallet.Open(p.config, p.clock(), p.dataFolder(), p.waited.Rows())
		if err == nil && p.tickets {
			p.core.(*wallet.Wallet).Gauge().TicketHolders.Add(1)
		}
	case p.Role == config.Connector:
		p.connector, _, err = connector.Open(p.config, p.clock(), p.dataFolder())
		if p.core = p.connector; !p.spec.honest {
			p.core = cheats.Connector(p.connector, p.config, p.will())
		}
	default:
		p.core, _, err = connector.OpenStandby(p.config, p.clock(), p.dataFolder())
	}
	return err
}

func (p *process) commitDelay(_ string, sending bool) time.Duration {
	if !sending {
		return 0
	}
	return p.slowCommit
}

func (p *process) will() cheats.Will {
	return cheats.Will{
		Seed:  p.rand.Uint64(),
		Wants: func() []cheats.How { return p.cheats },
		Decide: func(d cheats.Deed) {
			p.say("%s will %s on %.8s", p.Name, d.How, d.Payment)
			p.audit.deeds[deed{p.Name, d.Payment}] = d.How
			p.counts["cheats, "+string(d.How)]++
		},
		Count: func(string) {},
	}
}

// A fate is what a crash does to a disk.
type fate string

const (
	kept   fate = "kept"
	synced fate = "synced" // The machine lost power, and with it some or all that was not synced.
	old    fate = "old"    // It is back at its last backup.
	empty  fate = "empty"
)

// A disk is what outlasts a node's process.
type disk interface {
	backUp()
	crash(f fate, luck uint64)
}

func (s *spec) newDisk(role config.Role) disk {
	switch role {
	case config.Replica:
		d := &ledgerDisk{memdisk.New(), memdisk.New()}
		if s.powered {
			d.Disk = memdisk.Powered()
		}
		if err := ledger.MarkFirstStart(d.Disk, "/data"); err != nil {
			panic(err)
		}
		return d
	case config.Notary:
		return &notaryDisk{memstore.New(), memstore.New(), newFolder()}
	}
	return nil
}

// A ledgerDisk holds a replica's real files. Pebble has goroutines of its own,
// but what a core can read back does not depend on them.
type ledgerDisk struct {
	*memdisk.Disk
	backup *memdisk.Disk
}

func (d *ledgerDisk) backUp() { d.backup = d.CrashClone(vfs.CrashCloneCfg{}) }

// crash tears nothing: a replica writes and syncs in one job, which a kill runs or does not.
func (d *ledgerDisk) crash(f fate, _ uint64) {
	switch f {
	case kept:
		d.Disk = d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	case synced:
		d.Disk = d.CrashClone(vfs.CrashCloneCfg{})
	case old:
		d.Disk = d.backup.CrashClone(vfs.CrashCloneCfg{})
	case empty:
		d.Disk = memdisk.New()
	}
}

type notaryDisk struct {
	*memstore.Store
	backup *memstore.Store
	files  *ledgerDisk // Those beside the store.
}

func (d *notaryDisk) backUp() { d.backup = d.Synced(); d.files.backUp() }

func (d *notaryDisk) crash(f fate, luck uint64) {
	d.files.crash(f, luck)
	switch f {
	case synced:
		d.Store = d.Torn(luck)
	case old:
		d.Store = d.backup.Synced()
	case empty:
		d.Store = memstore.New()
	}
}
