// Package banks has banks' cores for tests: one in memory, a real PostgreSQL for the reference core, and a line that mistreats their requests.
package banks

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
)

// Memory is the reference core's rules, with no database.
type Memory struct {
	mu    sync.Mutex
	round books.Round
}

// NewMemory returns a core whose customers have some balances.
func NewMemory(balances map[string]int64) *Memory {
	accounts := map[string]*books.Account{books.Mirror: {}, books.Suspense: {}, banking.Pool: {}}
	for name, balance := range balances {
		accounts[name] = &books.Account{Balance: balance}
	}
	return &Memory{round: books.Round{Accounts: accounts, Reservations: map[string]books.Reservation{}}}
}

// With lets f read or change the books.
func (m *Memory) With(f func(*books.Round)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(&m.round)
}

// Account returns a copy of one.
func (m *Memory) Account(name string) (a books.Account) {
	m.With(func(r *books.Round) { a = *r.Accounts[name] })
	return a
}

// Do implements banking.Core.
func (m *Memory) Do(_ context.Context, calls []banking.Call) (answers []banking.Answer, _ error) {
	m.With(func(r *books.Round) {
		for _, c := range calls {
			answers = append(answers, r.Do(c))
		}
	})
	return answers, nil
}

// Reservations implements banking.Core.
func (m *Memory) Reservations(_ context.Context, after string) (open []banking.Reservation, _ error) {
	m.With(func(r *books.Round) {
		for _, id := range slices.Sorted(maps.Keys(r.Reservations)) {
			if one := r.Reservations[id]; one.State == banking.Reserved && id > after && len(open) < banking.MaxCalls {
				open = append(open, banking.Reservation{ID: id, Ticket: one.Ticket})
			}
		}
	})
	return open, nil
}

// A Line stands before a core. While it is Bad, it loses some requests and answers, and delivers others twice or late.
type Line struct {
	To  http.Handler
	Bad atomic.Bool

	Mistreated atomic.Int64
	Late       sync.WaitGroup // The requests that it has yet to deliver.
}

func (l *Line) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	request := r.Clone(context.Background())
	deliver := func(w http.ResponseWriter) {
		again := request.Clone(context.Background())
		again.Body = io.NopCloser(bytes.NewReader(body))
		l.To.ServeHTTP(w, again)
	}
	later := func() {
		l.Late.Go(func() {
			time.Sleep(rand.N(3 * time.Second))
			deliver(httptest.NewRecorder())
		})
	}
	faults := []func(){
		func() { panic(http.ErrAbortHandler) },
		func() { deliver(httptest.NewRecorder()); panic(http.ErrAbortHandler) },
		func() { later(); panic(http.ErrAbortHandler) },
		func() { later(); deliver(w) },
		func() { deliver(w); time.Sleep(rand.N(300 * time.Millisecond)) }, // Its end is sent only on return.
	}
	if fault := rand.N(10 * len(faults)); l.Bad.Load() && fault < len(faults) {
		l.Mistreated.Add(1)
		faults[fault]()
	} else {
		deliver(w)
	}
}
