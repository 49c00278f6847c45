package directory

import "example.com/relay/protocol"

// MayHaveDroppedRevocations reports whether an entry has as many as it may, so that Sign may have left older ones out.
func MayHaveDroppedRevocations(e *protocol.Entry) bool { return len(e.Revocations) >= maxRevocations }
