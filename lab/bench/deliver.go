package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/text/jsonout"
	"example.com/relay/lab/history"
)

// maxBulk is how many bytes of tickets and party data leave a batch well within what a wallet reads.
const maxBulk = 896 << 10

// bulk counts an order's other fields only if it has party data, since a full batch of plain ones is small.
func (c *customers) bulk(it *item) int {
	const otherFields = 320
	if it.Order != nil && c.parties > 0 {
		return c.parties + otherFields
	}
	return len(it.ticket)
}

// take removes a batch's worth from a queue.
func (c *customers) take(q *queue) (items []*item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at := now(); len(q.rows) > 0 && len(q.items) < client.MaxBatch && c.start(q.rows[0]) <= at; q.rows = q.rows[1:] {
		q.items = append(q.items, c.newOrder(q.rows[0], c.begin(q.rows[0])))
	}
	n := 0
	for size := 0; n < min(len(q.items), client.MaxBatch) && size < maxBulk; n++ {
		size += c.bulk(q.items[n])
	}
	items = make([]*item, 0, n)
	for _, it := range q.items[:n] {
		it.waiting = false
		if !it.ended {
			it.through++
			items = append(items, it)
		}
	}
	if q.items = q.items[n:]; len(q.items) > 0 {
		q.wake.Ring()
	}
	return items
}

// await is take, but waits for an item. It returns none when ctx has ended.
func (c *customers) await(ctx context.Context, q *queue) []*item {
	for ctx.Err() == nil {
		if items := c.take(q); len(items) > 0 {
			return items
		}
		wait := time.Hour
		if len(q.rows) > 0 { // Only this goroutine changes them.
			wait = c.start(q.rows[0]).Sub(now())
		}
		q.wake.Await(ctx, wait)
	}
	return nil
}

// deliver sends a queue's items in batches, with a gap after each, which is less as the batch is fuller. The gap follows the time that the wallet takes to answer,
// so a slow one gets fewer and larger batches. The wait counts towards the payments' latency.
func (c *customers) deliver(ctx context.Context, q *queue) {
	var calls errgroup.Group
	defer calls.Wait()
	calls.SetLimit(inFlight)
	var gap atomic.Int64
	for {
		items := c.await(ctx, q)
		if len(items) == 0 {
			return
		}
		calls.Go(func() error {
			began := time.Now()
			answered := c.batch(ctx, items)
			if took := time.Since(began); answered {
				gap.Store(int64(max(min(took*3/2, maxGap), took/inFlight)))
			} else {
				gap.Store(int64(retryPause))
			}
			return nil
		})
		size := 0
		for _, it := range items {
			size += c.bulk(it)
		}
		room := client.MaxBatch - max(len(items), size*client.MaxBatch/maxBulk)
		node.Sleep(ctx, time.Duration(gap.Load())*time.Duration(room)/client.MaxBatch)
	}
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// appendBatch records some items, and encodes them as a client.Batch.
func (c *customers) appendBatch(text []byte, items []*item) []byte {
	opening := "{"
	for _, list := range [...][2]history.Kind{{history.Order, "orders"}, {history.Accept, "accept"}, {history.Decline, "decline"}} {
		before := opening + `"` + string(list[1]) + `":[`
		for _, it := range items {
			if it.Kind != list[0] {
				continue
			}
			if c.record(it.Exchange); it.Order != nil {
				text = c.appendOrder(append(text, before...), it)
			} else {
				text = jsonout.String(text, before, cmp.Or(it.ticket, it.Offer))
			}
			before, opening = ",", "],"
		}
	}
	return append(text, "]}"...)
}

// batch reports whether the wallet answered.
func (c *customers) batch(ctx context.Context, items []*item) bool {
	var result client.BatchResult
	body := bodies.Get().(*[]byte)
	*body = c.appendBatch((*body)[:0], items)
	err := c.calls.post(ctx, "/v1/batch", *body, func(answer []byte) error { return json.Unmarshal(answer, &result) })
	bodies.Put(body)
	c.noteBreak(err)

	c.mu.Lock()
	defer c.mu.Unlock()
	var orders, accepts, declines int
	next := func(refusals map[int]*client.Error, place *int) error {
		refusal := refusals[*place]
		if *place++; refusal != nil {
			return refusal
		}
		return err
	}
	for _, it := range items {
		switch it.Kind {
		case history.Order:
			c.answered(it, next(result.Orders, &orders))
		case history.Accept:
			c.answered(it, next(result.Accept, &accepts))
		default:
			c.answered(it, next(result.Decline, &declines))
		}
	}
	return err == nil
}

// deliverSingly sends each item in a request of its own, as soon as it is due. It keeps its goroutines, since a new one must first grow its stack.
func (c *customers) deliverSingly(ctx context.Context, q *queue) {
	var calls errgroup.Group
	defer calls.Wait()
	calls.SetLimit(q.lines)
	next := make(chan *item)
	defer close(next)
	for items := c.await(ctx, q); len(items) > 0; items = c.await(ctx, q) {
		for _, it := range items {
			select {
			case next <- it:
				continue
			default:
			}
			started := calls.TryGo(func() error {
				for it := it; it != nil; it = <-next {
					c.single(ctx, it)
				}
				return nil
			})
			if !started {
				next <- it
			}
		}
	}
}

func (c *customers) single(ctx context.Context, it *item) {
	var err error
	if c.record(it.Exchange); it.Order == nil {
		err = c.calls.post(ctx, "/v1/offers/"+cmp.Or(it.ticket, it.Offer)+"/"+string(it.Kind), nil, func([]byte) error { return nil })
	} else {
		text := c.appendOrder(make([]byte, 0, 256+c.parties), it)
		err = c.calls.post(ctx, "/v1/payments", text, func(payment []byte) error {
			text = append(appendOpening(text[:0], now(), history.Taken, it.Row), `{"cursor":0,"payment":`...)
			c.log.AddText(text, bytes.TrimSpace(payment), []byte("}}\n"))
			return nil
		})
	}
	if c.noteBreak(err) {
		node.Sleep(ctx, retryPause)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered(it, err)
}

// noteBreak records an error unless it is a refusal, and reports whether it did.
func (c *customers) noteBreak(err error) bool {
	if _, refused := errors.AsType[*client.Error](err); err == nil || refused {
		return false
	}
	c.broken(err)
	return true
}

// answered acts on the end of one copy of an item. The caller holds mu.
func (c *customers) answered(it *item, err error) {
	if refusal, refused := errors.AsType[*client.Error](err); refused {
		c.rejected(it, refusal)
	} else if err != nil {
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			it.through--
		}
		c.send(it, 0)
	}
	if it.Order == nil {
		c.answers.Add(-1)
	}
}
