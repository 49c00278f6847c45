package admin

import (
	"cmp"
	"context"
	"crypto/subtle"
	"net/http"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/admin/jsonapi"
	"example.com/relay/internal/config"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/connector/api"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// desk lets the admin token only read. Monitoring has that one, and must not be able to move money.
func (s *server) desk() http.HandlerFunc {
	handler := api.Handler(api.Node{Turn: s.connectorsTurn, Treasury: s.treasury, Reload: s.reload})
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/v1/openapi.yaml" {
			w.Header().Set("Content-Type", "application/yaml")
			_, _ = w.Write(api.OpenAPI) // It fails only if the caller has gone.
			return
		}
		header := r.Header.Get("Authorization")
		scheme, given, _ := strings.Cut(header, " ")
		token, err := s.config.Load().DeskToken()
		staff := err == nil && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1
		if staff || r.Method == http.MethodGet && s.admits(header) {
			handler.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", "Bearer")
		jsonapi.Refuse(w, &client.Error{
			Code: string(protocol.NotAuthorized), Message: "send the header Authorization: Bearer TOKEN, with the token in the connector's desk_token_file",
		})
	}
}

func (s *server) connectorsTurn(ctx context.Context, f func(protocol.Instant, node.Core) error) error {
	if m := s.config.Load().Principal(); m == nil || m.Role != config.Connector { // A standby that only claims has no prices.
		return api.ErrInactive
	}
	refused, err := inspect(ctx, s, f)
	return cmp.Or(err, refused)
}

func (s *server) isActiveConnector(ctx context.Context) bool {
	active, _ := inspect(ctx, s, func(_ protocol.Instant, core node.Core) bool {
		_, active := core.(*connector.Connector)
		return active
	})
	return active
}
