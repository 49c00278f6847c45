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

func TestALoudSenderLeavesRoomForAQuietOneUnderTheSameToken(t *testing.T) {
	var room waitingRoom
	loud, quiet := []client.Order{{Sender: "A:1"}}, []client.Order{{Sender: "A:2"}}
	seated := 0
	for room.enter(loud) {
		seated++
	}
	if seated != fewOrders || room.enter(slices.Concat(quiet, loud)) || room.orders.Total() != seated {
		t.Errorf("the loud sender has %d places, and all have %d", seated, room.orders.Total())
	}
	if !room.enter(quiet) {
		t.Error("the quiet sender has no place")
	}
	room.leave(loud)
	if !room.enter(loud) {
		t.Error("a place that was left is not free")
	}
}
