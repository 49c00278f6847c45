package admin

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/connector"
	"example.com/relay/internal/desk"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// desk lets the admin token only read. Monitoring has that one, and must not be able to move money.
func (s *server) desk() http.HandlerFunc {
	api := desk.Handler(s.connectorsTurn)
	return func(w http.ResponseWriter, r *http.Request) {
		header := r.Header.Get("Authorization")
		scheme, given, _ := strings.Cut(header, " ")
		token, err := s.config.Load().DeskToken()
		staff := err == nil && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(given), []byte(token)) == 1
		if staff || r.Method == http.MethodGet && s.admits(header) {
			api.ServeHTTP(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", "Bearer")
		desk.Refuse(w, &client.Error{
			Code: string(protocol.NotAuthorized), Message: "send the header Authorization: Bearer TOKEN, with the token in the connector's desk_token_file",
		})
	}
}

func (s *server) connectorsTurn(ctx context.Context, f func(protocol.Instant, *connector.Connector)) error {
	inactive, err := inspect(ctx, s, func(now protocol.Instant, core node.Core) error {
		c, active := core.(*connector.Connector)
		if !active {
			return errors.New("this is not a connector's active node")
		}
		f(now, c)
		return nil
	})
	return cmp.Or(err, inactive)
}
