package pocket

import (
	"context"
	"net"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/api"
	"example.com/relay/lab/testkit/loopback"
)

// StartTwin starts another process of a wallet, on a copy of its disk and with addresses of its own. It
// returns the provider's client of that process, and where to hear why it has stopped.
func (n *Network) StartTwin(name string, wrap func(node.Core) node.Core) (*client.Client, <-chan error) {
	c := *n.Nodes[name].Config
	settings := *c.Wallet
	c.Wallet, c.Listen, settings.Listen = &settings, "", loopback.Address(n.T)
	token, err := config.ReadToken(c.Resolve(settings.TokenFile))
	n.Check(err)
	ctx, cancel := context.WithCancel(context.Background())
	world, stopped := node.World{Disk: n.Backup(name), Now: node.Real().Now, Wrap: wrap}, make(chan error, 1)
	// Its link to itself leads to the other process, whose own it would replace even while its core is held.
	world.Tap = func(peer string, conn net.Conn) net.Conn {
		if peer == name {
			conn.Close()
		}
		return conn
	}
	go func() {
		defer close(stopped)
		stopped <- api.Run(ctx, &c, world)
	}()
	n.Cleanup(func() { cancel(); <-stopped })
	return client.New("http://"+settings.Listen, token), stopped
}
