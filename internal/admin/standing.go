package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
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

// An archivist is a core whose peers have archives that it may need.
type archivist interface {
	AskArchives(poll protocol.Hash)
	MayRemove(leaving []string) error
}

func (s *server) serveMayStop(w http.ResponseWriter, r *http.Request) {
	answerPoll(w, poll(r.Context(), s, groupMember.AskPeers, groupMember.MayStop))
}

func (s *server) serveMayRemove(w http.ResponseWriter, r *http.Request) {
	answerPoll(w, poll(r.Context(), s, archivist.AskArchives, func(a archivist) error { return a.MayRemove(r.URL.Query()["replica"]) }))
}

func answerPoll(w http.ResponseWriter, err error) {
	code := http.StatusServiceUnavailable
	if errors.Is(err, errNoGroup) {
		code = http.StatusNotFound
	}
	answer(w, err, code)
}

// poll asks afresh, since a peer may have gone a moment ago.
func poll[Member any](ctx context.Context, s *server, begin func(Member, protocol.Hash), verdict func(Member) error) error {
	ask := func(f func(Member) error) error {
		why, err := inspect(ctx, s, func(_ protocol.Instant, core node.Core) error {
			if member, ok := core.(Member); ok {
				return f(member)
			}
			return errNoGroup
		})
		return errors.Join(why, err)
	}
	var id protocol.Hash
	rand.Read(id[:])
	if err := ask(func(m Member) error { begin(m, id); return nil }); err != nil {
		return err
	}
	for end := time.Now().Add(pollTime); ; {
		err := ask(verdict)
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

// MayRemove returns nil if a replica's ledger could do without the archives of some others, and otherwise why not.
func (c *Client) MayRemove(ctx context.Context, replicas []string) error {
	_, err := c.call(ctx, http.MethodGet, "/may-remove?"+url.Values{"replica": replicas}.Encode())
	return err
}
