package send

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/orders"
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
	s := New(c.Config, &c.Out, c.Home, c.Ledgers, c.Market, shelf.store)
	s.SetTime(clock)
	for n := range c.Config.Wallet.Customers {
		c.Home.Learn(fmt.Sprint(n))
	}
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

// join puts a payment that has no order in the gate's queue.
func (c *counter) join(sender string) *payment {
	p := new(payment)
	c.gate.Open(&p.place, p, sender, "B")
	c.gate.Join(c.now, &p.place)
	return p
}

// next lets one payment through the gate, and does nothing with it.
func (c *counter) next() *payment {
	for range c.gate.Stuck(c.now) {
	}
	p, _ := c.gate.Next(c.now)
	return p
}

// narrow gives the gate a window that it will not open by itself, with some of the places taken.
func (c *counter) narrow(window, taken int) {
	c.gate.StartSlowly(clock.Add(time.Hour), window)
	for i := range taken {
		c.join(fmt.Sprint("other", i))
		c.next()
	}
}

func (c *counter) Quote(in client.Order) (client.Quote, *client.Error) { return c.Quotes.Quote(in) }

func (c *counter) CheckedQuote(in client.Order, done customer.Answer[client.Quote]) {
	c.Quotes.CheckedQuote(in, done)
}

// read is what the front end makes of a batch.
func read(batch ...client.Order) []orders.Request {
	return orders.ReadAll("A", batch, func(string) *client.Error { return nil })
}
