package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/admission"
)

func TestOnlyALargeBatchIsRefusedUnread(t *testing.T) {
	order := client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200}
	for orders, refused := range map[int]bool{1: false, 10: false, 100: true} {
		body, err := json.Marshal(client.Batch{Orders: slices.Repeat([]client.Order{order}, orders)})
		if err != nil {
			t.Fatal(err)
		}
		if err := shedUnread(body, 2, admission.Swamped); refused != (err != nil) {
			t.Errorf("a batch of %d, beside another, gets %v", orders, err)
		}
		if err := shedUnread(body, 2, admission.Overloaded); err != nil {
			t.Errorf("a wallet that has time to tell its quiet customers from the others says %v", err)
		}
	}
}

func TestOneAccountCannotTakeAllTheReadsOfStatus(t *testing.T) {
	const now, window = 1e15, 800
	var p polls
	turns := func(account func(int) string) (n int) {
		for i := range 1000 {
			if _, ok := p.turn(now, account(i), window); ok {
				n++
			}
		}
		return n
	}
	loud := turns(func(int) string { return "A:loud" })
	if wait, ok := p.turn(now, "A:quiet", window); loud != 2*accountPolls || wait > 0 || !ok {
		t.Errorf("one account had %d turns, and another waits %v", loud, wait)
	}
	if all := loud + 1 + turns(func(i int) string { return fmt.Sprint("A:", i) }); all != 2*leastPolls+window/placesPerPoll {
		t.Errorf("there were %d turns in a burst and a second", all)
	}
}
