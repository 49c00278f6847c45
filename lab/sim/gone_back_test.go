package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// repeatOnAnOldDisk puts A's disk back to before a payment, and repeats its order while c0, the only caller that saw it, is paused.
// Any other members that are named lose their disks too.
func (d *disaster) repeatOnAnOldDisk(mode client.Mode, forgetful ...string) *order {
	d.unaudited = true // The audit allows no key to pay twice.
	a, witness := d.named["A/0"], d.named["c0"]
	disk, pass := a.disk.(*ledgerDisk), func(wait time.Duration) { d.runUntil(d.now.Add(wait)) }
	old := disk.CrashClone(vfs.CrashCloneCfg{})
	o := d.send(time.Second, mode, workload.Accept, time.Minute)
	o.Receiver = "B:1"
	pass(6 * time.Second)
	witness.pause()
	a.kill(kept)
	disk.Disk, a.term = old, 0
	for _, name := range append(forgetful, "A/wallet", "dear", operator) {
		d.named[name].kill(empty)
		d.named[name].start()
	}
	a.start()
	pass(5 * time.Second)
	d.order(o)
	pass(20 * time.Second)
	return o
}

// A's disk goes back with no restore, its wallet, one connector and all its registrars lose their heads, and the
// other connector, which alone remembers the payment, is frozen. Nothing that is up can tell that from a power cut.
func TestARepeatThatPaysWhileEveryWitnessIsDownIsListedOnceOneReturns(t *testing.T) {
	for _, mode := range bothModes {
		rehearse(t, func(d *disaster) {
			o, a, witness := d.repeatOnAnOldDisk(mode, "N0", "N1", "N2", "N3"), d.named["A/0"], d.named["c0"]
			pass := func(wait time.Duration) { d.runUntil(d.now.Add(wait)) }
			paid := d.confirmed[o]
			if len(paid) != 2 || paid[0].ID == paid[1].ID {
				t.Fatalf("set-up: in %s mode the order has paid %d times", mode, len(paid))
			}

			witness.resume()
			pass(5 * time.Second)
			if by := a.process.replica.Status().HaltedBy; by != "c0" {
				t.Fatalf("in %s mode the witness is back, and the ledger is stopped by %q", mode, by)
			}

			d.lose("A", 0, 0, time.Second) // From the stopped ledger's own disk.
			pass(30 * time.Second)
			breaks := d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Breaks
			if !slices.ContainsFunc(breaks, func(b protocol.Break) bool {
				return b.Payment.String() == paid[0].ID && b.Payee == "c0" && int64(b.Amount) == paid[0].Cost && b.Cause == protocol.KeyReused && !b.Closed
			}) {
				t.Errorf("in %s mode the first payment is not listed as one whose key has paid again: %+v", mode, breaks)
			}
			d.order(o)
			if pass(10 * time.Second); len(d.confirmed[o]) != 2 || o.answer.State != client.Paid {
				t.Errorf("in %s mode a third order is %s, and has paid %d times", mode, o.answer.State, len(d.confirmed[o]))
			}
		})
	}
}
