package link

import (
	"context"
	"crypto/subtle"
	"errors"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A handshake costs a third of a millisecond before it shows whose it is, so handshakes have a rate limit.
// Strangers share that of their host. A member has its own, which it claims with a ticket in its first message.
const (
	handshakeRate  = 25
	handshakeBurst = 64
	// maxHandshakeWait is how long one waits for its turn, which is as long as its dialler would.
	maxHandshakeWait = 2 * time.Second
)

var errTooManyHandshakes = errors.New("too many handshakes")

type handshakes struct {
	key protocol.PrivateKey

	mu      sync.Mutex
	limit   flow.Limit
	secrets map[protocol.PublicKey]protocol.Hash // Shared with each member.
}

func newHandshakes(key protocol.PrivateKey) *handshakes {
	return &handshakes{key: key, limit: flow.Limit{PerSecond: handshakeRate, Burst: handshakeBurst}, secrets: map[protocol.PublicKey]protocol.Hash{}}
}

// ticket is what a dialler gives as the server's name: its key, and a value that only the two ends can compute.
// It travels in the clear, and grants nothing but a turn. Whoever copies it can use up those turns.
func (h *handshakes) ticket(dialler, peer protocol.PublicKey) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	secret, known := h.secrets[peer]
	if !known {
		shared := h.key.Agree(peer)
		secret = protocol.Digest("link secret", &shared)
		h.secrets[peer] = secret
	}
	return dialler.String() + "." + protocol.Digest("link ticket", &secret, &dialler).String()
}

// holder returns the member whose ticket this is, or nil.
func (h *handshakes) holder(ticket string, directory *config.Directory) *config.Member {
	var key protocol.PublicKey
	name, _, _ := strings.Cut(ticket, ".")
	if key.UnmarshalText([]byte(name)) != nil {
		return nil
	}
	member := directory.Holder(key)
	if member == nil || subtle.ConstantTimeCompare([]byte(ticket), []byte(h.ticket(key, key))) == 0 {
		return nil
	}
	return member
}

// await waits for a member's or a host's turn.
func (h *handshakes) await(ctx context.Context, name string) error {
	h.mu.Lock()
	now := protocol.InstantOf(time.Now())
	wait := h.limit.Wait(now, name, 1)
	if wait <= maxHandshakeWait {
		h.limit.Charge(now, name, 1)
	}
	h.mu.Unlock()
	if wait > maxHandshakeWait {
		return errTooManyHandshakes
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
