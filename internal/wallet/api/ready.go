package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/relay/internal/wallet"
)

// readyTime lets a check outlast the election of a ledger's leader.
const readyTime = 1500 * time.Millisecond

// ready tells a load balancer or a client whether this node serves. It asks the ledger, so that one which has been cut off or deposed never says yes.
func (s *server) ready(w http.ResponseWriter, r *http.Request, _ string) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTime)
	defer cancel()
	_, err := ask(ctx, s.core, func(_ *wallet.Wallet, done wallet.Answer[struct{}]) { done(struct{}{}, nil) })
	if err != nil || s.core.rows.Check(ctx) != nil {
		http.Error(w, "this node does not serve just now", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
