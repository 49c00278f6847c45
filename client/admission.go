package client

import "context"

// An Admin calls the admin endpoint of a node in any role.
type Admin struct{ c *Client }

// NewAdmin returns a client that acts with the node's admin token.
func NewAdmin(baseURL, token string) *Admin { return &Admin{New(baseURL, token)} }

// AllowPlainHTTP does what Client.PlainHTTP does, and returns the client. Call it before any other method.
func (a *Admin) AllowPlainHTTP() *Admin {
	a.c.PlainHTTP = true
	return a
}

// What a newcomer may be waiting for.
const (
	ToBeAdmitted       = "to be admitted"
	ToReachAnotherFirm = "to reach another firm"
)

// An Admission says how far a node has come in joining the network.
type Admission struct {
	Met       bool     `json:"met"`                  // Another firm's node has taken it for a member since it started.
	Waiting   string   `json:"waiting,omitempty"`    // What for, or empty.
	Cause     string   `json:"cause,omitempty"`      // Why, and what to do about it.
	RefusedBy []string `json:"refused_by,omitempty"` // The peers that do not take it for a member.
}

// Admission asks the node what it waits for.
func (a *Admin) Admission(ctx context.Context) (Admission, error) {
	return call[Admission](ctx, a.c, "GET", "/admission", nil)
}
