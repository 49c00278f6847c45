package connector

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/protocol"
)

// Liquidity is the news that a balance has fallen below the operator's mark, or has recovered.
type Liquidity struct {
	Connector string          `json:"connector"`
	Ledger    string          `json:"ledger"`
	Low       bool            `json:"-"`
	Available protocol.Amount `json:"available"`
	Mark      protocol.Amount `json:"mark"`
	At        time.Time       `json:"-"`
}

// warn counts a balance as recovered only at a quarter above the mark, so that
// one which hovers there does not make news with every payment. Nothing is
// saved: a connector that starts low says so again.
func (c *Connector) warn(a *account) {
	ledger := a.id
	mark := c.settings.LowLiquidity[ledger]
	if low := a.balance < mark || a.low && a.balance-mark < mark/4; low != a.low {
		a.low = low
		c.out.Notify(Liquidity{c.config.Name, ledger, low, a.balance, mark, c.now.Time()})
	}
}

// postWarnings sends a shell's Liquidity news to the configured webhook, until
// stop is called. While the endpoint is down, only a ledger's latest news waits
// behind that which is being sent.
func postWarnings(c *config.Node, world node.World, shell *node.Shell) (stop func(), err error) {
	endpoint, err := webhook.Open(c, world)
	if endpoint == nil {
		return func() {}, err
	}
	endpoint.FollowSecrets(c) // To start again for a new secret would end the prices that have been fed.
	shell.Shortages, shell.Reloaded = endpoint.Shortages, func(*config.Node) error { endpoint.Resume(); return nil }
	ctx, cancel := context.WithCancel(context.Background())
	var senders sync.WaitGroup
	latest := map[string]chan Liquidity{}
	queue := func(ledger string) chan Liquidity {
		if latest[ledger] == nil {
			news := make(chan Liquidity, 1)
			latest[ledger] = news
			senders.Go(func() {
				for ctx.Err() == nil {
					select {
					case l := <-news:
						endpoint.Deliver(ctx, l.message())
					case <-ctx.Done():
					}
				}
			})
		}
		return latest[ledger]
	}
	shell.Notify = func(news []any) {
		for _, item := range news {
			if l, ok := item.(Liquidity); ok {
				select {
				case <-queue(l.Ledger):
				default:
				}
				queue(l.Ledger) <- l
			}
		}
	}
	return func() { cancel(); senders.Wait() }, nil
}

func (l Liquidity) message() webhook.Message {
	kind := "restored"
	if l.Low {
		kind = "low"
	}
	id := fmt.Sprintf("%s-%s-%s-%d", l.Connector, l.Ledger, kind, l.At.UnixMicro())
	return webhook.Message{ID: id, Type: "liquidity." + kind, Time: l.At, Data: l}
}
