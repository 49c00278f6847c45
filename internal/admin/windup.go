package admin

import (
	"context"
	"errors"
	"net/http"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/protocol"
)

func (s *server) serveWindUp(w http.ResponseWriter, r *http.Request) {
	var committee protocol.CommitteeID
	if err := committee.UnmarshalText([]byte(r.PathValue("committee"))); err != nil {
		answer(w, errors.New("give the committee's whole ID, as the status shows it"), http.StatusBadRequest)
		return
	}
	why, err := inspect(r.Context(), s, func(_ protocol.Instant, core node.Core) error {
		if n, ok := core.(*notary.Notary); ok {
			return n.WindUp(committee)
		}
		return errors.New("it is not a notary")
	})
	answer(w, errors.Join(why, err), http.StatusConflict)
}

// WindUp has a notary freeze its seat on a committee, for good. Its status says when that is durable.
func (c *Client) WindUp(ctx context.Context, committee protocol.CommitteeID) error {
	_, err := c.call(ctx, http.MethodPost, "/wind-up/"+committee.String())
	return err
}
