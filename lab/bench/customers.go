package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	plainInFlight  = 4096 // The same for requests with one item each.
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
	reads                 readCounts
}

// customers plays the part of all of one wallet's customers, through its public API.
type customers struct {
	funded uint64 // The cursor up to which the changes are the driver's own setting up.

	*workload.Workload
	*progress
	wallet   *client.Client
	calls    *caller // For orders and answers.
	log      *history.Writer[history.Exchange]
	rows     []int // Those that they send.
	received int   // How many are sent to them.
	zero     atomic.Int64
	polls    int  // How many connections each round of reads may have.
	parties  int  // The bytes of party data in each order.
	plain    bool // Each order and answer has a request of its own.

	quotes chan struct{}

	mu     sync.Mutex
	queues [2]queue // Answers go in calls of their own, so that none waits for an order's commit.
	orders map[int]*item
	offers map[string]*item
}

// A queue is the items that are due, of one kind.
type queue struct {
	items []*item
	rows  []int // Those that have yet to start, and need no quote. Each joins the items when it is due.
	lines int   // How many plain requests it may have under way.
	wake  node.Bell
}

const answerQueue, orderQueue = 0, 1

// An item is an order, or an answer to an offer. It is sent until it is taken in.
type item struct {
	history.Exchange
	ticket  string // To accept by, if the offer came with one.
	waiting bool   // For its time, or in the queue.
	ended   bool   // An order with an outcome.
	through int    // How many copies of an order may have been taken in.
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
	var quoted []int
	c.mu.Lock()
	for _, i := range c.rows {
		if q := &c.queues[orderQueue]; c.Rows[i].Mode == client.Auto {
			quoted = append(quoted, i)
		} else {
			q.rows = append(q.rows, i)
		}
	}
	c.mu.Unlock()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for i := range c.queues {
		if c.plain {
			tasks.Go(func() { c.deliverSingly(ctx, &c.queues[i]) })
		} else {
			tasks.Go(func() { c.deliver(ctx, &c.queues[i]) })
		}
	}
	if c.Surge != nil {
		for _, after := range c.Surge.ReadsMS {
			tasks.Go(func() { c.poll(ctx, after.Duration()) })
		}
	}
	for _, i := range quoted {
		if !node.Sleep(ctx, c.start(i).Sub(now())) {
			return
		}
		order := c.begin(i)
		tasks.Go(func() { c.quoteThenOrder(ctx, i, order) })
	}
}

func (c *customers) start(row int) protocol.Instant {
	return c.Rows[row].StartMS.After(protocol.Instant(c.zero.Load()))
}

// begin returns a row's order.
func (c *customers) begin(i int) client.Order {
	c.started.Add(1)
	row := &c.Rows[i]
	return client.Order{
		Key: c.Key(i, c.start(i)), Memo: workload.Memo(i),
		Sender: c.Address(row.Sender).String(), Receiver: c.Address(row.Receiver).String(),
		Amount: int64(row.Amount), MaxCost: int64(row.MaxCost), Mode: row.Mode, Deadline: row.Deadline(protocol.Instant(c.zero.Load())).Time(),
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
	c.send(c.newOrder(row, order), 0)
}

// newOrder returns a row's item. The caller holds mu.
func (c *customers) newOrder(row int, order client.Order) *item {
	it := &item{Exchange: history.Exchange{Kind: history.Order, Row: row, Order: &order}}
	c.orders[row] = it
	return it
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
	if delay <= 0 {
		q.add(it)
		return
	}
	time.AfterFunc(delay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		q.add(it)
	})
}

func (q *queue) add(it *item) {
	if q.items = append(q.items, it); len(q.items) == 1 {
		q.wake.Ring()
	}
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
