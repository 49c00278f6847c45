package attacks_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// The same dust, for an account that is asked. Its holder waits until all of it is offered, and accepts it in batches, within its token's limits.
// Meanwhile one merchant on B accepts each honest offer at once, and another accepts automatically.
func TestDustThatIsAcceptedByHandCostsNobodyElseAPayment(t *testing.T) {
	slow.Timed(t)
	t.Run("control", func(t *testing.T) { dustByHand(t, 1, 0) })
	t.Run("long consents", func(t *testing.T) { dustByHand(t, protocol.MaxConsents, protocol.MaxPath) })
}

func dustByHand(t *testing.T, named, path int) {
	const third = `"ledgers": [{"id": "Z", "asset": "USD", "scale": 2, "replicas": 1, "customers": 1, "balance": 1, "trust": "all"},`
	n := start(t, strings.Replace(spec, `"ledgers": [`, third, 1), "H", "Z/wallet")
	a, b := must(n.Client("A")), must(n.Client("B"))
	must(0, b.SetAutoAccept(t.Context(), "B:3", true))

	// pay returns how long before the deadline the merchant's accept was answered with success, and how the payment ended.
	merchant := ownConnections(n.Directory.Member("B/wallet").API, must(b.Token(t.Context(), "B:1")))
	var accepted sync.Map
	events := must(merchant.Events(t.Context(), client.Now))
	defer events.Close()
	go func() {
		for e, err := events.Next(); err == nil; e, err = events.Next() {
			if p := e.Payment; p.State == client.Offered {
				go func() {
					if merchant.Accept(t.Context(), p.ID) == nil {
						accepted.Store(p.Memo, time.Until(p.Deadline))
					}
				}()
			}
		}
	}()
	pay := func(key, to string) (time.Duration, client.Payment) {
		o := client.Order{Key: key, Memo: key, Sender: "A:0", Receiver: to, Amount: 100, MaxCost: 200, Mode: client.Atomic, Deadline: time.Now().Add(4 * time.Second)}
		p, err := a.Pay(t.Context(), o)
		if err == nil {
			p, _ = a.Wait(t.Context(), o.Sender, o.Key)
		}
		early, _ := accepted.Load(key)
		left, _ := early.(time.Duration)
		return left, p
	}
	if _, p := pay("first", "B:1"); p.State != client.Paid { // Which also founds the committee, and shows B its charter.
		t.Fatalf("set-up: %+v", p)
	}

	own, committee := must(n.Config("H")), committeeOf(n, 4)
	h, postbox := newHolder(t.Context(), own), protocol.NewPostbox(must(n.Config("Z/wallet")).Key)
	must(0, h.mesh.Listen(own.Listen))
	defer h.mesh.StopListening()
	wallet, deadline := n.Directory.Member("B/wallet").Key, now().Add(5*time.Minute)
	requirements := slices.Repeat([]protocol.Requirement{{Connector: "H", Hash: protocol.Require(own.Key.Public(), protocol.Hash{1})}}, named)
	var consents []*protocol.Consented
	open := 0
	for i := range setting("DUST", 30_000) {
		d := protocol.Details{
			Sender: protocol.Address{Ledger: "Z", Account: "0"}, Receiver: protocol.Address{Ledger: "B", Account: "2"}, Amount: 1, Memo: fmt.Sprint(i),
		}
		p := &protocol.Prepare{Slot: protocol.Slot{Payer: "H", Key: protocol.KeyOf(d.Memo)}, Payee: "2", Amount: 1, Terms: protocol.Terms{
			Mode: protocol.Atomic, Committee: committee.ID(), Deadline: deadline, Receiver: wallet.Key(), Details: d.Digest(),
			Consents: protocol.ConsentsOf(protocol.HashesOf(requirements)),
		}}
		id := p.Terms.ID()
		letter := postbox.Seal(wallet, id, p.On("B"), &protocol.Invitation{Details: d, Ledgers: []string{"B"}, Requirements: requirements})
		p.Route = protocol.Route{Origin: "Z/wallet", Letters: [][]byte{letter}}

		m := &protocol.Consented{Payment: id, Consent: protocol.Consent{Key: own.Key.Public(), Link: protocol.Hash{1}}}
		m.Consent.Proof.Path = slices.Repeat([]protocol.Hash{{1}}, path)
		check, _ := m.Consent.Check(id)
		m.Consent.Proof.Signature = own.Key.Sign(check.Hash)

		open++
		h.ledgers.Of("B").Do(now(), p, func(r *protocol.Reply) {
			if open--; r.Refusal == protocol.OK {
				consents = append(consents, m)
			}
		})
		h.until(func() bool { return open < 200 })
	}
	h.until(func() bool { return open == 0 })
	if len(consents) < setting("DUST", 30_000) {
		t.Fatalf("set-up: only %d were parked", len(consents))
	}
	time.Sleep(2 * time.Second)

	holder := ownConnections(n.Directory.Member("B/wallet").API, must(b.Token(t.Context(), "B:2")))
	began, given := time.Now(), 0
	h.until(func() bool {
		for ; given < min(len(consents), int(2000*time.Since(began).Seconds())); given++ {
			h.mesh.Send("B/wallet", consents[given])
		}
		return given == len(consents) && time.Since(began) > time.Duration(len(consents)/2000+4)*time.Second
	})
	var ids []string
	for _, p := range must(b.Offers(t.Context())) {
		ids = append(ids, p.ID)
	}
	t.Logf("%d pieces are offered", len(ids))
	if _, p := pay("before", "B:3"); p.State != client.Paid {
		t.Fatalf("set-up: %+v", p)
	}

	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	var work sync.WaitGroup
	work.Go(func() {
		for some := range slices.Chunk(ids, client.MaxBatch) {
			if _, err := holder.Batch(ctx, client.Batch{Accept: some}); err != nil {
				t.Log(err)
			}
			time.Sleep(200 * time.Millisecond) // 5,000 a second, which is half of what the wallet allows.
		}
	})
	var mu sync.Mutex
	total, lost := map[string]int{}, map[string][]string{}
	for i, ticks := 0, time.Tick(125*time.Millisecond); ctx.Err() == nil; <-ticks {
		i++
		key, to := fmt.Sprint("honest", i), []string{"B:1", "B:3"}[i%2]
		work.Go(func() {
			left, p := pay(key, to)
			if to == "B:1" && left > 3*time.Second {
				to += ", accepted over 3 s early"
			}
			mu.Lock()
			defer mu.Unlock()
			if total[to]++; p.State != client.Paid {
				lost[to] = append(lost[to], fmt.Sprintf("%s: %v", p.State, p.Failure))
			}
		})
	}
	work.Wait()
	t.Logf("honest payments: %v; %d of the dust has been paid", total, must(b.Account(t.Context(), "B:2")).Available-1000000)
	for to, l := range lost {
		t.Errorf("to %s: %d of %d were not paid. The first was %s", to, len(l), total[to], l[0])
	}
}
