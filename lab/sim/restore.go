package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/restore/halt"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A disaster is a run in which ledgers are restored from backups, by the guide. The usual audit takes what
// is committed to stay, so it is off. The one in restore_audit.go reads the ledgers when all has ended.
type disaster struct {
	*plot
	confirmed  map[*order][]client.Payment // Each different answer of paid.
	received   map[*order][]client.State   // The outcomes that its receiver was told of.
	restored   []string
	struck     bool                        // A ledger has been destroyed.
	paidBefore map[protocol.PaymentID]bool // Its sender was told so before that.
	// These have the payments that either end was told were paid, and whose sender was told of a refund after the last restore.
	toldPaid     map[protocol.PaymentID]*order
	toldRefunded map[protocol.PaymentID]bool
	onceRefunded map[protocol.PaymentID]bool // A ledger has shown a universal hop of it as refunded, which a restore may since have lost.
	onceReplayed map[protocol.PaymentID]bool // A universal hop of it has been shown to its origin with no proof, while a restore was still to come.
	// waived says that an operator has opened a ledger without some connector. A final answer may then turn into paid.
	waived bool
	gone   *machine // A connector that never comes back, and so keeps what it was paid.

	reconciled protocol.Instant // Since when every ledger has been seen open, and every connector that is not gone finished.

	unaudited bool // A test has its own verdict, since somebody cheats.
}

// RunRestore plays one seed in which one or two ledgers lose their latest changes.
func RunRestore(seed uint64, trace io.Writer) Result {
	return runRestore(seed, trace, false, (*plot).drawSpec)
}

func runRestore(seed uint64, trace io.Writer, forgetful bool, drawSpec func(*plot) *spec) Result {
	return playDisaster(seed, trace, func(d *disaster) {
		d.span, d.parallel = d.between(3*time.Second, 8*time.Second), d.oneIn(3)
		s := drawSpec(d.plot)
		d.uniform, s.autoAccept = true, false
		if forgetful {
			d.drawHorizon(s)
		}
		everybody := trust{s.notaries, (len(s.notaries) - 1) / 3}
		for i := range s.ledgers {
			s.ledgers[i].trust = everybody
		}
		for i := range s.connectors {
			s.connectors[i].trust = everybody
		}
		d.open(s)
		d.runUntil(d.now.Add(warmUp))
		d.openForBusiness()
		if d.parallel { // Wallets lock in parallel only where that saves time.
			for _, l := range s.ledgers {
				d.slowCommits(60*ms, l.id)
			}
		}
		d.drawTraffic()
		d.drawRestores()
		d.drawAbsences()
	})
}

func playDisaster(seed uint64, trace io.Writer, draw func(*disaster)) (result Result) {
	d := &disaster{plot: &plot{world: newWorld(rand.New(rand.NewPCG(seed, 0)), trace), weather: rough}, confirmed: map[*order][]client.Payment{}}
	d.remits = seed/Remittances == 1
	d.received = map[*order][]client.State{}
	d.toldPaid, d.toldRefunded = map[protocol.PaymentID]*order{}, map[protocol.PaymentID]bool{}
	d.onceRefunded, d.onceReplayed = map[protocol.PaymentID]bool{}, map[protocol.PaymentID]bool{}
	d.disaster, d.paidBefore = d, map[protocol.PaymentID]bool{}
	defer func() {
		result = Result{Seed: seed, Err: asError(recover()), Digest: d.digest.Sum64(), Counts: d.counts}
		d.close()
	}()
	draw(d)
	d.runUntil(d.end)
	if !d.unaudited {
		d.finish()
		d.countArchived()
	}
	return result
}

// at does something after a while, and before the run may end.
func (d *disaster) at(wait time.Duration, do func()) {
	d.end = max(d.end, d.now.Add(wait))
	d.after(wait, do)
}

func (d *disaster) drawTraffic() {
	ledgers := d.spec.ledgers
	address := func(l ledgerSpec) string { return fmt.Sprintf("%s:%d", l.id, d.rand.IntN(customers)) }
	for i := range 10 + d.rand.IntN(25) {
		start, from, to := d.between(0, d.span), ledgers[0], ledgers[len(ledgers)-1]
		if d.oneIn(3) {
			from, to = pick(d.world, ledgers), pick(d.world, ledgers)
		}
		left, key := pick(d.world, []time.Duration{2 * time.Second, 6 * time.Second, 20 * time.Second}), fmt.Sprint("p", i)
		o := &order{action: workload.Accept, Order: client.Order{
			Key: key, Memo: key, Sender: address(from), Receiver: address(to), Amount: 100 + d.rand.Int64N(900), MaxCost: 5000,
			Mode: pick(d.world, []client.Mode{client.Atomic, client.Universal}), Deadline: d.now.Add(start + left).Time(),
		}}
		switch d.rand.IntN(8) {
		case 0:
			o.action, o.wait = workload.Decline, d.between(0, 2*time.Second)
		case 1, 2:
			o.wait = d.between(0, left)
		case 3:
			o.Deadline = time.Time{}
		}
		if d.drawOptions(o); o.Sender == o.Receiver {
			continue
		}
		d.orders, d.byKey[key] = append(d.orders, o), o
		d.at(start, func() { d.order(o) })
		for range d.rand.IntN(3) {
			d.at(start+d.between(0, 15*time.Second), func() { d.order(o) })
		}
	}
}

// order sends one, and again after each error or crash, until it has a final answer.
func (d *disaster) order(o *order) {
	o.waiting++
	d.walletFor(o.Sender).call(func(p *process, core *wallet.Wallet) {
		over := false
		end := func(again bool) {
			if !over {
				over = true
				d.after(200*ms, func() {
					if o.waiting--; again {
						d.order(o)
					}
				})
			}
		}
		p.hangUps = append(p.hangUps, func() { end(true) })
		refusal := core.Pay(o.worded(o.Order), func(_ client.Payment, refusal *client.Error) {
			if refusal != nil {
				end(true)
				return
			}
			p.post(wallet.Call(func(core *wallet.Wallet) {
				core.Payment(o.Sender, o.Key, true, func(final client.Payment, refusal *client.Error) {
					if refusal == nil {
						d.told(o, final)
					}
					end(refusal != nil)
				})
			}))
		})
		if refusal != nil {
			end(true)
		}
	})
}

func (d *disaster) drawRestores() {
	first := d.between(d.span/3, d.span)
	for n := pick(d.world, []int{1, 1, 2, 2}); n > 0; n-- {
		id, down := pick(d.world, d.spec.ledgers).id, first+pick(d.world, []time.Duration{0, 0, d.between(0, 4*time.Second)})
		if !slices.Contains(d.restored, id) {
			d.lose(id, d.between(0, down), down, pick(d.world, []time.Duration{200 * ms, 2 * time.Second, 12 * time.Second}))
		}
	}
}

// lose backs a ledger up at one time, destroys it at a later one, and restores it after an outage.
func (d *disaster) lose(id string, backUp, down, outage time.Duration) {
	var restore func()
	d.restored = append(d.restored, id)
	d.at(backUp, func() { restore = d.backUp(id) })
	d.at(down+1, func() { d.destroy(id) })
	d.at(down+outage, func() { restore() })
}

func (d *disaster) destroy(id string) {
	d.struck = true
	for _, m := range d.replicas(id) {
		m.kill(empty)
	}
}

func (d *disaster) backUp(id string) (restore func()) {
	d.say("%s is backed up", id)
	copied := d.leader(id)
	backup := copied.disk.(*ledgerDisk).CrashClone(vfs.CrashCloneCfg{})
	return func() {
		copied.disk.(*ledgerDisk).Disk = backup
		era, err := ledger.Restore(copied.config, backup, ledger.RestoreOptions{Now: copied.clock(), Seed: keyOf(fmt.Sprint(id, d.now)).Public()})
		if err != nil {
			d.breach("a backup can be restored", "%s: %v", id, err)
		}
		d.say("%s is restored, and has lost all since %.6f", id, era.Kept.Time.Sub(epoch).Seconds())
		d.counts["restores"]++
		for _, m := range d.replicas(id) {
			m.term = 0
			m.start()
		}
		d.confirm(id, era.ID)
	}
}

// confirm is the provider's word that money may leave in an era. It is given as soon as the wallet will take it.
func (d *disaster) confirm(ledger string, era protocol.EraID) {
	lifted := false
	var try func()
	try = func() {
		if lifted {
			return
		}
		d.after(200*ms, try)
		d.walletFor(ledger + ":0").call(func(_ *process, core *wallet.Wallet) {
			if rows := core.Rows(); !lifted && bytes.HasPrefix(rows.Peek().Loss(), era[:]) {
				rows.Update(halt.Lift, func(err error) { lifted = lifted || err == nil })
			}
		})
	}
	try()
}

// drawAbsences has connectors and wallets lose their memory, and may keep a connector away until it is waived.
func (d *disaster) drawAbsences() {
	for range d.rand.IntN(4) {
		m, at := pick(d.world, slices.Concat(d.all(config.Connector), d.all(config.Wallet))), d.between(d.span/3, d.end.Sub(d.now))
		d.at(at, func() {
			if m.process != nil {
				m.kill(kept)
				d.after(d.between(0, 300*ms), func() {
					if m != d.gone {
						m.start()
					}
				})
			}
		})
	}
	if !d.oneIn(5) || len(d.spec.paired) > 0 {
		return
	}
	away := pick(d.world, d.all(config.Connector))
	d.keepAway(away, d.between(d.span/3, d.span), d.end.Sub(d.now)+3*time.Second)
	if d.oneIn(2) {
		d.at(d.end.Sub(d.now)+d.between(time.Second, 10*time.Second), func() {
			d.gone = nil
			away.start()
		})
	}
}

// keepAway kills a connector at one time, and has each restored ledger's operator waive it, and the keys that it may hide, at a later one.
func (d *disaster) keepAway(away *machine, from, waive time.Duration) {
	d.at(from, func() {
		d.gone, d.waived = away, true
		away.kill(kept)
	})
	d.at(waive, func() {
		for _, id := range d.restored {
			d.command(id, &protocol.GetBreaks{}, func(r *protocol.Reply) {
				d.command(id, &protocol.Waive{Era: r.Body.(*protocol.Breaks).Era, Connector: away.Name}, nil)
				d.command(id, &protocol.Waive{Era: r.Body.(*protocol.Breaks).Era, Connector: restore.UnknownKeys}, nil)
				d.counts["waivers"]++
			})
		}
	})
}

// command is the operator's.
func (d *disaster) command(ledger string, body wire.Value, done func(*protocol.Reply)) {
	d.audit.ledgers.Of(ledger).Do(d.now, body, done)
	d.named[operator].process.roundBy(d.now)
}

// do waits for the answer to a command.
func (d *disaster) do(ledger string, body wire.Value) (reply *protocol.Reply) {
	d.command(ledger, body, func(r *protocol.Reply) { reply = r })
	if !d.await(recovery, func() bool { return reply != nil }) {
		d.breach("a restored ledger serves", "%s does not answer a %T", ledger, body)
	}
	return reply
}
