package receive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

// Open Payments answers nobody until the search has ended.
func TestTheAnchorIsFoundInAFewRoundTrips(t *testing.T) {
	w := wallettest.New(t)
	w.Config.Wallet.Customers = 0
	c := &counter{w, New(w.Config, &w.Out, w.Home, w.Market, protocol.NewPostbox(w.Config.Key)), nil}
	w.Part = c.Receiver
	c.RememberDefault(0)
	c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 200})
	c.CaughtUp()
	c.Round("")
	page := &protocol.Page{Escrows: make([]protocol.Escrow, 100)}
	for i := range page.Escrows {
		page.Escrows[i].Payee = fmt.Sprint("watched", i)
	}
	page.Escrows[99].Payee = "ada"
	for tag := range requests[*protocol.History](c) {
		c.Round("A/0", &protocol.Reply{Tag: tag, Body: page})
	}
	for trips := 1; trips <= 200; trips++ {
		var replies []any
		for tag, ask := range requests[*protocol.GetBalance](c) {
			replies = append(replies, &protocol.Reply{Tag: tag, Body: &protocol.Balance{Watched: ask.Account != "ada"}})
		}
		c.Round("A/0", replies...)
		if account, known := c.Anchor(); known {
			if account != "ada" || trips > 10 {
				t.Errorf("the anchor is %q after %d round trips", account, trips)
			}
			return
		}
	}
	t.Error("the search does not end")
}

func TestTheAnchorDoesNotDependOnTheOrderOfReplies(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := wallettest.New(t)
		w.Config.Wallet.Customers = 0
		c := &counter{w, New(w.Config, &w.Out, w.Home, w.Market, protocol.NewPostbox(w.Config.Key)), nil}
		w.Part = c.Receiver
		c.Round("A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 200})
		accounts := make([]string, random.IntN(400))
		for i := range accounts {
			accounts[i] = fmt.Sprint("a", random.IntN(200))
		}
		owned := func(account string) bool { return len(account) == 2 }
		var want string
		if i := slices.IndexFunc(accounts, owned); i >= 0 {
			want = accounts[i]
		}
		c.tryAnchors(append([]string{""}, accounts...))
		c.Round("")
		for range 20 {
			var replies []any
			for tag, ask := range requests[*protocol.GetBalance](c) {
				reply := &protocol.Reply{Tag: tag, Body: &protocol.Balance{Watched: !owned(ask.Account)}}
				if len(ask.Account) == 3 {
					reply = &protocol.Reply{Tag: tag, Refusal: protocol.UnknownAccount}
				}
				replies = append(replies, reply)
			}
			random.Shuffle(len(replies), func(i, j int) { replies[i], replies[j] = replies[j], replies[i] })
			c.Round("A/0", replies...)
		}
		if got, known := c.Anchor(); got != want || !known {
			t.Errorf("seed %d: the anchor is %q (known: %t), not %q", seed, got, known, want)
		}
	}
}
