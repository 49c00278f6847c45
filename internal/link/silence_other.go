//go:build !linux

package link

// deliveryOf cannot tell here, so a link recovers from a partition only when TCP next retransmits.
func deliveryOf(uintptr) (state delivery, t output) { return acknowledged, t }
