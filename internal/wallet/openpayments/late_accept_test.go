package openpayments

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// bareServer has only a store, and no network.
func bareServer(t *testing.T, w Wallet) *Server {
	store, err := openStore(vfs.NewMem(), "store")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.close() })
	s := &Server{wallet: w, store: store, ledger: &config.Ledger{ID: "B"}, now: time.Now, paymentsRecalled: make(chan struct{})}
	close(s.paymentsRecalled)
	return s
}

// billOf200 returns a new bill, and an offer of half of it.
func billOf200(t *testing.T, s *Server, offer string) (*incoming, *client.Payment) {
	bill := &incoming{head: s.newHead(incomingPayments, "2", "shop"), Amount: &amount{Value: 200}, Expires: time.Now().Add(time.Hour), Accepted: map[string]int64{}}
	if err := s.store.do(func(t *tx) error { t.put(bill); return nil }); err != nil {
		t.Fatal(err)
	}
	return bill, &client.Payment{ID: offer, Incoming: true, Receiver: "B:2", Amount: 100, Memo: memoPrefix + bill.ID}
}

// A hungUp wallet is one whose caller goes away while it is being asked.
type hungUp struct{ Wallet }

func (hungUp) Answer(context.Context, []Answer) ([]*client.Error, error) {
	return nil, context.Canceled
}

// An accept waited its turn in a batch. Meanwhile another call accepted the offer, and its payment was counted.
func TestALateAcceptTakesNoRoomInABill(t *testing.T) {
	s := bareServer(t, hungUp{})
	bill, half := billOf200(t, s, "half")
	paid := *half
	paid.State = client.Paid
	if err := s.store.do(func(t *tx) error { s.count(t, &paid); return nil }); err != nil {
		t.Fatal(err)
	}
	_, _ = s.Accept(t.Context(), half)
	if bill, err := load[incoming](s.store, incomingPayments, bill.ID); err != nil || !bill.fits(100, time.Now()) {
		t.Errorf("the other half will never fit: received %d, accepted %v, %v", bill.Received, bill.Accepted, err)
	}
}

// A tallying wallet counts its turns, and the offers accepted in them.
type tallying struct {
	Wallet
	turns, accepted int
}

func (w *tallying) Answer(_ context.Context, answers []Answer) ([]*client.Error, error) {
	w.turns++
	for _, a := range answers {
		if a.Accept {
			w.accepted++
		}
	}
	return make([]*client.Error, len(answers)), nil
}

func TestABatchOfAcceptsSharesOneSyncAndOneTurn(t *testing.T) {
	w := new(tallying)
	s := bareServer(t, w)
	var offers []*client.Payment
	for i := range client.MaxBatch {
		_, offer := billOf200(t, s, strconv.Itoa(i))
		offers = append(offers, offer)
	}
	before := s.store.written.Load()
	_, err := s.Accept(t.Context(), offers...)
	if writes := s.store.written.Load() - before; err != nil || writes != 1 || w.turns != 1 || w.accepted != len(offers) {
		t.Errorf("%d of %d were accepted, in %d writes and %d turns: %v", w.accepted, len(offers), writes, w.turns, err)
	}
}

// The escrow was held when the ledger's backup was made, and its verdict executes it again after the restore.
func TestAPaymentThatEndsTwiceIsCountedOnce(t *testing.T) {
	s := bareServer(t, nil)
	bill, half := billOf200(t, s, "half")
	half.State = client.Paid
	for range 2 {
		if err := s.store.do(func(t *tx) error { s.count(t, half); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if bill, err := load[incoming](s.store, incomingPayments, bill.ID); err != nil || bill.Received != 100 {
		t.Errorf("the bill has received %d: %v", bill.Received, err)
	}
}

// An answering wallet answers as a test says.
type answering struct {
	Wallet
	answer func() ([]*client.Error, error)
}

func (w *answering) Answer(context.Context, []Answer) ([]*client.Error, error) { return w.answer() }

func TestAnAcceptKeepsItsRoomInABillOnlyIfItMayHaveBeenSigned(t *testing.T) {
	unavailable := wallet.Refuse(protocol.Unavailable, "stopping")
	type answer = func() ([]*client.Error, error)
	var refusedWhole answer = func() ([]*client.Error, error) { return nil, unavailable }
	var refusedItem answer = func() ([]*client.Error, error) { return []*client.Error{unavailable}, nil }
	var signed answer = func() ([]*client.Error, error) { return []*client.Error{nil}, nil }
	var unknown answer = func() ([]*client.Error, error) { return nil, context.Canceled }
	for name, row := range map[string]struct {
		earlier, meanwhile, own answer // Of three calls for one offer.
		keeps                   bool
	}{
		"the call is refused":         {own: refusedWhole},
		"the offer is refused":        {own: refusedItem},
		"two calls are refused":       {meanwhile: refusedItem, own: refusedItem},
		"its fate is unknown":         {own: unknown, keeps: true},
		"an earlier call signed":      {earlier: signed, own: refusedItem, keeps: true},
		"another has signed meantime": {meanwhile: signed, own: refusedWhole, keeps: true},
	} {
		w := new(answering)
		s := bareServer(t, w)
		bill, half := billOf200(t, s, "half")
		accept := func(a answer) {
			if a != nil {
				w.answer = a
				_, _ = s.Accept(t.Context(), half)
			}
		}
		accept(row.earlier)
		accept(func() ([]*client.Error, error) {
			accept(row.meanwhile)
			return row.own()
		})
		if bill, err := load[incoming](s.store, incomingPayments, bill.ID); err != nil || bill.fits(200, time.Now()) == row.keeps {
			t.Errorf("%s: the bill has accepted %v: %v", name, bill.Accepted, err)
		}
	}
}
