package client

import "context"

// A Remedy is what settling a lost posting does.
type Remedy string

const (
	PutBack  Remedy = "put_back" // The payment is made whole on the ledger, and its posting stands.
	Carry    Remedy = "carry"    // The posting stands, and the bank's own money takes the place of its other end, on another ledger.
	Reverse  Remedy = "reverse"  // The posting is taken back, so that a repeat pays once.
	NoRemedy Remedy = "none"     // The wallet cannot tell whether it is lost, so it can only be dismissed.
)

// A LostPosting is one that a bank's core has, and whose payment a restore of the ledger has lost.
type LostPosting struct {
	ID           string `json:"id"` // The core's.
	Account      string `json:"account"`
	Incoming     bool   `json:"incoming"`
	Amount       int64  `json:"amount"`
	Counterparty string `json:"counterparty"`
	Memo         string `json:"memo,omitempty"`
	Payment      string `json:"payment"`
	Remedy       Remedy `json:"remedy"`
}

// A Settlement names some lost postings. To dismiss them closes them and moves nothing.
type Settlement struct {
	IDs     []string `json:"ids"`
	Dismiss bool     `json:"dismiss,omitempty"`
}

// LostPostings lists those that are yet to be settled.
func (c *Client) LostPostings(ctx context.Context) ([]LostPosting, error) {
	return call[[]LostPosting](ctx, c, "GET", "/lost-postings", nil)
}

// SettlePostings goes through some in order, and returns how many of them were still open. It is safe to repeat.
func (c *Client) SettlePostings(ctx context.Context, s Settlement) (found int, _ error) {
	return call[int](ctx, c, "POST", "/lost-postings/settle", s)
}
