package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	// suspectAfter is how long a node may leave a call unanswered before the client asks whether its partner has taken over.
	suspectAfter = 250 * time.Millisecond
	// It asks after a pause that grows from the first of these to the second.
	firstLook, lastLook = 40 * time.Millisecond, 500 * time.Millisecond
	lookTime            = 2 * time.Second
	// takeoverTime is how long a call that has failed waits for some node to serve.
	takeoverTime = 3 * time.Second
)

var errTakenOver = errors.New("the wallet's other node has taken over")

// nodes are a wallet's, of which one is active.
type nodes struct {
	all   []*node
	plain *url.URL // One that is reached in the clear, if any is.

	meeting sync.Once
	met     chan struct{} // Closed once some node has said that it serves, or none has.

	mu     sync.Mutex
	active *tenure
}

type node struct {
	url    string
	asking bool
	asked  time.Time
	ready  chan struct{} // Closed, and replaced, each time that it says it serves.
}

// A tenure lasts for as long as one node is taken to be the active one.
type tenure struct {
	*node
	context.Context
	end context.CancelFunc
}

func newNodes(urls string) *nodes {
	n := &nodes{met: make(chan struct{})}
	for text := range strings.SplitSeq(urls, ",") {
		text = strings.TrimSuffix(strings.TrimSpace(text), "/")
		n.all = append(n.all, &node{url: text, ready: make(chan struct{})})
		if u, err := url.Parse(text); err == nil && inClear(u) {
			n.plain = u
		}
	}
	n.follow(n.all[0])
	return n
}

func (n *nodes) follow(next *node) {
	n.active = &tenure{node: next}
	n.active.Context, n.active.end = context.WithCancel(context.Background())
}

func (n *nodes) current() *tenure {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.active
}

// AtActive is for a caller with HTTP code of its own. It calls try with the URL of the wallet's active node, and ends
// try's context if the other takes over. If try fails for want of a node, it is called again once one serves.
// inDoubt then says whether an earlier try may have taken effect. If so a refusal proves nothing, and the earlier error is returned.
func (c *Client) AtActive(ctx context.Context, try func(ctx context.Context, url string, inDoubt bool) error) error {
	return c.atActive(ctx, func(ctx context.Context, at *tenure, inDoubt bool) error { return try(ctx, at.url, inDoubt) }, true)
}

// atActive is told whether the call changes anything.
func (c *Client) atActive(ctx context.Context, try func(context.Context, *tenure, bool) error, changes bool) error {
	if len(c.nodes.all) == 1 {
		return try(ctx, c.nodes.active, false)
	}
	if changes {
		c.meet(ctx)
	}
	var doubt error
	var vouched *tenure // The last whose node has said that it serves.
	for {
		at := c.nodes.current()
		err := c.attempt(ctx, at, func(ctx context.Context) error { return try(ctx, at, doubt != nil) })
		refusal, refused := errors.AsType[*Error](err)
		if op, ok := errors.AsType[*net.OpError](err); changes && err != nil && ClassOf(err) == Unknown && (!ok || op.Op != "dial") {
			doubt = err
		} else if err != nil && doubt != nil {
			err = doubt
		}
		if err == nil || refused && refusal.Code != "unavailable" || at == vouched && at.Err() == nil || !c.await(ctx, at) {
			return err
		}
		vouched = c.nodes.current()
	}
}

// meet has a new client find the node that serves before it changes anything. A try at the other would be in doubt, and would hide
// any refusal from a program that makes a client for each call. A read that has succeeded proves nothing, since some are answered from memory.
func (c *Client) meet(ctx context.Context) {
	all := c.nodes
	all.meeting.Do(func() {
		met := sync.OnceFunc(func() { close(all.met) })
		var asking sync.WaitGroup
		for _, n := range all.all {
			asking.Go(func() {
				if c.serves(n.url) {
					all.mu.Lock()
					defer all.mu.Unlock()
					all.served(n)
					met()
				}
			})
		}
		go func() {
			asking.Wait()
			met()
		}()
	})
	select {
	case <-all.met:
	case <-ctx.Done():
	}
}

// attempt makes a call, which ends if another node takes over. A node that has lost power closes nothing.
func (c *Client) attempt(ctx context.Context, at *tenure, try func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(at, func() { cancel(errTakenOver) })()
	defer time.AfterFunc(suspectAfter, func() { c.seek(ctx, at, nil) }).Stop()
	return try(ctx)
}

// await reports whether some node has soon said that it serves.
func (c *Client) await(ctx context.Context, at *tenure) bool {
	ctx, cancel := context.WithTimeout(ctx, takeoverTime)
	defer cancel()
	c.nodes.mu.Lock()
	ready := at.ready
	c.nodes.mu.Unlock()
	return c.seek(ctx, at, ready)
}

// seek asks the other nodes until a tenure or ctx ends. Given the channel of the tenure's own node, it asks that too.
func (c *Client) seek(ctx context.Context, at *tenure, ready <-chan struct{}) (found bool) {
	for pause := firstLook; ctx.Err() == nil; pause = min(pause+pause/10, lastLook) {
		for _, n := range c.nodes.all {
			if n != at.node || ready != nil {
				c.ask(n)
			}
		}
		select {
		case <-at.Done():
			return true
		case <-ready:
			return true
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	return false
}

// ask has a node asked whether it serves, unless another call has just done so.
func (c *Client) ask(n *node) {
	all := c.nodes
	all.mu.Lock()
	defer all.mu.Unlock()
	if n.asking || time.Since(n.asked) < firstLook*3/4 {
		return
	}
	n.asking, n.asked = true, time.Now()
	go func() {
		serves := c.serves(n.url)
		all.mu.Lock()
		defer all.mu.Unlock()
		if n.asking = false; serves {
			all.served(n)
		}
	}()
}

// served takes a node's word that it serves. Its caller holds the lock.
func (n *nodes) served(by *node) {
	if n.active.node != by {
		defer n.active.end()
		n.follow(by)
	}
	close(by.ready)
	by.ready = make(chan struct{})
}

func (c *Client) serves(url string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), lookTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, "GET", url+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // So that the connection serves the next call.
	return response.StatusCode == http.StatusOK
}
