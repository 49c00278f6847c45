package link

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"strconv"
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

	mu    sync.Mutex
	limit flow.Limit
	peers map[protocol.PublicKey]*tickets
}

// tickets are what we share with one member.
type tickets struct {
	secret           protocol.Hash
	issued, redeemed uint64 // The latest serial in each direction.
}

func newHandshakes(key protocol.PrivateKey) *handshakes {
	return &handshakes{key: key, limit: flow.Limit{PerSecond: handshakeRate, Burst: handshakeBurst}, peers: map[protocol.PublicKey]*tickets{}}
}

func (h *handshakes) with(peer protocol.PublicKey) *tickets {
	if h.peers[peer] == nil {
		shared := h.key.Agree(peer)
		h.peers[peer] = &tickets{secret: protocol.Digest("link secret", &shared)}
	}
	return h.peers[peer]
}

func (t *tickets) spell(dialler protocol.PublicKey, serial uint64) string {
	return fmt.Sprintf("%v.%d.%v", dialler, serial, protocol.Digest("link ticket", &t.secret, &dialler, &serial))
}

// ticket is what we give a peer as the server's name: our key, a serial, and a value that only the two ends can compute.
// It travels in the clear, so it is good only once. The serial follows the clock, and so goes on rising after a restart.
func (h *handshakes) ticket(peer protocol.PublicKey) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.with(peer)
	t.issued = max(t.issued+1, uint64(protocol.InstantOf(time.Now())))
	return t.spell(h.key.Public(), t.issued)
}

// redeem returns the member whose ticket this is, or nil if it is false or has been used.
func (h *handshakes) redeem(ticket string, directory *config.Directory) *config.Member {
	var key protocol.PublicKey
	parts := strings.SplitN(ticket, ".", 3)
	if len(parts) < 3 || key.UnmarshalText([]byte(parts[0])) != nil {
		return nil
	}
	member := directory.Holder(key)
	serial, err := strconv.ParseUint(parts[1], 10, 64)
	if member == nil || err != nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.with(key)
	if serial <= t.redeemed || subtle.ConstantTimeCompare([]byte(ticket), []byte(t.spell(key, serial))) == 0 {
		return nil
	}
	t.redeemed = serial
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
