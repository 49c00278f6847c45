package ledgerclient

import (
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// A ledger that lies can have its caller start afresh only once in eraSeconds, after the first few times.
// Those are not put off, since a claim may be due.
const (
	eraSeconds = 30
	eraBurst   = 10
)

// maxEras bounds the lineage that is kept. Only a ledger that lies has more.
const maxEras = 1024

// history is what a client knows of its ledger's eras.
type history struct {
	era     protocol.EraID   // Zero until a leader has named one.
	lineage protocol.Lineage // Nil until it has been read.
	changes flow.Limit
	alarmed protocol.Instant // When a refusal was last logged.
	witness protocol.Witness // The furthest that we have seen this era go.
	firm    *protocol.Entry  // The ledger's present one. Nil unless the client is in a Set.
	unsaved bool
	lacking bool // The ledger lacks that, so we refuse it.
	// offer is the latest word of a leader in another era. It is not followed until it has told us its lineage.
	offer *offer
}

type offer struct {
	from string
	protocol.Leading
	asked bool
}

// Era is the ledger's present one, or zero if that is not yet known.
func (c *Client) Era() protocol.EraID { return c.history.era }

// Eras is what OnEra was last given. It must not be changed.
func (c *Client) Eras() protocol.Lineage { return c.history.lineage }

// hearLeader takes a replica's word that it leads.
func (c *Client) hearLeader(from string, m *protocol.Leading) {
	h := &c.history
	switch {
	case m.Era != h.era && h.era != protocol.EraID{}:
		h.offer = &offer{from: from, Leading: *m}
		c.askForEra(c.now)
	case m.Term >= c.term:
		if h.era = m.Era; h.era != (protocol.EraID{}) {
			c.introduce(from, h.lineage == nil)
		}
		c.follow(from, m.Term)
	default:
		c.rival = from
	}
}

// introduce sends what must come first on the link to a leader.
func (c *Client) introduce(leader string, wantEras bool) {
	w := c.history.witness
	if w.Signed != nil && c.history.lists(w.Signed.Key) {
		w.Listed = nil
	}
	c.out.Send(leader, &w)
	if wantEras {
		c.out.Send(leader, &protocol.GetEras{})
	}
}

func (c *Client) askForEra(now protocol.Instant) {
	h := &c.history
	if h.offer == nil || h.offer.asked {
		return
	}
	h.changes.PerSecond, h.changes.Burst = 1, eraBurst*eraSeconds
	if wait := h.changes.Wait(now, "", eraSeconds); wait > 0 {
		c.out.WakeAt(now.Add(wait) + 1)
		return
	}
	h.offer.asked = true
	c.introduce(h.offer.from, true)
}

func (c *Client) hearEras(from string, lineage protocol.Lineage) {
	h, era := &c.history, lineage.Current().ID
	lineage = slices.Clone(lineage[max(len(lineage)-maxEras, 0):])
	switch o := h.offer; {
	case o != nil && o.asked && o.from == from && o.Era == era:
		h.changes.Charge(c.now, "", eraSeconds)
		h.era, h.lineage, h.offer = era, lineage, nil
		h.witness, h.unsaved, h.lacking = protocol.Witness{}, true, false // The leader sends a head after its lineage.
		c.startAfresh()
		c.follow(from, o.Term)
	case from == c.leader && h.lineage == nil && era == h.era && len(lineage) > 0:
		h.lineage = lineage
		if c.OnEra != nil {
			c.OnEra(lineage, false)
		}
	}
}

// startAfresh drops what was known of the ledger before its new era.
func (c *Client) startAfresh() {
	if c.OnEra == nil {
		return
	}
	if w := c.watch; w != nil {
		w.Held, c.ahead = true, ahead{}
		if w.After != protocol.Present {
			// A wrong clock may have taken the lost cursors beyond the new ones.
			w.After = c.history.lineage.Resume(min(w.After, max(c.history.lineage.Current().Cursor, 1)-1))
		}
	}
	c.OnEra(c.history.lineage, true)
}
