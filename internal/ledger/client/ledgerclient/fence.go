package ledgerclient

import "example.com/relay/protocol"

// A fence has the ledger refuse our commands once another process of our firm has taken over. See protocol.Fenced.
type fence struct {
	doubt func() // Nil for a client that asks for no fence.
	term  uint64
}

// Fence has fenced commands sent under a term, or kept back while that is zero. One that is refused as Deposed gets no
// answer, since the process that has taken over may yet carry it out. It waits for the next term, and doubt is called.
func (c *Client) Fence(term uint64, doubt func()) {
	c.fence = fence{doubt, term}
	c.unsent = c.unsent || term != 0 && c.fencedPending()
}

func (c *Client) fencedPending() bool {
	for _, r := range c.pending {
		if protocol.Fenced(r.body) {
			return true
		}
	}
	return false
}

func (f *fence) holds(r *request) bool {
	return f.doubt != nil && f.term == 0 && protocol.Fenced(r.body)
}

func (f *fence) termFor(r *request) uint64 {
	if protocol.Fenced(r.body) {
		return f.term
	}
	return 0
}

func (f *fence) refuses(r *request, m *protocol.Reply) bool {
	if f.doubt == nil || m.Refusal != protocol.Deposed || !protocol.Fenced(r.body) {
		return false
	}
	f.doubt()
	return true
}
