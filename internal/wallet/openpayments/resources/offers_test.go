package resources

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/openpayments/auth"
	"example.com/relay/internal/wallet/openpayments/records"
	"example.com/relay/internal/wallet/openpayments/site"
	"example.com/relay/internal/wallet/outcomes"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/protocol"
)

// A bench is a server on real rows, in simulated time. It plays the rest of the wallet.
type bench struct {
	*testing.T
	Wallet
	ledger *statetest.Ledger
	s      *Server

	mu       sync.Mutex
	turns    int
	accepted []string
	refuse   func() ([]*client.Error, error) // If not nil, how the wallet answers.
	ended    []client.Event                  // The ledger's history, which is read but never to its end.
}

func onBench(t *testing.T, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, ledger: statetest.New(t)}
		b.restart()
		test(b)
	})
}

// restart deposes the server, which goes on running, and returns it.
func (b *bench) restart() (deposed *Server) {
	at := &site.Site{Ledger: &config.Ledger{ID: "B"}, Now: time.Now}
	at.SetNetwork(new(config.Directory))
	deposed, b.s = b.s, New(at, nil, b.ledger.Open(), records.NewRoom(), b, nil)
	return deposed
}

func (b *bench) Answer(_ context.Context, answers []Answer) ([]*client.Error, error) {
	if b.refuse != nil {
		return b.refuse()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turns++
	for _, a := range answers {
		if a.Accept {
			b.accepted = append(b.accepted, a.Offer)
		}
	}
	return make([]*client.Error, len(answers)), nil
}

func (b *bench) FollowAround(ctx context.Context, _ uint64, keep func(*client.Payment) bool, take outcomes.Take, _ outcomes.Around) error {
	if err := take(slices.DeleteFunc(slices.Clone(b.ended), func(e client.Event) bool { return !keep(&e.Payment) }), 1); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

func (b *bench) do(f func(*state.Tx)) {
	if err := b.s.rows.Do(b.Context(), func(t *state.Tx) error { f(t); return nil }); err != nil {
		b.Fatal(err)
	}
}

// billOf200 returns a new bill's ID, and an offer of half of it.
func (b *bench) billOf200(offer string) (string, client.Payment) {
	bill := &Bill{Head: records.NewHead(records.Bills, "2", "shop", time.Now()), Amount: &records.Amount{Value: 200}, Expires: time.Now().Add(time.Hour)}
	b.do(bill.Save)
	return bill.ID, client.Payment{ID: offer, Incoming: true, Receiver: "B:2", Amount: 100, Memo: MemoPrefix + bill.ID}
}

func (b *bench) bill(id string) *Bill {
	bill, err := LoadBill(b.s.rows.Peek(), id)
	if err != nil {
		b.Fatal(err)
	}
	return bill
}

func offerTo(s *Server, p client.Payment) {
	s.Offered(&p, true)
}

// work lets a server work for a while, and returns how many offers have been accepted in all.
func (b *bench) work(s *Server, limit time.Duration) int {
	ctx, stop := context.WithTimeout(b.Context(), limit)
	defer stop()
	s.Work(ctx)
	return len(b.accepted)
}

func TestABillIsPaidOnALedgerThatOutrunsItsReader(t *testing.T) {
	onBench(t, func(b *bench) {
		_, half := b.billOf200("half")
		if offerTo(b.s, half); b.work(b.s, time.Millisecond) != 1 {
			t.Error("the offer waited for the history")
		}
	})
}

func TestDustDelaysNoOtherBill(t *testing.T) {
	onBench(t, func(b *bench) {
		const bills = 100
		for i := range 10 * maxAnswers {
			offerTo(b.s, client.Payment{ID: "dust" + strconv.Itoa(i), Incoming: true, Sender: "C:9", Receiver: "B:9", Amount: 1, Memo: MemoPrefix + "9.x"})
		}
		for i := range bills {
			_, half := b.billOf200(strconv.Itoa(i))
			offerTo(b.s, half)
		}
		if err := b.s.answer(b.Context(), b.s.offers.next()); err != nil || len(b.accepted) != bills {
			t.Errorf("the first turn accepted %d of %d offers: %v", len(b.accepted), bills, err)
		}
	})
}

func TestOffersAreAnsweredInTheirSendersTurns(t *testing.T) {
	all := newOffers()
	for _, id := range []string{"ended", "dust", "more dust", "yet more"} {
		all.add(&offer{Payment: client.Payment{ID: id, Sender: "B:flood"}})
	}
	all.add(&offer{Payment: client.Payment{ID: "other", Sender: "B:other"}})
	all.remove("ended")
	var order []string
	for _, o := range all.next() {
		order = append(order, o.ID)
	}
	if !slices.Equal(order, []string{"other", "dust", "more dust", "yet more"}) {
		t.Errorf("they were answered in the order %q", order)
	}
}

func TestOffersThatAreAnsweredTogetherDoNotOverpayABill(t *testing.T) {
	onBench(t, func(b *bench) {
		_, half := b.billOf200("")
		for i := range 100 {
			half.ID = strconv.Itoa(i)
			offerTo(b.s, half)
		}
		if got := b.work(b.s, time.Second); got != 2 {
			t.Errorf("%d halves were accepted", got)
		}
	})
}

func TestAWokenWalletDoesNotOverpayABillThatItsTwinFilled(t *testing.T) {
	for filled, want := range []int{1, 2, 2} {
		onBench(t, func(b *bench) {
			_, half := b.billOf200("")
			woken := b.restart()
			for _, half.ID = range []string{"first", "second"}[:filled] {
				offerTo(b.s, half)
			}
			b.work(b.s, time.Second)
			half.ID = "third"
			if offerTo(woken, half); b.work(woken, 30*time.Second) != filled {
				t.Errorf("after %d halves, the woken wallet has accepted another", filled)
			}
			b.restart()
			if offerTo(b.s, half); b.work(b.s, time.Second) != want {
				t.Errorf("after %d halves that are still to be counted, the next process leaves %q accepted", filled, b.accepted)
			}
		})
	}
}

func TestAnAnswerThatFailsIsGivenAgain(t *testing.T) {
	onBench(t, func(b *bench) {
		b.refuse = func() ([]*client.Error, error) { b.refuse = nil; return nil, errors.New("not sent") }
		for _, id := range []string{"first", "second"} {
			_, half := b.billOf200(id)
			offerTo(b.s, half)
		}
		if got := b.work(b.s, 2*retryTime); got != 2 {
			t.Errorf("%d of 2 were accepted", got)
		}
	})
}

// An accept waited its turn in a batch. Meanwhile another call accepted the offer, and its payment was counted.
func TestALateAcceptTakesNoRoomInABill(t *testing.T) {
	onBench(t, func(b *bench) {
		id, half := b.billOf200("half")
		paid := half
		paid.State = client.Paid
		b.do(func(t *state.Tx) { b.s.count(t, &paid) })
		b.refuse = func() ([]*client.Error, error) { return nil, context.Canceled }
		if _, _ = b.s.Accept(b.Context(), &half); !b.bill(id).fits(100, time.Now()) {
			t.Errorf("the other half will never fit: %+v", b.bill(id))
		}
	})
}

func TestABatchOfAcceptsSharesItsCommitsAndOneTurn(t *testing.T) {
	onBench(t, func(b *bench) {
		var offers []*client.Payment
		for i := range client.MaxBatch {
			_, offer := b.billOf200(strconv.Itoa(i))
			offers = append(offers, &offer)
		}
		b.ledger.Pause()
		var accepting sync.WaitGroup
		accepting.Go(func() { _, _ = b.s.Accept(b.Context(), offers...) })
		synctest.Wait()
		roomed := 0
		accepting.Go(func() {
			b.do(func(tx *state.Tx) {
				for _, o := range offers {
					roomed += len(b.s.billFor(tx.View, o).Accepted)
				}
			})
		})
		if synctest.Wait(); roomed != len(offers) || len(b.accepted) > 0 {
			t.Errorf("before the first commit, %d have room and %d are signed for", roomed, len(b.accepted))
		}
		b.ledger.Resume()
		if accepting.Wait(); b.turns != 1 || len(b.accepted) != len(offers) {
			t.Errorf("%d of %d were accepted, in %d turns", len(b.accepted), len(offers), b.turns)
		}
	})
}

func TestAPaymentThatEndsTwiceIsCountedOnce(t *testing.T) {
	onBench(t, func(b *bench) {
		id, half := b.billOf200("half")
		half.State = client.Paid
		b.ended = []client.Event{{Payment: half}, {Payment: half}}
		for range 2 {
			b.work(b.s, time.Second)
			b.restart()
		}
		if got := b.bill(id).Received; got != 100 {
			t.Errorf("the bill has received %d", got)
		}
	})
}

func TestAnAcceptedOfferKeepsItsBillFromPerishing(t *testing.T) {
	onBench(t, func(b *bench) {
		id, half := b.billOf200("half")
		offerTo(b.s, half)
		b.work(b.s, time.Second)
		time.Sleep(3 * records.Grace)
		half.State = client.Paid
		b.ended = []client.Event{{Payment: half}}
		b.work(b.s, time.Second)
		var bill *Bill
		recalled, err := b.s.RecallBill(b.Context(), id) // Once it is counted it may be shelved.
		if err == nil {
			err = b.s.rows.Read(recalled, func(v state.View) (err error) { bill, err = LoadBill(v, id); return err })
		}
		if err != nil || bill.Received != 100 {
			t.Errorf("the bill is %+v (%v)", bill, err)
		}
	})
}

func TestAnAcceptKeepsItsRoomInABillOnlyIfItMayHaveBeenSigned(t *testing.T) {
	unavailable := customer.Refuse(protocol.Unavailable, "stopping")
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
		onBench(t, func(b *bench) {
			id, half := b.billOf200("half")
			accept := func(a answer) {
				if a != nil {
					b.refuse = a
					_, _ = b.s.Accept(b.Context(), &half)
				}
			}
			var other sync.WaitGroup
			accept(row.earlier)
			accept(func() ([]*client.Error, error) {
				other.Go(func() { accept(row.meanwhile) })
				synctest.Wait()
				return row.own()
			})
			if other.Wait(); b.bill(id).fits(200, time.Now()) == row.keeps {
				t.Errorf("%s: the bill has accepted %v", name, b.bill(id).Accepted)
			}
		})
	}
}

// The restore has taken the payment's row, so nothing says which grant made it.
func TestAPaymentThatIsPutBackAfterARestoreCountsAgainstEveryGrantThatCouldHaveMadeIt(t *testing.T) {
	onBench(t, func(b *bench) {
		grant := func(account, receiver string) string {
			g := &auth.Grant{Head: records.NewHead(records.Grants, account, "app", time.Now()), State: auth.Issued}
			g.Access = []auth.Access{{Type: records.Payments, Actions: []string{"create"}, Limits: &auth.Limits{Receiver: receiver}}}
			b.do(g.Save)
			return g.ID
		}
		const bills = "https://c.example/op/incoming-payments/"
		want := map[string]int64{grant("1", ""): 55, grant("1", bills+"9.x"): 55, grant("1", bills+"9.y"): 0, grant("2", ""): 0}
		backup := b.ledger.Backup()
		lost := client.Payment{
			Key: MemoPrefix + "1.lost", Memo: MemoPrefix + "9.x", Sender: "B:1", Receiver: "C:9", State: client.Paid, Cost: 55, Deadline: time.Now().Add(paymentTime),
		}
		b.ended = []client.Event{{Payment: lost}, {Payment: lost}}
		time.Sleep(time.Minute)
		b.ledger.Restore(backup)
		synctest.Wait()
		want[grant("1", "")] = 0
		b.work(b.s, time.Second)
		for id, debit := range want {
			if g, err := auth.LoadGrant(b.s.rows.Peek(), id); err != nil || g.Spent.Debit != debit || g.Spent.PendingDebit != 0 {
				t.Errorf("want %d spent, got %+v: %v", debit, g, err)
			}
		}
	})
}

func TestAReaderOfPagesDoesNotWaitForAnothersFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paging fairLock
		var served []string
		paging.lock("stranger")
		for _, reader := range append(slices.Repeat([]string{"stranger"}, 20), "shop") {
			go func() {
				paging.lock(reader)
				defer paging.unlock()
				served = append(served, reader)
			}()
			synctest.Wait()
		}
		paging.unlock()
		if synctest.Wait(); len(served) != 21 || slices.Index(served, "shop") != 1 {
			t.Errorf("the pages were read in the order %v", served)
		}
	})
}

// A connector that was waived may put its payments back long after the grant has been confirmed and used again.
func TestAPaymentThatIsFoundLateCountsInItsOwnPeriod(t *testing.T) {
	onBench(t, func(b *bench) {
		made := time.Now()
		g := &auth.Grant{Head: records.NewHead(records.Grants, "1", "app", made), State: auth.Issued}
		hourly := &auth.Limits{Interval: "R/" + made.Add(-time.Minute).UTC().Format(time.RFC3339) + "/PT1H"}
		g.Access = []auth.Access{{Type: records.Payments, Actions: []string{"create"}, Limits: hourly}}
		if err := g.Spend(&auth.Spend{Debit: records.Amount{Value: 10}}, made.Add(time.Hour)); err != nil {
			t.Fatal(err)
		}
		b.do(g.Save)
		b.do(func(t *state.Tx) {
			b.s.countUnknown(t, &client.Payment{Key: MemoPrefix + "1.lost", Sender: "B:1", State: client.Paid, Cost: 80, Deadline: made.Add(paymentTime)})
		})
		if g, err := auth.LoadGrant(b.s.rows.Peek(), g.ID); err != nil || g.Spent.Debit != 10 {
			t.Errorf("the later period has %+v: %v", g.Spent, err)
		}
	})
}
