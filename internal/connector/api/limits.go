package api

import (
	"net/http"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/protocol"
)

// In package client a limit of zero is one that was left out. A caller that writes a zero may well mean "nothing", so that is refused.

func readFeed(w http.ResponseWriter, r *http.Request) (client.Feed, error) {
	var sent struct {
		Prices []struct {
			client.Price
			Largest *int64 `json:"largest"`
		} `json:"prices"`
		ForMS int64 `json:"for_ms"`
	}
	if err := jsonapi.Decode(w, r, &sent); err != nil {
		return client.Feed{}, err
	}
	feed := client.Feed{ForMS: sent.ForMS}
	for _, p := range sent.Prices {
		if !takeLimit(&p.Price.Largest, p.Largest) {
			return feed, refusal("bad_price", "largest must be at least 1: leave it out for the pair's own, or stop feeding the pair to close it")
		}
		feed.Prices = append(feed.Prices, p.Price)
	}
	return feed, nil
}

func readPayout(w http.ResponseWriter, r *http.Request) (client.Payout, error) {
	var sent struct {
		client.Payout
		MaxCost   *int64 `json:"max_cost"`
		MinAmount *int64 `json:"min_amount"`
	}
	if err := jsonapi.Decode(w, r, &sent); err != nil {
		return sent.Payout, err
	}
	p := sent.Payout
	if !takeLimit(&p.MaxCost, sent.MaxCost) && p.Send == 0 || !takeLimit(&p.MinAmount, sent.MinAmount) && p.Send != 0 {
		return p, refusal(protocol.BadAmount, "max_cost or min_amount must be at least 1: for the default, leave it out and keep the key")
	}
	return p, nil
}

// takeLimit reports false for a zero that was written out.
func takeLimit(into, sent *int64) bool {
	if sent != nil {
		*into = *sent
	}
	return sent == nil || *sent != 0
}
