package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/lab/workload"
)

// Only a connector has the signature. It cannot date that, so the sender's operator must agree to the charge, as the audit's does.
func TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets(t *testing.T) {
	slow.Medium(t)
	for _, outage := range []time.Duration{time.Second, 2 * time.Minute} {
		for _, route := range []string{"AB", "ABC"} {
			d, counts := flight{ledgers: "ABC", answer: 2 * time.Second}.play(t, func(d *disaster) {
				d.keepsFiles, d.orders[0].Receiver = true, route[len(route)-1:]+":2"
				for _, id := range route {
					d.lose(string(id), 2500*ms, 4*time.Second, outage)
				}
				d.at(4500*ms, func() {
					for _, m := range d.all(config.Wallet) {
						startEmpty(m)
					}
					for _, m := range d.all(config.Connector) {
						m.kill(kept)
						m.start()
					}
				})
				d.runUntil(d.now.Add(outage + 30*time.Second))
			})
			told, answers := d.received[d.orders[0]], d.confirmed[d.orders[0]]
			if len(answers) != 1 || counts["orders, paid"] != 1 || counts["confirmed payments with no surviving hop"]+counts["doubts ended"] > 0 || slices.Contains(told, client.Refunded) {
				t.Errorf("over %s, after %v, the receiver has been told %v, and the run had %v", route, outage, told, counts)
			}
		}
	}
}

func TestAPaidPaymentOutlastsARestoreOfAllItsLedgersWhileAWalletsDiskDoes(t *testing.T) {
	slow.Medium(t)
	restart := func(disk fate) func(*disaster) {
		return func(d *disaster) {
			d.at(6500*ms, func() {
				for _, m := range d.all(config.Wallet) {
					m.kill(disk)
					m.start()
				}
			})
		}
	}
	for _, route := range []string{"A", "AB", "ABC"} {
		for name, faults := range map[string]func(*disaster){
			"a restart":   restart(kept),
			"a power cut": restart(synced),
			"a takeover": func(d *disaster) {
				d.at(6*time.Second, func() {
					d.walletFor("A:1").active().kill(empty)
					startEmpty(d.named["B/wallet"])
					startEmpty(d.named["C/wallet"])
				})
			},
			"a payment while the origin is down": func(d *disaster) {
				if route != "A" {
					d.away("A/wallet", 2700*ms, 4*time.Second)
				}
				d.at(6500*ms, func() {
					d.named["A/wallet"].kill(kept)
					d.named["A/wallet"].start()
					startEmpty(d.named["B/wallet"])
					startEmpty(d.named["C/wallet"])
				})
			},
		} {
			t.Run(route+" "+name, func(t *testing.T) {
				f := flight{ledgers: "ABC", answer: 2 * time.Second}
				if name == "a takeover" {
					f.paired = []string{"A/wallet"}
				}
				d, counts := f.play(t, func(d *disaster) {
					d.keepsFiles, d.orders[0].Receiver = true, route[len(route)-1:]+":2"
					for _, id := range route {
						d.lose(string(id), 2500*ms, 6*time.Second, time.Second)
					}
					faults(d)
					d.runUntil(d.now.Add(30 * time.Second))
				})
				told := d.received[d.orders[0]]
				if !slices.Contains(told, client.Paid) || slices.Contains(told, client.Refunded) {
					t.Errorf("the receiver is told %v", told)
				}
				paidOnce(t, counts, d.confirmed[d.orders[0]])
			})
		}
	}
}

func TestAnOrderWhoseEndIsLostForGoodSaysSo(t *testing.T) {
	o := restoreLocalOffer(t, workload.Accept, 20*time.Second, func(d *disaster) { d.forgetAll(4500 * ms) })
	if why := o.answer.Failure; why == nil || why.Code != string(customer.LostInRestore) {
		t.Errorf("it ends as %+v", why)
	}
}

func TestAReceiverKeepsAPaymentThoughBothWalletsRestartAsItsLedgerIsLost(t *testing.T) {
	for _, loss := range [][2]string{{"AB", "B"}, {"ABC", "BC"}} {
		d, counts := flight{ledgers: loss[0], lost: loss[1], answer: 100 * ms, down: 200 * ms, outage: time.Minute}.play(t, func(d *disaster) {
			d.keepsFiles = true
			d.at(time.Second+90*ms, d.named["c1"].pause)
			d.at(time.Second+200*ms, func() {
				for _, m := range append(d.all(config.Wallet), d.all(config.Connector)...) {
					m.kill(kept)
					m.start()
				}
			})
		})
		paidOnce(t, counts, d.confirmed[d.orders[0]])
	}
}
