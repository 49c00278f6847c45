package link

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// Nodes whose links are of different versions cannot talk, and TLS says only "no application protocol".
// So whichever end is of this release logs the cause.

const (
	otherRelease = "a peer runs another release, and cannot link with this one: upgrade every node of the network"
	// warnEvery is in seconds. A refused peer dials twice a second.
	warnEvery = 60
)

// versions warns of each member that speaks another version, and of all strangers together, once a minute.
type versions struct {
	mu     sync.Mutex
	warned flow.Limit
}

// offered looks at the protocols of a caller, who is a member only if its ticket has shown that.
func (v *versions) offered(member *config.Member, host string, protocols []string) {
	i := slices.IndexFunc(protocols, func(p string) bool { return strings.HasPrefix(p, "relay/") })
	if i < 0 || slices.ContainsFunc(protocols, func(p string) bool { return strings.HasPrefix(p, Version) }) {
		return
	}
	name := ""
	if member != nil {
		name = member.Name
	}
	v.warn(name, "host", host, "speaks", protocols[i])
}

// answered looks at why a dial failed.
func (v *versions) answered(member *config.Member, err error) {
	// crypto/tls does not export the type of a peer's alert.
	if alert := new(net.OpError); errors.As(err, &alert) && alert.Op == "remote error" && alert.Err.Error() == "tls: no application protocol" {
		v.warn(member.Name, "address", member.Address)
	}
}

func (v *versions) warn(peer string, details ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.warned.PerSecond, v.warned.Burst = 1, warnEvery
	if v.warned.Allow(protocol.InstantOf(time.Now()), peer, warnEvery) {
		slog.Warn(otherRelease, append([]any{"peer", peer, "ours", Version}, details...)...)
	}
}
