package receive

import (
	"cmp"
	"slices"
	"testing"

	"example.com/relay/internal/wallet/accounts/choices"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

type counter struct {
	*wallettest.Counter
	*Receiver
	// slots are the voided slots of ledger A that hold records. Another counter with the same ones is the wallet after a restart.
	slots map[protocol.Slot]*protocol.Escrow
	// absence, if set, is what the ledger says of any other slot.
	absence protocol.Refusal
}

func newCounter(t *testing.T) *counter { return startOn(t, statetest.NewRows()) }

// startOn is a process whose ledger has some rows.
func startOn(t *testing.T, rows *statetest.Rows) *counter {
	c := wallettest.New(t)
	c.Rows = rows.Start(statetest.Settings)
	c.Rows.Settle(clock)
	r := New(c.Config, &c.Out, c.Home, c.Market, protocol.NewPostbox(c.Config.Key), c.Rows.Store)
	r.SetTime(clock)
	r.CaughtUp()
	r.SeenAll()
	c.Part = r
	return &counter{c, r, map[protocol.Slot]*protocol.Escrow{}, protocol.OK}
}

// SetAutoAccept saves an account's choice, for every escrow.
func (c *counter) SetAutoAccept(account string, on bool) {
	c.write(func(t *state.Tx) { choices.Set(t, account, choices.Choice{On: on}) })
}

func (c *counter) write(f func(*state.Tx)) {
	c.Rows.Update(func(t *state.Tx) error { f(t); return nil }, nil)
	c.Rows.Settle(clock)
}

// Show has ledger A report some escrows, and then answer for their records.
func (c *counter) Show(escrows ...protocol.Escrow) {
	c.Counter.Show(escrows...)
	c.keepRecords()
}

// keepRecords answers the requests for records that have been sent, and takes them out of Sent. All else stays there.
func (c *counter) keepRecords() {
	var replies []any
	others := slices.DeleteFunc(c.Sent, func(m wire.Value) bool {
		reply := c.recordReply(m)
		if reply != nil {
			replies = append(replies, reply)
		}
		return reply != nil
	})
	c.Sent = nil
	if len(replies) > 0 {
		c.Round("A/0", replies...)
		c.keepRecords()
	}
	c.Sent = append(others, c.Sent...)
}

// sayKept is the origin's answer to a message, if that asks whether it has kept some signatures.
func (c *counter) sayKept(m wire.Value) bool {
	asked, ok := m.(*protocol.WantKept)
	if ok {
		c.Receiver.Step(c.Market.Peer("B/wallet"), &protocol.Kept{Payments: asked.Payments})
	}
	return ok
}

// recordReply is ledger A's answer to a message, if that writes a record, reads a slot or asks whether the ledger is open.
func (c *counter) recordReply(m wire.Value) *protocol.Reply {
	request, ok := m.(*protocol.Request)
	if !ok {
		return nil
	}
	var slot protocol.Slot
	switch body := request.Body.(type) {
	case *protocol.Receive:
		except := new(protocol.Received)
		for _, v := range body.Records {
			if first := c.slots[v.Slot]; first != nil {
				except.Filled = append(except.Filled, *first)
			}
			c.void(&v)
		}
		return &protocol.Reply{Tag: request.Tag, Body: except}
	case *protocol.Void:
		slot = body.Slot
		c.void(body)
	case *protocol.Find:
		slot = protocol.Slot{Payer: body.Payer, Key: body.Key}
	case *protocol.GetBreaks:
		return &protocol.Reply{Tag: request.Tag, Body: &protocol.Breaks{Open: true}}
	default:
		return nil
	}
	if c.slots[slot] == nil {
		return &protocol.Reply{Tag: request.Tag, Refusal: cmp.Or(c.absence, protocol.NotFound)}
	}
	return &protocol.Reply{Tag: request.Tag, Body: c.slots[slot]}
}

func (c *counter) void(v *protocol.Void) {
	if c.slots[v.Slot] == nil {
		c.slots[v.Slot] = &protocol.Escrow{Prepare: protocol.Prepare{Slot: v.Slot, Note: v.Note}, State: protocol.Voided, SettledAt: clock}
	}
}

const clock = wallettest.Clock

func sent[T wire.Value](c *counter) []T { return wallettest.Sent[T](c.Counter) }

// submitted lists the answers that have been sent to notaries.
func submitted(c *counter) (answers []protocol.Response) {
	for _, m := range sent[*protocol.Submit](c) {
		answers = append(answers, m.Responses()...)
	}
	return answers
}

func requests[T any](c *counter) map[uint64]T { return wallettest.Requests[T](c.Counter) }

func (c *counter) Step(now protocol.Instant, from string, input any) {
	c.Counter.Step(now, from, input)
}
