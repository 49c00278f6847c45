package hubs

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

// The order's caller is gone before it is answered, so the wallet has it only in memory, and carries it on.
func TestAnApprovedOrderThatHasYetToLockOutlivesTheDatabase(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	g := w.a.gateways[0]
	uetr, message := transfer()
	var letGo func()
	lost := make(chan struct{})
	lose := sync.OnceFunc(func() {
		_, letGo = w.b.fromWallet.holds(`"do":"look_up"`, isotest.Creditor)
		g.kill()
		close(lost)
	})
	w.a.fromWallet.set(func(_ context.Context, request string, answered bool) bool {
		if answered && hasAll(request, []string{`"do":"reserve"`, uetr}) {
			lose()
		}
		return false
	})
	w.a.sendOnce(message)
	w.await("the reserve", lost)
	w.check(w.a.sql(`DROP TABLE book, payments, ends, entries`))
	g.start("--rebuild")
	first := isotest.Outcome(w.a.send(isotest.Enquiry(uetr)))
	letGo()
	p, err := w.a.wallet().Wait(t.Context(), "A:"+isotest.Debtor, uetr)
	w.check(err)
	if first != "PDNG" && p.State == client.Paid {
		t.Fatalf("the hub is told %s, and then the wallet pays", first)
	}
	w.audit()
	if last := isotest.Outcome(w.a.send(isotest.Enquiry(uetr))); (last == "ACSC") != (p.State == client.Paid) {
		t.Errorf("the hub is told %s of a payment that is %s", last, p.State)
	}
}

// sendOnce does not mind if the gateway dies before it answers.
func (b *bank) sendOnce(message string) {
	read(b.asHub.Post(b.url+"/messages", "application/xml", strings.NewReader(message)))
}

func TestAGatewayStartsHoweverManyOtherPaymentsArePending(t *testing.T) {
	slow.Heavy(t)
	w := newWorld(t, options{})
	wallet := w.a.wallet()
	w.check(wallet.SetAutoAccept(t.Context(), "A:3", false))
	deadline := time.Now().Add(290 * time.Second)
	for n := 0; n <= client.MaxUnderWay; n += 100 {
		var batch client.Batch
		for i := range 100 {
			batch.Orders = append(batch.Orders, client.Order{Key: fmt.Sprint(n + i), Sender: fmt.Sprint("A:", i%3), Receiver: "A:3", Amount: 1, MaxCost: 1, Deadline: deadline})
		}
		w.eventually(func() error {
			result, err := wallet.Batch(t.Context(), batch)
			if err == nil && len(result.Orders) > 0 {
				err = fmt.Errorf("%d of a batch are refused", len(result.Orders))
			}
			return err
		})
	}
	w.a.gateways[0].restart()
	w.a.ready()
	if list, err := wallet.UnderWay(t.Context(), ""); err != nil || list.Count <= client.MaxUnderWay {
		t.Fatalf("the gateway is ready only with %d payments pending (%v)", list.Count, err)
	}
	_, message := transfer()
	w.a.end(message, "ACSC")
}
