package bank_test

import (
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/examples/bank/books"
)

func TestAnOrderThatWaitedIsScreenedBeforeItLocks(t *testing.T) {
	w := newWorld(t)
	w.b.With(func(r *books.Round) { r.Watched = []string{"Trudy"} })
	w.Stop("B/wallet")
	watched, sound := order("watched", "A:1", "B:1", 100), order("sound", "A:1", "B:1", 100)
	watched.Parties, watched.Deadline, sound.Deadline = client.Parties(`{"name":"Trudy"}`), time.Now().Add(5*time.Minute), time.Now().Add(5*time.Minute)
	w.Stop("A/wallet")
	w.Wipe("A/wallet")
	w.Start("A/wallet")
	w.Eventually("the orders to be taken", func() bool {
		result, err := w.Wallet("A").Batch(t.Context(), client.Batch{Orders: []client.Order{watched, sound}})
		return err == nil && len(result.Orders) == 0
	})
	w.Nodes["B/wallet"].Config.Bank.Screen = true
	w.Start("B/wallet")
	w.end(watched, "refused declined")
	w.end(sound, "paid")
}
