package api

import (
	"cmp"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/webhooks"
	"example.com/relay/protocol"
)

// openHooks returns nil if the configuration asks for no webhook. It must be called before the wallet's first step.
func openHooks(c *config.Node, world node.World, w *wallet.Wallet, from core) (*webhooks.Poster, error) {
	endpoint, err := webhook.Open(c, world)
	if endpoint == nil {
		return nil, err
	}
	poster := webhooks.New(endpoint, c.Self().Ledger, w.Rows(), from.outcomes)
	w.Webhooks = poster.Status
	return poster, nil
}

func (s *server) webhooks(r *request) (any, error) {
	after, err := parseCursor("after", cmp.Or(r.query("after"), "0"))
	switch {
	case r.customer != "":
		return nil, wallet.Refuse(protocol.NotAuthorized, "only the provider's token may read its webhooks")
	case s.hooks == nil:
		return nil, wallet.Refuse(protocol.NotFound, "this wallet posts no webhooks: its configuration has no [webhook]")
	case err != nil:
		return nil, err
	}
	return s.hooks.Owed(r.Context(), after)
}
