package bench

import (
	"context"
	"errors"
	"net"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
)

// remotesAtOnce is how many are asked together. One by one, 770 nodes that are 80 ms away take minutes.
const remotesAtOnce = 32

// A remote is a node that was started elsewhere, and is asked what it uses.
type remote struct {
	*admin.Client
	mu          sync.Mutex
	ended, life time.Duration // The CPU time of its earlier processes, as last seen, and of this one.
}

// remotes returns nil unless every node's admin endpoint answers from here.
func remotes(network *local.Network) (all []*remote) {
	for _, n := range network.Spec.Nodes() {
		c, err := admin.ClientOf(network.Path(n.Name, local.ConfigFile))
		endpoint, _ := url.Parse(c.URL)
		if err != nil || endpoint == nil {
			return nil
		}
		host, _, _ := net.SplitHostPort(network.Directory.Member(n.Name).Address)
		c.URL = "http://" + net.JoinHostPort(host, endpoint.Port())
		all = append(all, &remote{Client: c})
	}
	asks, silent := errgroup.WithContext(context.Background())
	asks.SetLimit(remotesAtOnce)
	for _, r := range all {
		asks.Go(func() error {
			if silent.Err() != nil {
				return nil
			}
			if _, memory := r.usage(); memory == 0 {
				return errors.New("no metrics")
			}
			return nil
		})
	}
	if asks.Wait() != nil {
		return nil
	}
	return all
}

// usage counts no memory for a node that does not answer.
func (r *remote) usage() (cpu time.Duration, memory int64) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	if life, resident, err := r.Usage(ctx); err == nil {
		if life < r.life {
			r.ended += r.life
		}
		r.life, memory = life, resident
	}
	return r.ended + r.life, memory
}
