package bank

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
)

// A ponderer leaves every call pending until some time.
type ponderer struct {
	banking.Core
	until time.Time
}

func (p ponderer) Do(_ context.Context, calls []banking.Call) (answers []banking.Answer, _ error) {
	state := banking.Approved
	if time.Now().Before(p.until) {
		state = banking.Pending
	}
	for range calls {
		answers = append(answers, banking.Answer{State: state})
	}
	return answers, nil
}

type alwaysInTurn struct{ Wallet }

func (alwaysInTurn) InTurn(_ context.Context, f func()) error { f(); return nil }

func TestAPendingScreeningOfCashIsGivenTenSeconds(t *testing.T) {
	for takes, approved := range map[time.Duration]bool{9 * time.Second: true, 11 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			d := New(ponderer{until: time.Now().Add(takes)}, alwaysInTurn{}, nil, "A", nil)
			go d.ask(t.Context())
			if err := d.ScreenCash(t.Context(), "1", true, client.Cash{Key: "slip", Amount: 5}); (err == nil) != approved {
				t.Errorf("a screening that takes %v ends with %v", takes, err)
			}
		})
	}
}
