package notary

import "example.com/relay/protocol/wire"

func init() { wire.Stored[signedFounding]("notary founding", 1) }
