//go:build !linux

package link

// limitSilence does nothing here, so a link recovers from a partition only when TCP next retransmits.
func limitSilence(uintptr) {}
