package console

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

type handler func(*http.Request) (any, error)

func (c *Console) handlers() map[string]handler {
	handlers := map[string]handler{
		"GET /api/state":         func(r *http.Request) (any, error) { return c.look().view(c.demo != nil, r.FormValue("detail")), nil },
		"POST /api/quote":        ordering(c, (*client.Client).Quote),
		"POST /api/pay":          c.pay,
		"POST /api/alike":        ordering(c, c.listAlike),
		"GET /api/payment":       finding(c, c.trace),
		"GET /api/all-under-way": c.allUnderWay,
		"GET /api/receipt":       finding(c, (*client.Client).Receipt),
	}
	maps.Copy(handlers, c.officeHandlers())
	maps.Copy(handlers, c.firmHandlers())
	if c.demo != nil {
		handlers["POST /api/demo/kill"] = c.onNode(func(name string) error { c.demo.Kill(name); return nil })
		handlers["POST /api/demo/start"] = c.onNode(c.demo.Start)
		handlers["POST /api/demo/ambush"] = func(*http.Request) (any, error) { return c.demo.Ambush() }
	}
	return handlers
}

func (c *Console) walletOf(sender string) (*client.Client, error) {
	ledger, _, _ := strings.Cut(sender, ":")
	if w := c.wallets[ledger]; w != nil {
		return w, nil
	}
	return nil, wallet.Refuse(protocol.NotAuthorized, "this console has no token for the wallet of %q", ledger)
}

// ordering hands an order to its sender's wallet.
func ordering[T any](c *Console, call func(*client.Client, context.Context, client.Order) (T, error)) handler {
	return func(r *http.Request) (any, error) {
		var o client.Order
		if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
			return nil, wallet.Refuse(protocol.Malformed, "that is not an order: %v", err)
		}
		w, err := c.walletOf(o.Sender)
		if err != nil {
			return nil, err
		}
		return call(w, r.Context(), o)
	}
}

// finding asks a sender's wallet about one payment.
func finding[T any](c *Console, call func(*client.Client, context.Context, string, string) (T, error)) handler {
	return func(r *http.Request) (any, error) {
		sender := r.FormValue("sender")
		w, err := c.walletOf(sender)
		if err != nil {
			return nil, err
		}
		return call(w, r.Context(), sender, r.FormValue("key"))
	}
}

// A trace is a payment, with the names of those who decided it.
type trace struct {
	client.Payment
	Committee []string `json:"committee,omitempty"`
	Signers   []string `json:"signers,omitempty"` // Empty unless their signatures are genuine.
}

func (c *Console) trace(w *client.Client, ctx context.Context, sender, key string) (t trace, err error) {
	if t.Payment, err = w.Trace(ctx, sender, key); err != nil && ctx.Err() == nil {
		t.Payment, err = w.Payment(ctx, sender, key) // Its outcome is known, though its hops cannot be shown.
	}
	var r protocol.Receipt
	if json.Unmarshal(t.Receipt, &r) != nil || r.Committee == nil || r.Certificate == nil {
		return t, err
	}
	t.Committee = names(c.directory, r.Committee.Identities())
	verdict := protocol.Verdict{Payment: r.Terms.ID(), Execute: true}
	if verdict.Payment.String() == t.ID && r.Certificate.Proves(verdict, r.Committee) {
		for _, vote := range r.Certificate.Seal.Votes {
			t.Signers = append(t.Signers, t.Committee[vote.Member])
		}
	}
	return t, err
}

func names(d *config.Directory, keys []protocol.PublicKey) (names []string) {
	for _, key := range keys {
		if m := d.Identified(key); m != nil {
			names = append(names, m.Name)
		} else {
			names = append(names, key.String()[:8])
		}
	}
	return names
}

func (c *Console) onNode(do func(name string) error) handler {
	return func(r *http.Request) (any, error) {
		m := c.directory.Member(r.FormValue("node"))
		if m == nil || m.Role == config.Client && m.Name != config.SecondOf(m.For) {
			return nil, wallet.Refuse(protocol.NotFound, "there is no such node")
		}
		return struct{}{}, do(m.Name)
	}
}
