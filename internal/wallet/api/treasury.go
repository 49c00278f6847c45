package api

import (
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

func (s *server) sweep(r *request) (any, error) {
	address := r.PathValue("account")
	network, err := s.core.directory(r.Context())
	if err != nil {
		return nil, err
	}
	_, account, _ := strings.Cut(address, ":")
	connector, named := strings.CutSuffix(account, client.TreasurySuffix)
	if !named || !network.Is(connector, config.Connector) {
		return nil, wallet.Refuse(protocol.Unsupported, "only a connector's treasury account can be swept, and that has the connector's name followed by %s", client.TreasurySuffix)
	}
	return s.office.Sweep(r.Context(), address, connector)
}
