package customer

import (
	"strings"

	"example.com/relay/protocol"
)

// Why a provider's policy refuses an order.
const (
	NoOriginator      protocol.Refusal = "no_originator"
	OriginatorChanged protocol.Refusal = "originator_changed"
	PartiesTooLong    protocol.Refusal = "parties_too_long"
)

// reasonMark joins a core's own reason to its name, so that a failure keeps it wherever that is kept. No name has a space.
const reasonMark = " for "

// WithReason names who has refused, and why in its own word. One that is not a name, such as daily_limit, is left out.
func WithReason(by, reason string) string {
	if !protocol.ValidName(reason) {
		return by
	}
	return by + reasonMark + reason
}

func cutReason(by string) (name, reason string) {
	name, reason, _ = strings.Cut(by, reasonMark)
	return name, reason
}
