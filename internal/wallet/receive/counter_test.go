package receive

import (
	"testing"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

type counter struct {
	*wallettest.Counter
	*Receiver
}

func newCounter(t *testing.T) *counter {
	c := wallettest.New(t)
	r := New(c.Config, &c.Out, c.Home, c.Market, protocol.NewPostbox(c.Config.Key))
	r.SetTime(clock)
	r.CaughtUp()
	r.SeenAll()
	c.Part = r
	return &counter{c, r}
}

const clock = wallettest.Clock

func sent[T wire.Value](c *counter) []T { return wallettest.Sent[T](c.Counter) }

// submitted lists the answers that have been sent to notaries.
func submitted(c *counter) (answers []protocol.Response) {
	for _, m := range sent[*protocol.Submit](c) {
		answers = append(answers, m.Responses...)
	}
	return answers
}

func requests[T any](c *counter) map[uint64]T { return wallettest.Requests[T](c.Counter) }

func (c *counter) Step(now protocol.Instant, from string, input any) {
	c.Counter.Step(now, from, input)
}
