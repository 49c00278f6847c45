package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// pollTime is how long a node's peers have to say that they can do without it.
const pollTime = 2 * time.Second

// A groupMember is a core whose peers depend on it.
type groupMember interface {
	AskPeers(poll protocol.Hash)
	MayStop() error
}

var errNoGroup = errors.New("only a notary or a ledger's replica has peers that depend on it")

func (s *server) serveMayStop(w http.ResponseWriter, r *http.Request) {
	err, code := s.mayStop(r.Context()), http.StatusServiceUnavailable
	if errors.Is(err, errNoGroup) {
		code = http.StatusNotFound
	}
	answer(w, err, code)
}

// mayStop asks afresh, since a peer may have gone a moment ago.
func (s *server) mayStop(ctx context.Context) error {
	ask := func(f func(groupMember) error) error {
		why, err := inspect(ctx, s, func(_ protocol.Instant, core node.Core) error {
			if member, ok := core.(groupMember); ok {
				return f(member)
			}
			return errNoGroup
		})
		return errors.Join(why, err)
	}
	var poll protocol.Hash
	rand.Read(poll[:])
	if err := ask(func(m groupMember) error { m.AskPeers(poll); return nil }); err != nil {
		return err
	}
	for end := time.Now().Add(pollTime); ; {
		err := ask(groupMember.MayStop)
		if err == nil || time.Now().After(end) || !node.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// MayStop returns nil if the node's committees, or its ledger, could do without it just now, and otherwise why not.
func (c *Client) MayStop(ctx context.Context) error {
	_, err := c.call(ctx, http.MethodGet, "/may-stop")
	return err
}
