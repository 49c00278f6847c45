package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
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
			answer(w, http.StatusUnauthorized, wallet.Refuse("unauthenticated", "open the link that relay printed"))
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), walletTimeout)
		defer cancel()
		result, err := h(r.WithContext(ctx))
		if write, ok := result.(sheet); ok && err == nil {
			if err = writeSheet(r.Context(), w, write); err == nil {
				return
			}
		}
		if _, unreached := errors.AsType[*url.Error](err); unreached {
			err = errors.New("the node does not answer: it may be down, or out of this console's reach")
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			if client.ClassOf(refusal) == client.Unknown { // The pages take any code but this and "failed" to mean that nothing was done.
				refusal = wallet.Refuse(protocol.Unavailable, "%s", refusal.Message)
			}
			answer(w, http.StatusUnprocessableEntity, refusal)
		} else if err != nil {
			answer(w, http.StatusBadGateway, wallet.Refuse("failed", "%v", err))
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
