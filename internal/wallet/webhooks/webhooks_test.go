package webhooks

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/webhook"
	"example.com/relay/internal/wallet"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/lab/testkit/slow"
)

// A rig is a ledger, an endpoint, and one wallet at a time, which has no disk.
type rig struct {
	*testing.T
	rows   *statetest.Ledger
	poster *Poster
	source *outcomes.Source
	crash  func()

	mu        sync.Mutex
	readTime  time.Duration
	history   []client.Event
	answer    func(sender string) (status int, retryAfter string) // A status of zero never comes.
	delivered map[string]int                                      // By memo.
	tries     int
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, rows: statetest.New(t), delivered: map[string]int{}}
	r.start()
	t.Cleanup(func() { r.crash() })
	return r
}

func (r *rig) start() {
	endpoint, _ := webhook.New("http://endpoint", make([]byte, 32), r, node.Real().Now)
	r.source = outcomes.New(r)
	r.poster = New(endpoint, "A", r.rows.Open(), r.source)
	ctx, stop := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = r.poster.Run(ctx) })
	r.crash = func() { stop(); running.Wait() }
	r.end("", 0)
	synctest.Wait()
}

func (r *rig) Resume(_ context.Context, after uint64) (uint64, error) { return after, nil }

func (r *rig) History(ctx context.Context, _ string, from uint64, _ bool) (wallet.Page, error) {
	node.Sleep(ctx, r.readTime)
	r.mu.Lock()
	defer r.mu.Unlock()
	first := min(int(from/3), len(r.history))
	last := min(first+200, len(r.history))
	return wallet.Page{Events: append([]client.Event(nil), r.history[first:last]...), Next: uint64(3 * last), More: last < len(r.history)}, ctx.Err()
}

func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	var m struct{ Data client.Payment }
	_ = json.NewDecoder(request.Body).Decode(&m)
	r.mu.Lock()
	status, retryAfter := http.StatusOK, ""
	if r.tries++; r.answer != nil {
		status, retryAfter = r.answer(m.Data.Sender)
	}
	if status == http.StatusOK {
		r.delivered[m.Data.Memo]++
	}
	r.mu.Unlock()
	if status == 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	time.Sleep(time.Millisecond)
	return &http.Response{StatusCode: status, Status: fmt.Sprint(status), Header: http.Header{"Retry-After": {retryAfter}}, Body: io.NopCloser(strings.NewReader(""))}, nil
}

// end has some payments of a sender end, at every third cursor.
func (r *rig) end(sender string, count int) {
	r.mu.Lock()
	var news []any
	for range count {
		e := client.Event{Cursor: uint64(3*len(r.history) + 3)}
		e.Payment = client.Payment{State: client.Paid, Key: "k", Sender: sender, Memo: fmt.Sprint(e.Cursor), Updated: time.Now()}
		r.history, news = append(r.history, e), append(news, wallet.Outcome(e))
	}
	at := uint64(3 * len(r.history))
	r.mu.Unlock()
	r.source.Notify(append(news, wallet.Place{Through: at, Furthest: at}))
}

func (r *rig) answerWith(f func(sender string) (int, string)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer, r.tries = f, 0
}

// expect waits, and checks that each outcome has been delivered just once, but for one sender's.
func (r *rig) expect(after time.Duration, but string) {
	r.Helper()
	time.Sleep(after)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.history {
		if n := r.delivered[e.Payment.Memo]; (n == 1) == (e.Payment.Sender == but) || n > 1 {
			r.Fatalf("the outcome at %d of %d, from %s, has been delivered %d times", e.Cursor, 3*len(r.history), e.Payment.Sender, n)
		}
	}
}

func (r *rig) owed() (count int) {
	for page := (client.Webhooks{}); count == 0 || page.After != 0; count += len(page.Owed) {
		var err error
		if page, err = r.poster.Owed(r.Context(), page.After); err != nil {
			r.Fatal(err)
		} else if len(page.Owed) == 0 {
			break
		}
	}
	return count
}

// The wallet holds its place before a universal payment whose origin is silent.
func TestAnOutcomeThatIsHeldUpDelaysNoOther(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			ended := func(cursor uint64, sender string) client.Event {
				return client.Event{Cursor: cursor, Payment: client.Payment{State: client.Paid, Key: "k", Sender: sender, Memo: fmt.Sprint(cursor), Updated: time.Now()}}
			}
			held, taken, failing := ended(3, "B:held"), ended(6, "C:taken"), ended(9, "C:failing")
			r.answerWith(func(sender string) (int, string) {
				if sender == failing.Payment.Sender {
					return 500, ""
				}
				return http.StatusOK, ""
			})
			r.source.Notify([]any{wallet.Place{Through: 2, Furthest: 9}})
			time.Sleep(time.Second)
			for range 2 { // A repeat of an order is told again.
				r.source.Notify([]any{wallet.Outcome(taken), wallet.Outcome(failing)})
				time.Sleep(100 * time.Millisecond)
			}
			r.mu.Lock()
			if n := r.delivered["6"]; n != 1 {
				t.Errorf("an outcome behind one that is held up has been delivered %d times", n)
			}
			r.history = []client.Event{held, taken, failing}
			r.mu.Unlock()
			if crashes {
				r.crash()
				r.start()
			} else {
				r.source.Notify([]any{wallet.Outcome(held), wallet.Place{Through: 9, Furthest: 9}})
			}
			r.expect(100*time.Millisecond, failing.Payment.Sender)
			r.answerWith(nil)
			r.expect(time.Minute, "")
			c := r.poster.courier.Load()
			c.mu.Lock()
			defer c.mu.Unlock()
			if first := c.owed.Next(0); first.From <= outcomes.Position(&failing) {
				t.Errorf("the positions %v are still owed", first)
			}
		})
	}
}

func TestOutcomesThatFailAreSetAsideAndTheRestGoOn(t *testing.T) {
	slow.Medium(t)
	for name, status := range map[string]int{"rejected": 422, "an error": 500, "no answer": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.answerWith(func(sender string) (int, string) { return map[string]int{"A:1": status, "A:2": 200}[sender], "" })
				for range 10 {
					r.end("A:1", maxFresh/16)
					r.end("A:2", 1)
					r.expect(time.Second, "A:1")
				}
				r.crash()
				r.end("A:2", 1) // While the wallet is down.
				r.start()
				r.expect(10*time.Second, "A:1")
				if owed, s := r.owed(), r.poster.Status(); owed != 10*maxFresh/16 || s.OwedSince.IsZero() {
					t.Errorf("it shows %d as owed, and %+v", owed, s)
				}

				r.answerWith(nil)
				r.expect(2*time.Minute, "")
				if owed, s := r.owed(), r.poster.Status(); owed != 0 || !s.OwedSince.IsZero() {
					t.Errorf("it still shows %d as owed, and %+v", owed, s)
				}
			})
		})
	}
}

func TestNewOutcomesDoNotWaitForABacklogOnADistantLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.crash()
		r.readTime = 5 * time.Second
		r.end("A:1", 2000)
		r.start()
		for range 4 {
			r.end("A:2", 1000)
			r.expect(time.Second, "A:1")
		}
		r.expect(time.Minute, "")
	})
}

func TestAnOutageCostsFewCallsAndOneSpanAndLosesNothing(t *testing.T) {
	slow.Medium(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.answerWith(func(string) (int, string) { return 502, "" })
		for range 30 {
			r.end("A:1", 50)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		r.answerWith(func(string) (int, string) { return 502, "" })
		time.Sleep(2 * time.Minute)
		c := r.poster.courier.Load()
		c.mu.Lock()
		span := c.owed.Next(0)
		c.mu.Unlock()
		if r.mu.Lock(); r.tries > 5*1500 || span.To < 1<<60 {
			t.Errorf("it made %d calls in two minutes, and the first span is %v", r.tries, span)
		}
		r.mu.Unlock()
		r.answerWith(nil)
		r.expect(2*lastPause+10*time.Second, "")
	})
}

func TestAnEndpointThatAsksForAPauseGetsIt(t *testing.T) {
	for pause, answer := range map[time.Duration]struct {
		status int
		after  string
	}{2 * time.Minute: {429, "120"}, 5 * time.Minute: {503, "Sat, 01 Jan 2000 00:05:00 GMT"}, time.Hour: {410, ""}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.answerWith(func(string) (int, string) { return answer.status, answer.after })
			r.end("A:1", 1)
			time.Sleep(time.Second)
			r.answerWith(nil)
			r.end("A:1", 1)
			if r.expect(pause-2*time.Second, "A:1"); r.poster.Status().PausedUntil.IsZero() {
				t.Errorf("after %d, no pause is shown", answer.status)
			}
			r.expect(3*time.Second, "")
		})
	}
}
