package sim

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/lab/cost"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// Meter plays payments of four hops, 12,500 a second, hop by hop on a calm network, and charges them to a meter. All must be paid.
func Meter(meter *cost.Meter, seed uint64, mode client.Mode, payments int) error {
	return play(seed, nil, func(p *plot) {
		p.weather = calm
		p.open(meteredSpec())
		p.runUntil(p.now.Add(warmUp))
		p.pour(mode, 200) // These make the links and found the committee.
		p.meter = meter
		p.pour(mode, payments)
		meter.Only = config.Notary
		p.runUntil(p.now.Add(logged))
		meter.Only = ""
		p.meter = nil
	}).Err
}

// An unbilledDisk charges nobody for the memory in which it keeps a replica's log and history. That grows by steps, so it
// would be half of all that a ledger allocates, and differ by a fifth between seeds.
type unbilledDisk struct {
	vfs.FS
	world *world
}

func (d unbilledDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return unbilledFile{f, d.world}, nil
}

type unbilledFile struct {
	vfs.File
	world *world
}

// WriteAt is called only by the replica's jobs, and never by Pebble's goroutines.
func (f unbilledFile) WriteAt(data []byte, at int64) (int, error) {
	defer f.world.meter.Charge(f.world.meter.Charge(""))
	return f.File.WriteAt(data, at)
}

// logged is how long after a payment its notaries may take to log it.
const logged = 1500 * ms

func meteredSpec() *spec {
	s := &spec{
		bounds:   protocol.Bounds{Message: 100 * ms, Commit: 250 * ms, Failover: 1500 * ms, Skew: 50 * ms},
		downtime: time.Second, latency: ms / 4, sync: ms, block: 60 * ms, pace: 3 * ms, powered: true, honest: true,
		notaries: []string{"N0", "N1", "N2", "N3"},
	}
	all := trust{s.notaries, 1}
	for i, id := range []string{"A", "B", "C", "D"} {
		s.ledgers = append(s.ledgers, ledgerSpec{id: id, replicas: 3, trust: all})
		if i > 0 {
			s.connectors = append(s.connectors, connectorSpec{
				name: fmt.Sprint("c", i), ledgers: []string{s.ledgers[i-1].id, id}, trust: all, rate: [2]uint64{1, 1}, fee: 1, money: 1_000_000_000,
			})
		}
	}
	return s
}

// pour orders payments from each end of the chain to the other, and returns when the last has been answered.
func (p *plot) pour(mode client.Mode, payments int) {
	first := len(p.orders)
	for i := first; i < first+payments; i++ {
		at, ends := p.now.Time().UnixMilli(), []string{"A", "D"}
		key := fmt.Sprintf("%08x-%04x-7000-8000-%012x", at>>16, at&0xffff, i)
		o := &order{action: workload.Accept, sure: true, Order: client.Order{
			Key: key, Memo: key, Sender: fmt.Sprintf("%s:%d", ends[i%2], i%customers), Receiver: fmt.Sprintf("%s:%d", ends[1-i%2], i/2%customers),
			Amount: int64(10 + i%10), MaxCost: 100, Mode: mode, Deadline: p.now.Add(5 * time.Second).Time(),
		}}
		p.place(o, o.Order)
		p.runUntil(p.now.Add(80 * time.Microsecond))
	}
	for _, o := range p.orders[first:] {
		p.await(recovery, func() bool { return o.waiting == 0 })
	}
}

// commandsIn counts what a message asks a ledger to log.
func commandsIn(m wire.Value) int {
	if r, ok := m.(*protocol.Request); ok {
		switch r.Body.(type) {
		case *protocol.Prepare, *protocol.Void, *protocol.Claim, *protocol.HandBack, *protocol.Bar, *protocol.Receive, *protocol.Write:
			return 1
		}
	}
	return 0
}
