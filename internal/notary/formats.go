package notary

import "example.com/relay/protocol/wire"

func init() {
	wire.Stored[Entry]("notary log entry", 1)
	wire.Stored[count]("notary checkpoint", 1)
	wire.Stored[observationRow]("notary observation", 1)
	wire.Stored[record]("notary page", 1)
	wire.Stored[signedFounding]("notary founding", 1)
}
