package link

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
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
// So each end logs the cause, and shows it in its status.

const (
	otherRelease = "a peer runs another release, and cannot link with this one: upgrade every node of the network"
	// warnEvery is in seconds. A refused peer dials twice a second.
	warnEvery = 60
)

// versions warns of each member that speaks another version, and of all strangers together, once a minute.
type versions struct {
	mu     sync.Mutex
	warned flow.Limit
	met    map[string]time.Time // When each such member last did.
}

// OtherRelease names the members that have lately failed to link for their version, and have not linked since. Any goroutine may call it.
func (m *Mesh) OtherRelease() []string {
	v := &m.versions
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.met, func(_ string, at time.Time) bool { return time.Since(at) > warnEvery*time.Second })
	return slices.Sorted(maps.Keys(v.met))
}

// OtherReleaseError says that of some members.
func OtherReleaseError(peers []string) error {
	const most = 5
	names := strings.Join(peers[:min(len(peers), most)], ", ")
	if len(peers) > most {
		names += fmt.Sprintf(" and %d more", len(peers)-most)
	}
	return fmt.Errorf("another release runs at %s, and cannot link with this one, which speaks %s", names, Version)
}

// agreed takes a member that has linked.
func (v *versions) agreed(peer string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.met, peer)
}

// offered looks at the protocols of a caller, who is a member only if its ticket has shown that.
func (v *versions) offered(member *config.Member, host string, protocols []string) {
	i := slices.IndexFunc(protocols, func(p string) bool { return strings.HasPrefix(p, "relay/") })
	if i < 0 || slices.Contains(protocols, Version) || slices.Contains(protocols, secondVersion) {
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
	if v.met == nil {
		v.met = map[string]time.Time{}
	}
	if peer != "" {
		v.met[peer] = time.Now()
	}
	v.warned.PerSecond, v.warned.Burst = 1, warnEvery
	if v.warned.Allow(protocol.InstantOf(time.Now()), peer, warnEvery) {
		slog.Warn(otherRelease, append([]any{"peer", peer, "ours", Version}, details...)...)
	}
}
