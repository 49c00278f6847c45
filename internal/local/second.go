package local

import (
	"context"
	"fmt"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// enrolSecond lists a wallet's or a connector's second node, which shares the first one's secrets.
func (c *creation) enrolSecond(node Node, member protocol.Node, file *config.File) error {
	c.firms[node.Partner].SetStandby(member.Address, member.API)
	c.files[node.Name] = file
	if err := c.writing.Wait(); err != nil {
		return err
	}
	first := &config.Node{File: *c.files[node.Partner], Path: c.Path(node.Partner, ConfigFile)}
	return file.ShareSecrets(c.Path(node.Name, ""), first)
}

// configureSeconds gives each second node the settings of its partner.
func (c *creation) configureSeconds() {
	for _, node := range c.Spec.Nodes() {
		if first, second := c.files[node.Partner], c.files[node.Name]; first != nil {
			second.Connector, second.Trust, second.Identities = first.Connector, first.Trust, first.Identities
			if second.Wallet != nil {
				second.Wallet.Customers = first.Wallet.Customers
			}
		}
	}
}

// principal is the member that a node is, or waits for. It is nil if there is none.
func (n *Network) principal(name string) *config.Member {
	if m := n.Directory.Member(name); m != nil {
		return n.Directory.Member(m.Principal())
	}
	return nil
}

// WaitFor returns once a node on this machine says that it is ready. For one of two, that may be to take over.
func (n *Network) WaitFor(ctx context.Context, name string) error {
	operator, err := admin.ClientOf(n.Path(name, ConfigFile))
	if err != nil {
		return err
	}
	for why := operator.Ready(ctx); why != nil; why = operator.Ready(ctx) {
		if err := n.Err(); err != nil {
			return err
		}
		if !node.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("waiting for %s (%v): %w", name, why, ctx.Err())
		}
	}
	return nil
}

// startSeconds comes once the first nodes are active, so that those stay so.
func (n *Network) startSeconds(ctx context.Context) error {
	for _, step := range []func(string) error{n.Start, func(name string) error { return n.WaitFor(ctx, name) }} {
		for _, node := range n.Nodes() {
			if node.Partner == "" {
				continue
			}
			if err := step(node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
