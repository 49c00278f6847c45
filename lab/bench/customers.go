package bench

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

const (
	// inFlight is the most batches of orders, and of answers, on their way to one wallet. A batch of orders is answered
	// after a commit, which can take half a second, and an order should not wait for others' commits.
	inFlight       = 32
	quotesInFlight = 4
	maxGap         = 20 * time.Millisecond
	retryPause     = 50 * time.Millisecond
	requestTimeout = 5 * time.Second
)

// progress is how a run stands, by its customers' and operators' first impressions.
type progress struct {
	started, paid, failed atomic.Int64
	answers               atomic.Int64 // Those that receivers have yet to hand over.
	held                  atomic.Int64
	changed               atomic.Int64 // The instant of the latest change on any ledger.
}

// customers plays the part of all of one wallet's customers, through its public API.
type customers struct {
	*workload.Workload
	*progress
	wallet *client.Client
	log    *history.Writer[history.Exchange]
	rows   []int // Those that they send.
	zero   atomic.Int64

	quotes chan struct{}

	mu     sync.Mutex
	queues [2]queue // Answers go in calls of their own, so that none waits for an order's commit.
	orders map[int]*item
	offers map[string]*item
}

// A queue is the items that are due, of one kind.
type queue struct {
	items []*item
	wake  node.Bell
}

const answerQueue, orderQueue = 0, 1

// An item is an order, or an answer to an offer. It is sent until it is taken in.
type item struct {
	history.Exchange
	waiting bool // For its time, or in the queue.
	ended   bool // An order with an outcome.
	through int  // How many copies of an order may have been taken in.
}

func newCustomers(w *workload.Workload, p *progress, wallet *client.Client, log *history.Writer[history.Exchange]) *customers {
	return &customers{
		Workload: w, progress: p, wallet: wallet, log: log,
		queues: [2]queue{{wake: node.NewBell()}, {wake: node.NewBell()}}, quotes: make(chan struct{}, quotesInFlight),
		orders: map[int]*item{}, offers: map[string]*item{},
	}
}

// play starts each row at its time, whatever has become of earlier ones.
func (c *customers) play(ctx context.Context, zero protocol.Instant) {
	c.zero.Store(int64(zero))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for i := range c.queues {
		tasks.Go(func() { c.deliver(ctx, &c.queues[i]) })
	}
	for _, i := range c.rows {
		row := &c.Rows[i]
		if !node.Sleep(ctx, row.StartMS.After(zero).Sub(now())) {
			return
		}
		c.started.Add(1)
		order := client.Order{
			Key: workload.Key(i, row.StartMS.After(zero)), Memo: workload.Memo(i),
			Sender: c.Address(row.Sender).String(), Receiver: c.Address(row.Receiver).String(),
			Amount: int64(row.Amount), MaxCost: int64(row.MaxCost), Mode: row.Mode, Deadline: row.Deadline(zero).Time(),
		}
		if row.Mode == client.Auto {
			tasks.Go(func() { c.quoteThenOrder(ctx, i, order) })
		} else {
			c.order(i, order)
		}
	}
}

// quoteThenOrder lets the sender learn the mode before any money is locked.
func (c *customers) quoteThenOrder(ctx context.Context, row int, order client.Order) {
	for ; ; node.Sleep(ctx, retryPause) {
		select {
		case c.quotes <- struct{}{}:
		case <-ctx.Done():
			return
		}
		c.record(history.Exchange{Kind: history.Quote, Row: row, Order: &order})
		request, cancel := context.WithTimeout(ctx, requestTimeout)
		quote, err := c.wallet.Quote(request, order)
		cancel()
		<-c.quotes
		refusal, refused := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			c.record(history.Exchange{Kind: history.Quoted, Row: row, Quote: &quote})
			order.Mode = quote.Mode
		case !refused:
			c.broken(err)
			continue
		default:
			c.record(history.Exchange{Kind: history.Quoted, Row: row, Error: refusal})
			if refusal.Code == string(protocol.Unavailable) {
				continue
			}
		}
		c.order(row, order)
		return
	}
}

func (c *customers) order(row int, order client.Order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.orders[row] = &item{Exchange: history.Exchange{Kind: history.Order, Row: row, Order: &order}}
	c.send(c.orders[row], 0)
}

// send queues an item after a delay, unless it is waiting already. The caller holds mu.
func (c *customers) send(it *item, delay time.Duration) {
	if it.waiting {
		return
	}
	it.waiting = true
	q := &c.queues[orderQueue]
	if it.Order == nil {
		q = &c.queues[answerQueue]
		c.answers.Add(1)
	}
	add := func() { q.items = append(q.items, it); q.wake.Ring() }
	if delay <= 0 {
		add()
		return
	}
	time.AfterFunc(delay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		add()
	})
}

// take removes a batch's worth from a queue.
func (c *customers) take(q *queue) (items []*item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := min(len(q.items), client.MaxBatch)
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

// deliver sends a queue's items in batches, with a gap after each, which is less as the batch is fuller. The gap follows the time that the wallet takes to answer,
// so a slow one gets fewer and larger batches. The wait counts towards the payments' latency.
func (c *customers) deliver(ctx context.Context, q *queue) {
	var calls errgroup.Group
	defer calls.Wait()
	calls.SetLimit(inFlight)
	var gap atomic.Int64
	for {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
		items := c.take(q)
		if len(items) == 0 {
			continue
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
		node.Sleep(ctx, time.Duration(gap.Load())*time.Duration(client.MaxBatch-len(items))/client.MaxBatch)
	}
}

// batch reports whether the wallet answered.
func (c *customers) batch(ctx context.Context, items []*item) bool {
	var batch client.Batch
	for _, it := range items {
		switch c.record(it.Exchange); it.Kind {
		case history.Order:
			batch.Orders = append(batch.Orders, *it.Order)
		case history.Accept:
			batch.Accept = append(batch.Accept, it.Offer)
		default:
			batch.Decline = append(batch.Decline, it.Offer)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result, err := c.wallet.Batch(ctx, batch)
	whole, refused := errors.AsType[*client.Error](err)
	if err != nil && !refused {
		c.broken(err)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	refusals := map[history.Kind]map[int]*client.Error{
		history.Order: result.Orders, history.Accept: result.Accept, history.Decline: result.Decline,
	}
	places := map[history.Kind]int{}
	for _, it := range items {
		refusal := refusals[it.Kind][places[it.Kind]]
		places[it.Kind]++
		switch {
		case refusal != nil:
			c.rejected(it, refusal)
		case refused:
			c.rejected(it, whole)
		case err != nil:
			if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
				it.through--
			}
			c.send(it, 0)
		}
		if it.Order == nil {
			c.answers.Add(-1)
		}
	}
	return err == nil
}

// rejected deals with a copy of an item that was not taken in. That is a
// refusal of the payment only if no other copy can have been.
func (c *customers) rejected(it *item, refusal *client.Error) {
	it.through--
	x, code := history.Exchange{Kind: history.Rejected, Row: it.Row, Offer: it.Offer, Error: refusal}, protocol.Refusal(refusal.Code)
	switch {
	case it.Order != nil && it.through == 0 && code != protocol.Unavailable:
		x.Kind = history.Refused
		c.end(it.Row, &c.failed)
	case code == protocol.Unavailable || code == protocol.Busy:
		c.send(it, retryPause)
	}
	c.record(x)
}

// end notes a row's outcome. The caller holds mu.
func (c *customers) end(row int, count *atomic.Int64) {
	if it := c.orders[row]; it != nil {
		it.ended = true
		delete(c.orders, row)
		count.Add(1)
	}
}

func (c *customers) record(x history.Exchange) {
	x.At = now()
	c.log.Add(&x)
}

func (c *customers) broken(err error) {
	c.record(history.Exchange{Kind: history.Broken, Row: history.NoRow, Error: &client.Error{Code: "broken", Message: err.Error()}})
}
