package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func (s *server) positions(w http.ResponseWriter, r *http.Request) error {
	all, err := await(r.Context(), s, func(now protocol.Instant, c *connector.Connector, done func([]client.Position)) {
		done(c.Positions(now))
	})
	if err != nil {
		return err
	}
	for i, p := range all {
		all[i].Treasury, all[i].Trouble = s.Treasury.Address(p.Ledger), s.Treasury.Trouble(p.Ledger)
	}
	return jsonapi.Answer(w, all)
}

func (s *server) payments(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	before, err := strconv.ParseUint(cmp.Or(query.Get("before"), "0"), 10, 64)
	if query.Del("before"); err != nil || len(query) > 0 {
		return refusal(protocol.Malformed, "the only parameter is before, which is a cursor from an earlier answer")
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	history, err := s.Treasury.Payments(ctx, r.PathValue("ledger"), before)
	if err != nil {
		return err
	}
	return jsonapi.Answer(w, history)
}

func (s *server) quote(w http.ResponseWriter, r *http.Request) error {
	p, err := readPayout(w, r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	q, err := s.Treasury.Quote(ctx, p, own{s})
	if err != nil {
		return err
	}
	return jsonapi.Answer(w, q)
}

func (s *server) pay(w http.ResponseWriter, r *http.Request) error {
	p, err := readPayout(w, r)
	if err != nil {
		return err
	}
	if strings.Trim(p.Key, "./") == "" || len(p.Key) > maxKey {
		return refusal(protocol.Malformed, "give the payout a key of up to %d bytes, so that it is safe to repeat", maxKey)
	}
	if !s.Treasury.Active(r.Context()) {
		return ErrInactive
	}
	payment, err := s.Treasury.Pay(r.Context(), p, own{s})
	if err != nil {
		return err
	}
	return jsonapi.Answer(w, payment)
}

// own is the core, as the treasury sees it.
type own struct{ s *server }

func (o own) Era(ctx context.Context, ledger string) (protocol.Era, error) {
	type answer struct {
		era     protocol.Era
		refusal protocol.Refusal
	}
	a, err := await(ctx, o.s, func(_ protocol.Instant, c *connector.Connector, done func(answer)) {
		era, refusal := c.Era(ledger)
		done(answer{era, refusal})
	})
	if err != nil {
		return a.era, refusal(protocol.Unavailable, "%v", err)
	} else if a.refusal != protocol.OK {
		return a.era, refusal(a.refusal, "%s", transferAdvice[a.refusal])
	}
	return a.era, nil
}

func (o own) Spare(ctx context.Context, ledger string) (protocol.Amount, error) {
	spare, err := await(ctx, o.s, func(_ protocol.Instant, c *connector.Connector, done func(protocol.Amount)) { done(c.Spare(ledger)) })
	if err != nil {
		return 0, refusal(protocol.Unavailable, "%v", err)
	}
	return spare, nil
}

func (o own) Ask(ctx context.Context, ledger string, request wire.Value) (*protocol.Reply, error) {
	return o.s.ask(ctx, ledger, request)
}

func (o own) Move(ctx context.Context, t client.Transfer) error { return o.s.move(ctx, t) }

func (o own) Pairs(ctx context.Context) ([]protocol.Pair, error) {
	pairs, err := await(ctx, o.s, func(_ protocol.Instant, c *connector.Connector, done func([]protocol.Pair)) { done(c.Pairs()) })
	if err != nil {
		return nil, refusal(protocol.Unavailable, "%v", err)
	}
	return pairs, nil
}

func (s *server) wallets(w http.ResponseWriter, _ *http.Request) error {
	c := s.Treasury.Config()
	if c.Connector == nil {
		return ErrInactive
	}
	return jsonapi.Answer(w, c.Served)
}

// setWallets works on a node that waits too, which must have the same list when it takes over.
func (s *server) setWallets(w http.ResponseWriter, r *http.Request) error {
	var list *client.List
	if err := jsonapi.Decode(w, r, &list); err != nil {
		return err
	} else if list == nil {
		return refusal(protocol.Malformed, "the body must be an object with allow or refuse: send {} to serve all")
	}
	s.listing.Lock()
	defer s.listing.Unlock()
	c := s.Treasury.Config()
	if err := list.Check(c.Served, "wallet", func(name string) bool { return c.Network.Is(name, config.Wallet) }); err != nil {
		return err
	}
	if err := c.WriteWallets(*list); err != nil {
		return refusal(protocol.Unsupported, "the node cannot write its list, so edit that file and reload: %v", err)
	}
	if err := s.Reload(); err != nil {
		return refusal(protocol.Unsupported, "the list is unchanged, since the node cannot reload: %v", cmp.Or(c.WriteWallets(c.Served), err))
	}
	return s.wallets(w, r)
}
