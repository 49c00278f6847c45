package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
)

// A puppet is a wallet that a test answers for, and the customers who send it row 0.
type puppet struct {
	*testing.T
	batches chan client.Batch
	results chan string // The JSON of a BatchResult. Empty to hang up instead.
	cursors chan string
	events  chan string // Empty to hang up.
	stop    func() []history.Exchange
}

func newPuppet(t *testing.T) *puppet {
	p := &puppet{T: t, batches: make(chan client.Batch, 16), results: make(chan string), cursors: make(chan string, 16), events: make(chan string)}
	ctx, cancel := context.WithCancel(t.Context())
	next := func(from chan string) string {
		select {
		case text := <-from:
			if text != "" {
				return text
			}
		case <-ctx.Done():
		}
		panic(http.ErrAbortHandler)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/batch", func(w http.ResponseWriter, r *http.Request) {
		var b client.Batch
		_ = json.NewDecoder(r.Body).Decode(&b)
		p.batches <- b
		fmt.Fprint(w, next(p.results))
	})
	mux.HandleFunc("/v1/events", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "id: %s\n\n", r.FormValue("after"))
		for p.cursors <- r.FormValue("after"); ; {
			w.(http.Flusher).Flush()
			fmt.Fprintf(w, "id: 7\ndata: %s\n\n", next(p.events))
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	folder := history.Folder{Path: t.TempDir()}
	c := newCustomers(must(workload.Read(smoke)), new(progress), client.New(server.URL, ""), history.Create[history.Exchange](folder, "log"))
	c.rows, c.calls = []int{0}, must(newCaller(server.URL, "", nil, new(net.Dialer).DialContext))
	var tasks sync.WaitGroup
	tasks.Go(func() { c.listen(ctx, sync.OnceFunc(func() { tasks.Go(func() { c.play(ctx, now()) }) })) })
	<-p.cursors
	p.stop = func() []history.Exchange {
		cancel()
		tasks.Wait()
		c.log.Close()
		return must(history.Read[history.Exchange](folder, "log"))
	}
	return p
}

// expect waits for a batch with so many orders and acceptances, and answers it.
func (p *puppet) expect(orders, accepts int, result string) {
	p.Helper()
	select {
	case b := <-p.batches:
		if len(b.Orders) != orders || len(b.Accept) != accepts {
			p.Fatalf("got %+v, want %d orders and %d acceptances", b, orders, accepts)
		}
	case <-time.After(patience):
		p.Fatal("no batch came")
	}
	p.results <- result
}

const (
	busy        = `{"orders": {"0": {"code": "busy"}}}`
	unavailable = `{"orders": {"0": {"code": "unavailable"}}}`
	offered     = `{"cursor": 7, "payment": {"id": "x", "incoming": true, "state": "offered", "memo": "0"}}`
)

func refused(x history.Exchange) bool { return x.Kind == history.Refused }

func TestBusyIsNoRefusalIfAnEarlierCopyMayHaveGotThrough(t *testing.T) {
	p := newPuppet(t)
	p.expect(1, 0, "")
	p.expect(1, 0, busy)
	p.expect(1, 0, unavailable)
	p.expect(1, 0, "{}")
	if log := p.stop(); slices.ContainsFunc(log, refused) {
		t.Errorf("the sender took it for a refusal: %+v", log)
	}
}

func TestBusyIsARefusalOtherwise(t *testing.T) {
	c := newCustomers(must(workload.Read(smoke)), new(progress), nil, history.Discard[history.Exchange]())
	c.order(0, client.Order{})
	c.rejected(c.take(&c.queues[orderQueue])[0], &client.Error{Code: "busy"})
	if c.resubmit(); c.failed.Load() != 1 || len(c.take(&c.queues[orderQueue])) > 0 {
		t.Error("the order lives on")
	}
}

func TestAfterABreakOrdersAndAnswersAreSentAgain(t *testing.T) {
	p := newPuppet(t)
	p.expect(1, 0, "{}")
	p.events <- offered
	p.expect(0, 1, "{}")
	p.events <- ""
	if cursor := <-p.cursors; cursor != "7" {
		t.Errorf("the stream resumed after %s", cursor)
	}
	p.expect(1, 0, "{}")
	p.events <- offered
	p.expect(0, 1, "{}")
	p.stop()
}
