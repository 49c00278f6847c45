package bench

import (
	"bytes"
	"context"
	"strconv"

	"github.com/segmentio/encoding/json"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/text/jsonout"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// listen follows the wallet's events until ctx ends. It calls listening each time the stream opens.
func (c *customers) listen(ctx context.Context, listening func()) {
	var event gist
	for cursor := c.funded; ctx.Err() == nil; node.Sleep(ctx, retryPause) {
		stream, err := c.wallet.Events(ctx, cursor)
		if err == nil {
			c.resubmit()
			listening()
			for text := []byte(nil); err == nil; {
				if text, err = stream.NextJSON(); err == nil {
					err = c.hear(text, &event)
				}
			}
			cursor = stream.Cursor()
			stream.Close()
		}
		if ctx.Err() == nil {
			c.broken(err)
		}
	}
}

// resubmit sends again each order with no outcome: the wallet may have forgotten it.
func (c *customers) resubmit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, it := range c.orders {
		c.send(it, 0)
	}
}

// A gist is as much of an event as the driver acts on.
type gist struct {
	Ticket  string `json:"ticket"`
	Payment struct {
		ID       string       `json:"id"`
		Incoming bool         `json:"incoming"`
		State    client.State `json:"state"`
		Memo     string       `json:"memo"`
		Key      string       `json:"key"`
	} `json:"payment"`

	scratch []byte
}

// skim reads an event without its hops and receipt, which are most of it and come last. The audit reads all of it.
func (g *gist) skim(text []byte) error {
	*g = gist{scratch: g.scratch}
	head, _, _ := bytes.Cut(text, []byte(`,"hops":`))
	p := &g.Payment
	// With no escapes and no inner objects, whatever looks like a field is one.
	if bytes.IndexByte(head, '\\') < 0 && bytes.Count(head, []byte("{")) == 2 {
		p.State, p.Incoming = client.State(field(head, `"state":"`)), bytes.Contains(head, []byte(`"incoming":true`))
		if !p.Incoming {
			p.Key = field(head, `"key":"`)
		} else if p.ID, p.Memo = field(head, `"id":"`), field(head, `"memo":"`); p.State == client.Offered {
			g.Ticket = field(head, `"ticket":"`)
		}
		if p.State != "" && (p.Incoming || p.Key != "") {
			return nil
		}
	}
	return json.Unmarshal(text, g)
}

// field returns the text from an opening to the next quote. Quotes are many, so it looks for what follows the first.
func field(text []byte, opening string) string {
	for found := true; found; {
		var before []byte
		if before, text, found = bytes.Cut(text, []byte(opening[1:])); found && bytes.HasSuffix(before, []byte(`"`)) {
			value, _, _ := bytes.Cut(text, []byte(`"`))
			return string(value)
		}
	}
	return ""
}

// hear records an event as it was sent, and acts on it.
func (c *customers) hear(text []byte, event *gist) error {
	at := now()
	if err := event.skim(text); err != nil {
		return err
	}
	p := &event.Payment
	row, err := strconv.Atoi(p.Memo)
	if !p.Incoming && p.Key != "" {
		row, err = workload.RowOf(p.Key)
	}
	if err != nil || row < 0 || row >= len(c.Rows) {
		row = history.NoRow
	}
	event.scratch = appendOpening(event.scratch[:0], at, history.Event, row)
	c.log.AddText(event.scratch, text, []byte("}\n"))

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case row == history.NoRow:
	case p.State == client.Offered:
		c.answer(row, p.ID, event.Ticket, at)
	case !p.State.Final():
	case p.Incoming:
		delete(c.offers, p.ID)
	case p.State == client.Paid:
		c.end(row, &c.paid)
	default:
		c.end(row, &c.failed)
	}
	return nil
}

// appendOpening begins a line whose event is encoded already.
func appendOpening(text []byte, at protocol.Instant, kind history.Kind, row int) []byte {
	text = jsonout.String(jsonout.Int(text, `{"at":`, at), `,"kind":`, kind)
	return append(jsonout.Int(text, `,"row":`, row), `,"event":`...)
}

// answer does the receiver's action. An offer that is shown again is answered
// again, but waited for only once. The caller holds mu.
func (c *customers) answer(i int, offer, ticket string, seen protocol.Instant) {
	row := &c.Rows[i]
	if row.Action == workload.Never || row.Action == workload.Unasked {
		return
	}
	if it := c.offers[offer]; it != nil {
		c.send(it, 0)
		return
	}
	it := &item{Exchange: history.Exchange{Kind: history.Decline, Row: i, Offer: offer}}
	if row.Action.Signs() {
		it.Kind, it.ticket = history.Accept, ticket
	}
	c.offers[offer] = it
	c.send(it, row.Due(protocol.Instant(c.zero.Load()), seen).Sub(now()))
}
