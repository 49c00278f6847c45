package notary

import "example.com/relay/protocol/wire"

func init() {
	wire.Stored[observationRow]("notary observation", 1)
	wire.Stored[signedFounding]("notary founding", 1)
}
