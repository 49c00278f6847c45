package send

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

type counter struct {
	*wallettest.Counter
	*Sender
	shelf *shelf
}

func newCounter(t *testing.T) *counter { return newCounterWith(t, statetest.NewRows()) }

func newCounterWith(t *testing.T, rows *statetest.Rows) *counter {
	c, shelf := wallettest.New(t), newShelf(rows)
	s := New(c.Config, &c.Out, c.Home, c.Ledgers, c.Market, protocol.NewPostbox(c.Config.Key), shelf.store)
	s.SetTime(clock)
	shelf.session = c.Home.Session
	shelf.commit()
	s.CaughtUp(0)
	s.noticeTerm()
	c.Part, c.Lost, c.Followed = s, s.Lost, s.Followed
	c.Round("")
	return &counter{c, s, shelf}
}

const clock = wallettest.Clock

func sent[T wire.Value](c *counter) []T { return wallettest.Sent[T](c.Counter) }

func requests[T any](c *counter) map[uint64]T { return wallettest.Requests[T](c.Counter) }

func (c *counter) Step(now protocol.Instant, from string, input any) {
	c.Counter.Step(now, from, input)
}

func (c *counter) Ready(now protocol.Instant) node.Effects { return c.Counter.Ready(now) }

// balance reads an account, and passes on any refusal.
func (c *counter) balance(address string, refused func(*client.Error)) {
	ask := func(account string) wire.Value { return &protocol.GetBalance{Account: account} }
	customer.Read(c.Home, address, ask, func(_ int, refusal *client.Error) { refused(refusal) }, func(*protocol.Balance) {})
}
