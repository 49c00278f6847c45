package ledgerclient

import (
	"encoding/binary"
	"log/slog"

	"example.com/relay/internal/ledger/client/abridge"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// maxAdopted bounds the charters that we remember. Any others are sent with each escrow that needs them.
const maxAdopted = 1 << 16

// A stream is a client's Watch, across every failover.
type stream struct {
	watch     *protocol.Watch // As the next leader is to be sent it.
	onChanges func(*protocol.Changes)
	live      bool
	lapses    int
	ahead     ahead
	reader    abridge.Reader
	shown     protocol.Changes // What onChanges is being given.
}

// Watch starts the one stream of changes. Every escrow that onChanges is given is whole, and the message has no Briefs.
// The message and its list of escrows are wiped when onChanges returns. Whatever an escrow points to may be kept.
func (c *Client) Watch(w protocol.Watch, onChanges func(*protocol.Changes)) {
	c.watch, c.onChanges = &w, onChanges
	c.resume()
}

// Payments is for onChanges. It has the ID of each escrow's terms, or zero if that has none.
func (c *Client) Payments() []protocol.PaymentID { return c.reader.Payments }

// KeepHeld sets Watch.Places, from when the stream next begins.
func (c *Client) KeepHeld(places int) { c.watch.Places = places }

// ShowHeldAgain has the stream show every held escrow once more. It keeps its place, so no change is missed.
func (c *Client) ShowHeldAgain() {
	c.watch.Held, c.live, c.ahead = true, false, ahead{}
	c.resume()
}

// Live reports whether the stream is connected and has caught up.
func (c *Client) Live() bool { return c.live }

// Complete reports whether the stream has shown every escrow that was held when it began.
func (c *Client) Complete() bool { return !c.watch.Held }

// Shown reports whether a balance says that the present stream has shown every such escrow that pays its account.
func (c *Client) Shown(b *protocol.Balance) bool { return b.Shown != 0 && b.Shown == c.watch.Stream }

// Cursor is how far the stream has come, with no change missing.
func (c *Client) Cursor() uint64 { return c.watch.After }

func (c *Client) resume() {
	if c.watch != nil && c.leader != "" {
		c.watch.Stream++
		w := *c.watch
		c.reader.Restart(w.Places)
		c.out.Send(c.leader, &w)
		c.out.Send(c.leader, &protocol.Taken{Stream: w.Stream})
	}
}

func (c *Client) hearChanges(from string, m *protocol.Changes) {
	if c.watch != nil && from == c.leader && m.Stream == c.watch.Stream {
		if m.Missed && c.lapse() {
			return
		}
		if !c.reader.Read(m, (*sentPrepares)(c)) {
			c.follow(c.leader, c.term) // A repeat of a Prepare was refused, and then the first was carried out.
			return
		}
		c.show(m)
	}
	for tags := m.Done; ; {
		tag, length := binary.Uvarint(tags)
		if length <= 0 {
			return
		}
		tags = tags[length:]
		c.reply(tag, done)
	}
}

// done answers each request that simply worked.
var done = new(protocol.Reply)

// show gives the watcher what the reader has made of a message.
func (c *Client) show(m *protocol.Changes) {
	c.live, c.watch.Held = m.Live, c.watch.Held && !m.Complete()
	// Even before that, the watcher must hear what becomes of the escrows that it has been shown.
	c.watch.After = m.Cursor
	for _, charter := range m.Charters {
		if len(c.adopted) < maxAdopted {
			c.adopted[charter.Committee.ID()] = charter.Until
		}
	}
	c.ahead.sift(&c.reader, m.Cursor)
	c.shown = *m
	c.shown.Escrows, c.shown.Briefs, c.shown.Seals, c.shown.Done = c.reader.Escrows, nil, nil, nil
	if len(m.Briefs) > 0 && node.Tracing() {
		for i := range c.shown.Escrows {
			node.TraceChange("from", c.leader, &c.shown.Escrows[i])
		}
	}
	c.onChanges(&c.shown)
	c.shown = protocol.Changes{}
	c.reader.Clear()
}

// sentPrepares is a client as its stream's reader sees it.
type sentPrepares Client

func (s *sentPrepares) Prepared(tag uint64) *protocol.Prepare {
	if r := s.pending[tag>>turnBits]; r != nil {
		return r.prepare
	}
	return nil
}

// Lapses counts the times that the stream has fallen beyond the ledger's horizon. Each is told to OnEra as a change.
func (c *Client) Lapses() int { return c.lapses }

// lapse has a watcher that has missed some changes start afresh, from the present. It reports false if the watcher cannot, or the ledger says so too often to be believed.
func (c *Client) lapse() bool {
	h := &c.history
	if h.changes.PerSecond, h.changes.Burst = 1, eraBurst*eraSeconds; c.OnEra == nil || !h.changes.Allow(c.now, "lapse", eraSeconds) {
		return false
	}
	slog.Warn("we were out of touch with a ledger for longer than its horizon, so its escrows are read again", "ledger", c.Ledger.ID)
	c.lapses++
	c.watch.After = protocol.Present
	c.startAfresh()
	c.follow(c.leader, c.term)
	return true
}
