package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

const (
	// pollsInFlight is how many connections all wallets' customers have for each round of reads.
	pollsInFlight = 256
	// A customer gives up a read that has had no connection for this long.
	pollPatience = time.Second
)

// Reads counts the reads of status that a surge called for. They are load, and are not in the history.
type Reads struct {
	Answered int64 `json:"answered"`
	Refused  int64 `json:"refused"`
	Unsent   int64 `json:"unsent"`
}

type readCounts struct{ answered, refused, unsent atomic.Int64 }

func (r *readCounts) total() Reads {
	return Reads{r.answered.Load(), r.refused.Load(), r.unsent.Load()}
}

// poll reads the status of each of a surge's orders some time after its start, whether or not it was taken.
func (c *customers) poll(ctx context.Context, after time.Duration) {
	var lines sync.WaitGroup
	defer lines.Wait()
	var next atomic.Int64
	for range c.polls {
		lines.Go(func() {
			for n := int(next.Add(1)); n <= len(c.rows); n = int(next.Add(1)) {
				row := c.rows[n-1]
				switch wait := c.start(row).Add(after).Sub(now()); {
				case c.Rows[row].Class != workload.Surging:
				case wait < -pollPatience:
					c.reads.unsent.Add(1)
				case node.Sleep(ctx, wait):
					c.readStatus(ctx, row)
				}
			}
		})
	}
}

func (c *customers) readStatus(ctx context.Context, row int) {
	path := "/v1/accounts/" + c.Address(c.Rows[row].Sender).String() + "/payments/" + c.Key(row, c.start(row))
	err := c.calls.get(ctx, path, func([]byte) error { return nil })
	if refusal, refused := errors.AsType[*client.Error](err); err == nil || refused && refusal.Code == string(protocol.NotFound) {
		c.reads.answered.Add(1)
	} else {
		c.reads.refused.Add(1)
	}
}
