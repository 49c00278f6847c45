package api

import (
	"encoding/json"
	"slices"
	"testing"

	"example.com/relay/client"
)

func TestOnlyALargeBatchIsRefusedUnread(t *testing.T) {
	order := client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200}
	for orders, refused := range map[int]bool{1: false, 10: false, 100: true} {
		body, err := json.Marshal(client.Batch{Orders: slices.Repeat([]client.Order{order}, orders)})
		if err != nil {
			t.Fatal(err)
		}
		if err := shedUnread(body, 2, shedLag); refused != (err != nil) {
			t.Errorf("a batch of %d, beside another, gets %v", orders, err)
		}
	}
}
