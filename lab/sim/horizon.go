package sim

import (
	"io"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// RunHorizon plays one seed in which ledgers forget within seconds, and some nodes are away for longer than that.
// When all has ended and been archived, every order is repeated, and must get the answer that it had.
func RunHorizon(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(p *plot) {
		p.weather = pick(p.world, []weather{calm, rough, storm, storm, storm, storm})
		p.listener = p.spring
		s := p.drawSpec()
		p.drawHorizon(s)
		p.open(s)
		p.runUntil(p.now.Add(warmUp))
		p.openForBusiness()
		p.drawCheats()
		p.drawFaults()
		p.drawOrders()
		p.drawLongAbsences()
		p.runUntil(p.end)
		p.audit.settle()
		p.runUntil(max(p.now, p.audit.lastDue()).Add(4 * s.horizon))
		for _, o := range p.orders {
			p.place(o, o.asked[len(o.asked)-1])
		}
		p.countArchived()
	})
}

// RunRestoreBeyondHorizon is RunRestore with backups that may be several horizons old.
func RunRestoreBeyondHorizon(seed uint64, trace io.Writer) Result {
	return runRestore(seed, trace, true, (*plot).drawSpec)
}

func (p *plot) drawHorizon(s *spec) {
	s.horizon, p.span = pick(p.world, []time.Duration{time.Second, time.Second, 3 * time.Second}), p.between(8*time.Second, 30*time.Second)
}

func (p *plot) drawLongAbsences() {
	if p.weather != storm {
		return
	}
	for range 1 + p.rand.IntN(3) {
		m := pick(p.world, slices.Concat(p.all(config.Wallet), p.all(config.Connector), p.all(config.Replica)))
		away := []*machine{m}
		if m.Role == config.Replica && p.oneIn(2) {
			away = p.replicas(m.Ledger)
		}
		p.during(30*time.Second, away, pick(p.world, []func() func(){
			func() func() { return p.crash(synced, away...) },
			func() func() { return p.freeze(m) },
			func() func() { return p.partition(away, p.others(away...), false) },
		}))
	}
}

// awaitsArchive reports whether a refusal may come of a replica that has yet to fetch some volumes. The order is then sent again, and must get its answer in the end.
func (w *world) awaitsArchive(o *order, refusal *client.Error) bool {
	why := protocol.Refusal(refusal.Code)
	return w.spec.horizon != 0 && w.audit.untimely && (why == protocol.Archived || why == protocol.TooOld && len(o.slots) > 0)
}

// comesTooLate reports whether a refusal is the right one for a key that never reached its ledger within the horizon.
func (w *world) comesTooLate(o *order, refusal *client.Error) bool {
	made := protocol.SlotOf("", o.Key).Time
	return w.spec.horizon != 0 && refusal.Code == string(protocol.TooOld) && len(o.slots) == 0 && made != 0 && (w.now+w.audit.maxSkew).Sub(made) >= w.spec.horizon
}

func (w *world) countArchived() {
	for _, m := range w.all(config.Replica) {
		if m.process != nil && m.process.replica.Status().Archived > 0 {
			w.counts["replicas that have archived"]++
		}
	}
}
