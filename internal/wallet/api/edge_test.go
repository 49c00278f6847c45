package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/admission"
	"example.com/relay/protocol"
)

// loadOf returns the load of a wallet that is ordered 1,000 payments a second and then ten times as many, and whose own inputs wait so long.
func loadOf(wait time.Duration) *admission.Load {
	g, now := admission.New[int](), protocol.Instant(1e15)
	for tick := range 50 {
		now = now.Add(admission.ReviewEvery)
		for i := range 100 + 900*(tick/40) {
			if p, sender := new(admission.Place[int]), fmt.Sprint(tick, " ", i); g.Admit(sender, "B", false, 0) {
				g.Open(p, 0, sender, "B")
				if g.Join(now, p); i < 100 {
					g.Next(now)
					g.Close(now, p)
				}
			}
		}
		g.Step(node.Wait(wait))
		g.EndRound(now)
	}
	return &g.Load
}

func batchOf(t *testing.T, orders int, accept ...string) []byte {
	order := client.Order{Key: client.NewKey(), Sender: "A:1", Receiver: "B:1", Amount: 100, MaxCost: 200}
	body, err := json.Marshal(client.Batch{Orders: slices.Repeat([]client.Order{order}, orders), Accept: accept})
	if err != nil {
		t.Fatal(err)
	}
	return body
}

func TestOnlyALargeBatchIsRefusedUnread(t *testing.T) {
	swamped, quick := loadOf(time.Second), loadOf(0)
	if swamped.Pressure() != admission.Swamped || quick.Pressure() != admission.Overloaded {
		t.Fatalf("their pressures are %v and %v", swamped.Pressure(), quick.Pressure())
	}
	for orders, refused := range map[int]bool{1: false, 10: false, 100: true, 1000: true} {
		if err := shedUnread(batchOf(t, orders), 2, swamped); refused != (err != nil) {
			t.Errorf("a batch of %d, beside another, gets %v", orders, err)
		}
		if err := cmp.Or(shedUnread(batchOf(t, orders), 1, swamped), shedUnread(batchOf(t, orders, "an offer"), 2, swamped)); err != nil {
			t.Errorf("a batch of %d that is its caller's only one, or has an answer, gets %v", orders, err)
		}
		if err := shedUnread(batchOf(t, orders), 2, quick); err != nil {
			t.Errorf("a wallet that has time to tell its quiet customers from the others says %v", err)
		}
	}
}

func TestAWalletThatIsBehindReadsOnlyTwiceWhatItPays(t *testing.T) {
	load, read := loadOf(50*time.Millisecond), 0
	for range 100 {
		if shedUnread(batchOf(t, 50), 2, load) == nil {
			read += 50
		}
	}
	if read < 200 || read > 500 {
		t.Errorf("it pays 100 between two reviews, and reads %d", read)
	}
}

func TestOneAccountCannotTakeAllTheReadsOfStatus(t *testing.T) {
	const now, window = 1e15, 800
	var p polls
	turns := func(account func(int) string) (n int) {
		for i := range 1000 {
			if _, ok := p.turn(now, account(i), false, window, longestPoll); ok {
				n++
			}
		}
		return n
	}
	loud := turns(func(int) string { return "A:loud" })
	if wait, ok := p.turn(now, "A:quiet", false, window, longestPoll); loud != 2*accountPolls || wait > 0 || !ok {
		t.Errorf("one account had %d turns, and another waits %v", loud, wait)
	}
	if all := loud + 1 + turns(func(i int) string { return fmt.Sprint("A:", i) }); all != 2*leastPolls+window/placesPerPoll {
		t.Errorf("there were %d turns in a burst and a second", all)
	}
}

func TestAnOverloadedWalletAnswersOrRefusesEachReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{core: core{load: loadOf(0), now: func() protocol.Instant { return protocol.Instant(time.Now().UnixMicro()) }}}
		read := func(account, token string) error {
			began := time.Now()
			err := s.awaitPoll(&request{Request: new(http.Request), customer: token}, account)
			if time.Since(began) > 0 {
				t.Fatalf("a read has waited for %v", time.Since(began))
			}
			return err
		}
		for range 5 {
			refused := 0
			for i := range 1000 {
				if why, ok := errors.AsType[*client.Error](read(fmt.Sprint("A:", i), "")); ok && why.RetryAfterMS > 0 {
					refused++
				}
			}
			if err := read("A:own", "A:own"); err != nil || refused < 500 || refused == 1000 {
				t.Errorf("%d of the provider's 1000 are refused, and a customer who reads once a second gets %v", refused, err)
			}
			time.Sleep(time.Second)
		}
	})
}
