package openpayments

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/node"
	"example.com/relay/internal/wallet"
	"example.com/relay/lab/bugs"
	"example.com/relay/protocol"
)

const readTime = 120 * time.Millisecond

// A distant wallet takes readTime to find that its ledger has no such inscription.
type distant struct {
	unreadable

	mu       sync.Mutex
	accepted map[string]time.Time
}

func (*distant) Inscribe(ctx context.Context, _, _ string, _ []byte) ([]byte, error) {
	node.Sleep(ctx, readTime)
	return nil, wallet.Refuse(protocol.NotFound, "no such slot")
}

func (*distant) Inherited(context.Context, string) ([]client.Payment, bool, error) {
	return nil, true, nil
}

func (w *distant) Answer(_ context.Context, answers []Answer) ([]*client.Error, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range answers {
		if a.Accept {
			w.accepted[a.Offer] = time.Now()
		}
	}
	return make([]*client.Error, len(answers)), nil
}

// afterRestart runs a test in simulated time. The bills that billOf200 makes are an earlier process's.
func afterRestart(t *testing.T, test func(*testing.T, *Server, *distant)) {
	synctest.Test(t, func(t *testing.T) {
		w := &distant{accepted: map[string]time.Time{}}
		s := bareServer(t, w)
		s.life, s.rivals, s.received = "second", map[string]*rivals{}, node.NewBell()
		test(t, s, w)
	})
}

// acceptedWithin answers offers for a while, and returns how many were accepted in that time.
func (w *distant) acceptedWithin(t *testing.T, s *Server, limit time.Duration) (count int) {
	ctx, stop := context.WithTimeout(t.Context(), limit)
	defer stop()
	end, _ := ctx.Deadline()
	repeat(ctx, s.received, func() error { return s.receive(ctx) })
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, at := range w.accepted {
		if at.Before(end) {
			count++
		}
	}
	return count
}

func TestOffersToOlderBillsDoNotWaitForEachOthersReads(t *testing.T) {
	afterRestart(t, func(t *testing.T, s *Server, w *distant) {
		const bills = 100
		for i := range bills {
			_, half := billOf200(t, s, strconv.Itoa(i))
			s.offers.add(&offer{Payment: *half, willing: true})
		}
		if got := w.acceptedWithin(t, s, time.Second); got != bills {
			t.Errorf("%d of %d offers were accepted in a second", got, bills)
		}
	})
}

func TestDustThatNamesUnknownBillsDelaysNoOtherBill(t *testing.T) {
	afterRestart(t, func(t *testing.T, s *Server, w *distant) {
		const bills = 10
		for i := range 200 {
			dust := client.Payment{ID: "dust" + strconv.Itoa(i), Incoming: true, Sender: "C:9", Receiver: "B:9", Amount: 1, Memo: memoPrefix + "9.x"}
			s.offers.add(&offer{Payment: dust, willing: true})
		}
		for i := range bills {
			_, half := billOf200(t, s, strconv.Itoa(i))
			s.offers.add(&offer{Payment: *half, willing: true})
		}
		if got := w.acceptedWithin(t, s, 2*readTime); got != bills {
			t.Errorf("%d of %d offers were accepted in the time of two reads", got, bills)
		}
	})
}

func TestThePassOverOneAccountsGrantsDelaysNoOtherBill(t *testing.T) {
	afterRestart(t, func(t *testing.T, s *Server, w *distant) {
		long := &pass{turn: make(chan struct{}, 1)}
		long.turn <- struct{}{}
		s.passes.Store("3", long)
		s.grantsRecalled.Store(true)
		g := &grant{head: s.newHead(grants, "3", "shop")}
		bill := &incoming{head: s.newHead(incomingPayments, "3", "shop"), Grant: g.ID, Expires: time.Now().Add(time.Hour)}
		if err := s.store.do(func(t *tx) error { t.put(g); t.put(bill); return nil }); err != nil {
			t.Fatal(err)
		}
		for i := range 2 * maxLookups {
			s.offers.add(&offer{Payment: client.Payment{ID: strconv.Itoa(i), Incoming: true, Receiver: "B:3", Amount: 1, Memo: memoPrefix + bill.ID}})
		}
		_, half := billOf200(t, s, "other")
		s.offers.add(&offer{Payment: *half, willing: true})
		if got := w.acceptedWithin(t, s, 2*readTime); got != 1 {
			t.Errorf("want the other account's offer accepted, and it alone, got %d", got)
		}
	})
}

func TestOffersThatAreAnsweredTogetherDoNotOverpayABill(t *testing.T) {
	afterRestart(t, func(t *testing.T, s *Server, w *distant) {
		_, half := billOf200(t, s, "")
		for i := range 2 * maxLookups {
			half.ID = strconv.Itoa(i)
			s.offers.add(&offer{Payment: *half, willing: true})
		}
		if got := w.acceptedWithin(t, s, time.Second); got != 2 {
			t.Errorf("%d halves were accepted", got)
		}
	})
}

// A gated wallet reports each read of its history, and then waits to be let through.
type gated struct {
	Wallet
	asked, through chan struct{}
}

func (w gated) Ended(_ context.Context, after uint64) (wallet.Page, error) {
	w.asked <- struct{}{}
	<-w.through
	return wallet.Page{Next: after}, nil
}

func TestThoseWhoWaitForACountShareTheNext(t *testing.T) {
	const callers = 50
	w := gated{asked: make(chan struct{}, 1+callers), through: make(chan struct{})}
	s := bareServer(t, w)
	var calls sync.WaitGroup
	count := func() {
		if err := s.countEnded(t.Context()); err != nil {
			t.Error(err)
		}
	}
	calls.Go(count)
	<-w.asked
	for range callers {
		calls.Go(count)
	}
	time.Sleep(200 * time.Millisecond) // Nothing shows that they have reached the lock.
	close(w.through)
	calls.Wait()
	if reads := len(w.asked); reads == 0 || reads > callers/2 {
		t.Errorf("%d who asked during a count were served by %d more", callers, reads)
	}
}

// An outrun wallet's ledger grows by more than a page while a page is read.
type outrun struct{ *distant }

func (outrun) Ended(ctx context.Context, after uint64) (wallet.Page, error) {
	node.Sleep(ctx, readTime)
	return wallet.Page{Next: after + 200, More: true}, ctx.Err()
}

func TestABillIsPaidOnALedgerThatOutrunsItsReader(t *testing.T) {
	bugs.Open(t, 874, bugs.Always)
	afterRestart(t, func(t *testing.T, s *Server, w *distant) {
		s.wallet, s.life = outrun{w}, "" // The bill is this process's own.
		if err := s.store.do(func(t *tx) error { t.setCounted(wallet.Landmark{Cursor: 1}); return nil }); err != nil {
			t.Fatal(err)
		}
		_, half := billOf200(t, s, "half")
		s.offers.add(&offer{Payment: *half, willing: true})
		if w.acceptedWithin(t, s, 30*time.Second) != 1 {
			t.Error("the offer had no answer by its deadline")
		}
	})
}
