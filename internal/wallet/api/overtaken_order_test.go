package api_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// A wallet cannot tell this from a pause in which its standby took over, and refused the order.
func TestAConfirmationRevivesNoOrderFromBeforeTheRestore(t *testing.T) {
	n := pocket.New(t, local.Options{AutoAccept: true})
	a, backup := n.Wallet("A"), n.Backup("A/0")
	n.Stop("B/wallet")
	n.Eventually("the link to end", func() bool { info, _ := a.Info(t.Context()); return info.Unheard > 0 })
	o := client.Order{Key: "k", Sender: "A:1", Receiver: "B:1", Amount: 10, MaxCost: 100, Deadline: time.Now().Add(5 * time.Minute)}
	_, err := a.Batch(t.Context(), client.Batch{Orders: []client.Order{o}})
	n.Check(err)
	n.Stop("A/0")
	n.Restore("A/0", backup)
	n.Start("A/0")
	n.LiftHalt("A")
	n.Start("B/wallet")
	if p, err := a.Wait(t.Context(), o.Sender, o.Key); p.Failure == nil || p.Failure.Code != "halted" {
		t.Errorf("it is %s (%v, %v)", p.State, p.Failure, err)
	}
}
