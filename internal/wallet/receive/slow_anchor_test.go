package receive

import (
	"fmt"
	"testing"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

// Open Payments answers nobody until the search has ended.
func TestTheAnchorIsFoundInAFewRoundTrips(t *testing.T) {
	bugs.Open(t, 915, bugs.Always)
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
