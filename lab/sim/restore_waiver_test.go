package sim

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// Only the waived connectors can show the payment. Its repeat could go by their rival.
func TestARepeatAfterAWaiverWaitsForTheConnectorAndPaysOnce(t *testing.T) {
	for _, mode := range bothModes {
		var run *disaster
		counts := rehearse(t, func(d *disaster) {
			o := d.send(time.Second, mode, workload.Accept, time.Minute)
			o.Receiver, run = "B:1", d
			d.lose("A", 0, 4*time.Second, time.Second)
			d.at(4500*ms, func() { d.named["c0"].kill(kept) })
			d.runUntil(d.now.Add(8 * time.Second))
			d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
			d.at(3*time.Second, func() { d.order(o) })
			d.runUntil(d.now.Add(20 * time.Second))
			d.named["c0"].start()
		})
		paidOnce(t, counts, run.confirmed[run.orders[0]])
	}
}

func TestAnOrderWhoseKeyIsInDoubtIsToldWhy(t *testing.T) {
	rehearse(t, func(d *disaster) {
		d.lose("A", 0, 4*time.Second, time.Second)
		d.at(4500*ms, func() { d.named["c0"].kill(kept) })
		d.runUntil(d.now.Add(8 * time.Second))
		d.do("A", &protocol.Waive{Era: d.do("A", &protocol.GetBreaks{}).Body.(*protocol.Breaks).Era, Connector: "c0"})
		d.runUntil(d.now.Add(3 * time.Second))
		var told *client.Error
		d.walletFor("A:1").call(func(_ *process, core *wallet.Wallet) {
			told = core.Pay(client.Order{Key: "rent", Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1}, func(_ client.Payment, refusal *client.Error) { told = refusal })
		})
		if d.runUntil(d.now.Add(5 * time.Second)); told == nil || !strings.Contains(told.Message, "restore") {
			t.Errorf("it is told: %v", told)
		}
		told = nil
		d.walletFor("A:1").call(func(_ *process, core *wallet.Wallet) {
			core.Payment("A:1", "rent", false, func(_ client.Payment, refusal *client.Error) { told = refusal })
		})
		if d.runUntil(d.now.Add(time.Second)); told == nil || !strings.Contains(told.Message, "restore") {
			t.Errorf("a read of the key is told: %v", told)
		}
		d.named["c0"].start()
	})
}
