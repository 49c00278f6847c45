package bank

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/lab/banks"
	"example.com/relay/protocol"
)

// A crash has cut the first call short, so only the core has a record of it.
func TestARepeatWhoseSendersDataHasChangedIsNotToldThatItsKeyIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(banks.NewMemory(map[string]int64{"2541": 1000}), alwaysInTurn{}, nil, "A", Pool{"254"})
		ctx, stop := context.WithCancel(t.Context())
		var parts sync.WaitGroup
		defer parts.Wait()
		defer stop()
		parts.Go(func() { d.ask(ctx) })
		parts.Go(func() { d.judgeClashes(ctx) })
		deadline := time.Now().Add(time.Minute)
		for _, step := range []struct {
			key, originator string
			amount          int64
			want            protocol.Refusal
		}{
			{"rent", "Amina", 100, protocol.OK},
			{"gas", "Amina", 50, protocol.OK},
			{"rent", "Otieno", 100, customer.OriginatorChanged},
			{"gas", "", 50, customer.OriginatorChanged},
			{"rent", "Otieno", 50, protocol.KeyReused},
			{"rent", "Amina", 50, protocol.KeyReused},
			{"rent", "Amina", 100, protocol.OK},
		} {
			o := &client.Order{Key: step.key, Sender: "A:2541", Receiver: "B:1", Amount: step.amount, MaxCost: step.amount, Deadline: deadline}
			decided := make(chan protocol.Refusal, 1)
			d.approve(wallet.Approval{Order: o, Originator: step.originator, Decide: func(r protocol.Refusal) { decided <- r }})
			if got := <-decided; got != step.want {
				t.Errorf("%+v gets %q", step, got)
			}
		}
	})
}
