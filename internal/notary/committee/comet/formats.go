package comet

import "example.com/relay/protocol/wire"

func init() {
	wire.Stored[decided]("consensus block", 1)
	wire.Stored[ends]("consensus chain ends", 1)
	wire.Stored[signed]("consensus last signature", 1)
	wire.Stored[voted]("consensus journal", 1)
}
