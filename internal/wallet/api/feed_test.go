package api

import (
	"fmt"
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
)

// crowd has customers open all the streams that they may, two each for as long as there is room.
func crowd(f *feed) (followers []*follower) {
	for i := range 2 * maxFollowers {
		if to := f.follow(fmt.Sprint("A:", i/2)); to != nil {
			followers = append(followers, to)
		}
	}
	return followers
}

func TestAFewCustomersCannotTakeEveryStream(t *testing.T) {
	var f feed
	for i := range maxFollowers {
		f.follow(fmt.Sprint("A:", i/maxCalls))
	}
	if f.follow("A:newcomer") == nil {
		t.Error("there is none left")
	}
}

func TestAnEventGoesToItsCustomerAndTheProvider(t *testing.T) {
	var f feed
	followers := append(crowd(&f), f.follow(""))
	if f.follow("A:newcomer") != nil {
		t.Error("there is no limit")
	}
	f.leave(followers[2])
	f.publish([]any{&wallet.Event{Event: client.Event{Payment: client.Payment{Sender: "A:0", Receiver: "A:1", Incoming: true}}}})
	for i, to := range followers {
		if got, want := len(taken(&f, to)), map[int]int{3: 1, len(followers) - 1: 1}[i]; got != want {
			t.Errorf("follower %d, of %q, got %d events", i, to.customer, got)
		}
	}
	if f.leave(followers[3]); f.follow("A:newcomer") == nil {
		t.Error("those who left made no room")
	}
}

func TestATransferGoesOnceToEachOfItsAccounts(t *testing.T) {
	var f feed
	provider, payer, payee := f.follow(""), f.follow("A:0"), f.follow("A:1")
	f.publish([]any{&wallet.Event{Event: client.Event{Payment: client.Payment{State: client.Paid, Sender: "A:0", Receiver: "A:1"}}}})
	for _, to := range []*follower{provider, payer, payee} {
		if got := taken(&f, to); len(got) != 1 || got[0].Payment.Incoming != (to == payee) {
			t.Errorf("the follower of %q got %+v", to.customer, got)
		}
	}
}

func TestATransferToItsOwnAccountGoesOutAndComesIn(t *testing.T) {
	var f feed
	to := f.follow("A:0")
	f.publish([]any{&wallet.Event{Event: client.Event{Payment: client.Payment{State: client.Paid, Sender: "A:0", Receiver: "A:0"}}}})
	if got := taken(&f, to); len(got) != 2 || got[0].Payment.Incoming || !got[1].Payment.Incoming {
		t.Errorf("its follower got %+v", got)
	}
}

// BenchmarkPublish is what an event costs the core while others have all the streams open that they may.
func BenchmarkPublish(b *testing.B) {
	var f feed
	crowd(&f)
	news := []any{&wallet.Event{Event: client.Event{Payment: client.Payment{Sender: "A:someone"}}}}
	for b.Loop() {
		f.publish(news)
	}
}

func taken(f *feed, to *follower) []news {
	events, _ := f.take(to)
	return events
}

func TestTheProvidersUnreadStreamsShareOneBound(t *testing.T) {
	var f feed
	reader, unread := f.follow(""), []*follower{}
	for range 300 {
		unread = append(unread, f.follow(""))
	}
	round, read := slices.Repeat([]any{&wallet.Event{}}, 500), 0
	for range 20 {
		f.publish(round)
		read += len(taken(&f, reader))
		held := 0
		for _, to := range unread {
			held += len(to.backlog)
		}
		if held > 1<<20 {
			t.Fatalf("they hold %d events", held)
		}
	}
	if read != 20*len(round) {
		t.Errorf("the one that is read has had %d events", read)
	}
	for _, to := range unread[1:] {
		f.leave(to)
	}
	if _, err := f.take(unread[0]); err != errBehind {
		t.Errorf("one that has missed events gets %v, once the others have left", err)
	}
	for streams := 0; f.follow("") != nil; streams++ {
		if streams > 1024 {
			t.Fatal("there is no limit to their number")
		}
	}
}
