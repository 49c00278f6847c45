package banking

import (
	"context"
	"fmt"
	"time"
)

// This file is the optional part of the contract, by which a wallet finds what a restore of its ledger has lost.

// A Lister is a Core that can list its commits. Handler says so in each answer to a look-up of Pool.
type Lister interface {
	// Postings lists some of a window's commits, in the order of their IDs' bytes, and none only at the end.
	// Each is as it was first posted, with the greatest cursor that its ID has had.
	Postings(ctx context.Context, w Window) ([]Call, error)
}

// A Window selects commits by their cursors, or if they have none, by when the core posted them. All its ends count.
type Window struct {
	First uint64    `json:"first"`
	Last  uint64    `json:"last"`
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	After string    `json:"after"` // Only IDs that come after this one.
}

// Has reports whether a commit that was posted at some time is in the window.
func (w Window) Has(c Call, posted time.Time) bool {
	if c.Cursor == 0 {
		return c.ID > w.After && !posted.Before(w.Since) && !posted.After(w.Until)
	}
	return c.ID > w.After && w.First <= c.Cursor && c.Cursor <= w.Last
}

type postingsAnswer struct {
	Postings []Call `json:"postings"`
}

// Postings implements Lister. It is only for a core that has said that it Lists.
func (c *Client) Postings(ctx context.Context, w Window) ([]Call, error) {
	var got postingsAnswer
	err := c.post(ctx, "/postings", w, &got)
	for _, p := range got.Postings {
		if !w.Has(p, w.Since) || p.Account == "" || p.Fee < 0 || p.Amount <= p.Fee {
			return nil, fmt.Errorf("the core lists the posting %q, which is out of order, outside the window, or lacks its account or amount", p.ID)
		}
		w.After = p.ID
	}
	return got.Postings, err
}
