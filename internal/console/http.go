package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/protocol"
)

//go:embed web
var web embed.FS

const (
	maxBody       = 16 << 10
	walletTimeout = 15 * time.Second

	// With trusted types required and none allowed, the browser refuses to turn any string into markup.
	policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'"
)

// guard keeps other sites out. One that points its own name at this machine
// passes for the same origin, but still has to send that name as the Host.
func guard(host string, next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if name := (&url.URL{Host: r.Host}).Hostname(); name != host && name != "localhost" && net.ParseIP(name) == nil {
			http.Error(w, "This console does not answer to that name.", http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		r.Body = http.MaxBytesReader(w, r.Body, maxBody)
		next.ServeHTTP(w, r)
	})
}

type handler func(*http.Request) (any, error)

func (c *Console) handlers() map[string]handler {
	handlers := map[string]handler{
		"GET /api/state":   func(r *http.Request) (any, error) { return c.look().view(c.demo != nil, r.FormValue("detail")), nil },
		"POST /api/quote":  ordering(c, (*client.Client).Quote),
		"POST /api/pay":    ordering(c, (*client.Client).Pay),
		"GET /api/payment": finding(c, c.trace),
		"GET /api/receipt": finding(c, (*client.Client).Receipt),
	}
	if c.demo != nil {
		handlers["POST /api/demo/kill"] = c.onNode(func(name string) error { c.demo.Kill(name); return nil })
		handlers["POST /api/demo/start"] = c.onNode(c.demo.Start)
		handlers["POST /api/demo/ambush"] = func(*http.Request) (any, error) { return c.demo.Ambush() }
	}
	return handlers
}

func (c *Console) routes() http.Handler {
	mux := http.NewServeMux()
	files, _ := fs.Sub(web, "web")
	mux.Handle("GET /", http.FileServerFS(files)) // They say nothing of the network.
	for pattern, h := range c.handlers() {
		mux.Handle(pattern, c.serve(h))
	}
	return mux
}

// serve takes the token from a header alone. A browser would attach a cookie
// to other sites' requests, and show it to every port of this host.
func (c *Console) serve(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.token)) != 1 {
			answer(w, http.StatusUnauthorized, refuse("unauthenticated", "open the link that relay printed"))
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), walletTimeout)
		defer cancel()
		result, err := h(r.WithContext(ctx))
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			answer(w, http.StatusUnprocessableEntity, refusal)
		} else if err != nil {
			answer(w, http.StatusBadGateway, refuse("failed", "%v", err))
		} else {
			answer(w, http.StatusOK, result)
		}
	}
}

func answer(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(v) // It fails only if the browser has gone.
}

func refuse(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

func (c *Console) wallet(sender string) (*client.Client, error) {
	ledger, _, _ := strings.Cut(sender, ":")
	if wallet := c.wallets[ledger]; wallet != nil {
		return wallet, nil
	}
	return nil, refuse(protocol.NotAuthorized, "this console has no token for the wallet of %q", ledger)
}

// ordering hands an order to its sender's wallet.
func ordering[T any](c *Console, call func(*client.Client, context.Context, client.Order) (T, error)) handler {
	return func(r *http.Request) (any, error) {
		var o client.Order
		if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
			return nil, refuse(protocol.Malformed, "that is not an order: %v", err)
		}
		wallet, err := c.wallet(o.Sender)
		if err != nil {
			return nil, err
		}
		return call(wallet, r.Context(), o)
	}
}

// finding asks a sender's wallet about one payment.
func finding[T any](c *Console, call func(*client.Client, context.Context, string, string) (T, error)) handler {
	return func(r *http.Request) (any, error) {
		sender := r.FormValue("sender")
		wallet, err := c.wallet(sender)
		if err != nil {
			return nil, err
		}
		return call(wallet, r.Context(), sender, r.FormValue("key"))
	}
}

// A trace is a payment, with the names of those who decided it.
type trace struct {
	client.Payment
	Committee []string `json:"committee,omitempty"`
	Signers   []string `json:"signers,omitempty"` // Empty unless their signatures are genuine.
}

func (c *Console) trace(wallet *client.Client, ctx context.Context, sender, key string) (t trace, err error) {
	t.Payment, err = wallet.Trace(ctx, sender, key)
	var r protocol.Receipt
	if json.Unmarshal(t.Receipt, &r) != nil || r.Committee == nil || r.Certificate == nil {
		return t, err
	}
	t.Committee = names(c.directory, r.Committee.Members)
	verdict := protocol.Verdict{Payment: r.Terms.ID(), Execute: true, Signature: r.Signature}
	if verdict.Payment.String() == t.ID && r.Certificate.Proves(verdict, r.Committee) {
		for _, vote := range r.Certificate.Seal.Votes {
			t.Signers = append(t.Signers, t.Committee[vote.Member])
		}
	}
	return t, err
}

func names(d *config.Directory, keys []protocol.PublicKey) (names []string) {
	for _, key := range keys {
		if m := d.Holder(key); m != nil {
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
		if m == nil || m.Role == config.Client {
			return nil, refuse(protocol.NotFound, "there is no such node")
		}
		return struct{}{}, do(m.Name)
	}
}
