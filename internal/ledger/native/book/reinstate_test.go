package book

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var walletKey, connectorKey, operatorKey = protocol.PublicKey{1}, protocol.PublicKey{2}, protocol.PublicKey{3}

// A ruin is a book whose customers have 100 each. It is read back from its store after every entry, so all that it does must be saved.
type ruin struct {
	*testing.T
	*Book
	index uint64
}

const start protocol.Instant = 1e15

func newRuin(t *testing.T) *ruin {
	s, err := store.Open(vfs.NewMem(), "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	genesis := &config.LedgerSettings{Customers: 3, CustomerBalance: 100, CustomerOwner: walletKey, Accounts: []config.Account{
		{Name: "C", Owner: connectorKey}, {Name: protocol.Suspense, Owner: operatorKey, Balance: 1000},
	}}
	r := &ruin{T: t}
	if r.Book, err = New("L", genesis, s); err != nil {
		t.Fatal(err)
	}
	r.Revise(roster.Reads)
	r.enter(&Entry{Now: start, Era: &era.Beginning{Era: protocol.Era{ID: protocol.EraID{1}}}})
	return r
}

func (r *ruin) enter(e *Entry, commands ...Command) (refusal protocol.Refusal) {
	r.index++
	r.Enter(e)
	for i := range commands {
		refusal = r.Apply(&commands[i]).Refusal
	}
	r.Leave(r.index, e, nil)
	mark := store.Mark{Index: r.index, Cursor: r.Cursor()}
	err := r.store.Checkpoint(mark)(r.Save()())
	if r.store.Saved(mark); err == nil {
		r.Book, err = New(r.ledger, r.genesis, r.store)
	}
	if err != nil {
		r.Fatal(err)
	}
	return refusal
}

func (r *ruin) restore() {
	e := protocol.Era{ID: protocol.EraID{2}, Kept: protocol.Head{Time: r.Now(), Cursor: r.Cursor()}, Last: r.Cursor(), Began: r.Now().Add(time.Minute), Cursor: r.Cursor() + 1000}
	r.enter(&Entry{Era: &era.Beginning{Era: e}})
	r.enter(&Entry{Now: e.Began + 1})
}

func (r *ruin) open() {
	r.want(protocol.OK, protocol.PublicKey{}, &protocol.Conclude{Era: r.window.Era, Finished: true, Recalls: r.window.Recalls})
}

func (r *ruin) want(want protocol.Refusal, caller protocol.PublicKey, body wire.Value) {
	r.Helper()
	c := Command{Caller: caller, Operator: caller == operatorKey, Verified: true, Body: body}
	if got := r.enter(new(Entry), c); got != want {
		r.Fatalf("%T gets %q, and should %q", body, got, want)
	}
}

// has checks the balances of customer 1, C and the suspense account, and the number of open breaks.
func (r *ruin) has(want string) {
	r.Helper()
	if got := fmt.Sprint(r.Balance("1").Available, r.Balance("C").Available, r.Balance(protocol.Suspense).Available, r.breaks.Open()); got != want {
		r.Fatalf("the book has %s, and should %s", got, want)
	}
}

// lostHop is customer 1's payment to C.
func lostHop(key string, attempt int, amount protocol.Amount) *protocol.Reinstate {
	terms := protocol.Terms{Mode: protocol.Universal, Deadline: start.Add(time.Second), Details: protocol.KeyOf(fmt.Sprint(key, attempt))}
	slot := protocol.Slot{Payer: "1", Key: protocol.KeyOf(key), Attempt: attempt}
	return &protocol.Reinstate{Prepare: protocol.Prepare{Slot: slot, Payee: "C", Amount: amount, Terms: terms, Expiry: start.Add(time.Hour)}, Proof: new(protocol.Execution), By: "L/wallet"}
}

func claimFor(m *protocol.Reinstate) *protocol.Break {
	return &protocol.Break{Kind: protocol.Unpaid, Payment: m.Terms.ID(), Escrow: m.On("L"), Payee: "C", Amount: m.Amount, By: "C"}
}

func TestAHopIsReinstatedOnceAndOnlyByItsPayerAfterARestore(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 2, 30)
	r.want(protocol.Expired, walletKey, m)
	r.restore()
	r.want(protocol.NotAuthorized, connectorKey, m)
	r.want(protocol.Busy, walletKey, &lostHop("rent", 0, 30).Prepare)
	r.want(protocol.Busy, walletKey, &protocol.Void{Slot: protocol.SlotOf("1", "rent")})
	r.want(protocol.OK, walletKey, m)
	r.want(protocol.OK, walletKey, m)
	r.has("70 30 1000 0")
	if e := r.Latest(m.Find()); e.Attempt != 2 || e.State != protocol.Executed {
		t.Errorf("its key has %+v", e)
	}
}

func TestARefundIsFinalUnlessTheRestoreMayHaveCausedIt(t *testing.T) {
	r, before, frozen, since := newRuin(t), lostHop("before", 0, 1), lostHop("frozen", 0, 10), lostHop("since", 0, 20)
	r.want(protocol.OK, walletKey, &before.Prepare)
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: before.On("L")})
	r.want(protocol.OK, walletKey, &frozen.Prepare)
	r.restore()
	r.want(protocol.Busy, connectorKey, &protocol.Claim{Escrow: frozen.On("L")})
	r.open()
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: protocol.Hash(frozen.On("L")), Dismiss: true})
	r.has("100 0 1000 0")
	r.want(protocol.OK, walletKey, &since.Prepare)
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: since.On("L")})
	r.want(protocol.OK, walletKey, &protocol.Void{Slot: lostHop("frozen", 1, 0).Slot})
	for _, m := range []*protocol.Reinstate{before, since} {
		r.want(protocol.AlreadyRefunded, walletKey, m)
		r.want(protocol.NotFound, connectorKey, claimFor(m))
	}
	for range 2 { // The ledger is open, so its proof may have been made since it was dismissed.
		r.want(protocol.Expired, walletKey, frozen)
		r.has("100 0 1000 1")
	}
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(frozen).ID()})
	r.has("90 10 1000 0")
	if e := r.Latest(frozen.Find()); e.State != protocol.Executed {
		t.Errorf("the key whose escrow lapsed has %+v", e)
	}
}

func TestABlockedHopGoesThroughWhenItsDepositOrItsAccountIsBack(t *testing.T) {
	r, dear, stranger := newRuin(t), lostHop("dear", 0, 150), lostHop("stranger", 0, 5)
	stranger.Payee = "amina"
	r.restore()
	r.want(protocol.InsufficientFunds, walletKey, dear)
	r.want(protocol.OK, connectorKey, claimFor(dear))
	r.want(protocol.UnknownAccount, walletKey, stranger)
	r.has("100 0 1000 2")
	r.want(protocol.OK, operatorKey, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "deposit"), Payee: "1", Amount: 60})
	r.has("10 150 1000 1")
	r.want(protocol.OK, operatorKey, &protocol.Open{Account: "amina", Owner: walletKey})
	r.has("5 150 1000 0")
}

func TestTheSuspenseAccountPaysOnlyWhatIsLackingAndOnlyOnce(t *testing.T) {
	r, dear, underpriced, unpaid := newRuin(t), lostHop("dear", 0, 150), lostHop("underpriced", 0, 50), lostHop("unpaid", 0, 7)
	underpriced.Payer, underpriced.Payee, underpriced.Short = "C", "2", 4
	settle := func(m *protocol.Reinstate) {
		t.Helper()
		id := (&protocol.Break{Escrow: m.On("L"), Payment: m.Terms.ID(), Payee: m.Payee, Amount: m.Amount}).ID()
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: id})
		r.want(protocol.OK, operatorKey, &protocol.Settle{Break: id})
	}
	r.restore()
	r.want(protocol.InsufficientFunds, walletKey, dear)
	r.want(protocol.PriceTooLow, connectorKey, underpriced)
	r.want(protocol.OK, connectorKey, claimFor(unpaid))
	settle(dear)
	r.has("0 150 950 2")
	settle(underpriced)
	r.has("0 104 946 1")
	settle(unpaid)
	r.want(protocol.OK, connectorKey, claimFor(unpaid))
	r.has("0 111 939 0")
	// The hop is put back late, and waits for its money. The connector then gives back what it had from the suspense account.
	r.want(protocol.InsufficientFunds, walletKey, unpaid)
	r.want(protocol.OK, operatorKey, &protocol.Transfer{Slot: protocol.SlotOf(protocol.Mint, "deposit"), Payee: "1", Amount: 7})
	r.has("0 111 946 0")
}

func TestAKeyThatHasPaidAgainIsNotChargedTwice(t *testing.T) {
	r, lost, repeat := newRuin(t), lostHop("rent", 1, 30), lostHop("rent", 0, 31)
	r.restore()
	r.open()
	r.want(protocol.OK, walletKey, &repeat.Prepare)
	r.want(protocol.AttemptOutOfOrder, walletKey, lost)
	r.want(protocol.OK, connectorKey, &protocol.Claim{Escrow: repeat.On("L")})
	r.has("69 31 1000 1")
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(lost).ID()})
	r.want(protocol.KeyReused, walletKey, lost)
	r.has("69 61 970 0")
}

// The wallet's third attempt is on its way when the first is paid over its refund.
func TestNoAttemptFollowsOneThatWasPutBack(t *testing.T) {
	r, first, second, third := newRuin(t), lostHop("rent", 0, 30), lostHop("rent", 1, 30), lostHop("rent", 2, 30)
	r.want(protocol.OK, walletKey, &first.Prepare)
	r.restore()
	r.open()
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: first.On("L")})
	r.want(protocol.OK, walletKey, &second.Prepare)
	r.want(protocol.OK, connectorKey, &protocol.HandBack{Escrow: second.On("L")})
	r.want(protocol.Expired, walletKey, first)
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(first).ID()})
	r.want(protocol.AttemptOutOfOrder, walletKey, &third.Prepare)
	r.want(protocol.OK, walletKey, &protocol.Void{Slot: third.Slot})
	r.has("70 30 1000 0")
}

func TestAPayerCannotMendABreakWithATrifle(t *testing.T) {
	for _, claimsFirst := range []bool{false, true} {
		r, claim := newRuin(t), claimFor(lostHop("rent", 0, 30))
		if r.restore(); claimsFirst {
			r.want(protocol.OK, connectorKey, claim)
		}
		r.want(protocol.OK, walletKey, lostHop("rent", 0, 1))
		if !claimsFirst {
			r.want(protocol.OK, connectorKey, claim)
		}
		r.has("99 1 1000 1")
	}
}

func TestACustomersAccountNamedSuspenseIsNotSpent(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 30)
	r.genesis.Accounts[1].Owner = walletKey
	r.restore()
	r.want(protocol.OK, connectorKey, claimFor(m))
	r.want(protocol.NotAuthorized, operatorKey, &protocol.Settle{Break: claimFor(m).ID()})
}

func act(key string, what protocol.Act, account string) *protocol.Administer {
	return &protocol.Administer{Slot: protocol.SlotOf(account, key), Act: what, Account: account}
}

func TestAHopIsNotPutBackIntoAClosedAccount(t *testing.T) {
	for _, proof := range []*protocol.Execution{nil, {}} {
		r, m := newRuin(t), lostHop("rent", 0, 30)
		m.Payee, m.Proof = "shop", proof
		r.want(protocol.OK, walletKey, act("open", protocol.OpenAccount, "shop"))
		r.want(protocol.OK, walletKey, act("close", protocol.CloseAccount, "shop"))
		r.restore()
		r.want(protocol.UnknownAccount, walletKey, m)
		r.has("100 0 1000 1")
		r.want(protocol.OK, walletKey, act("reopen", protocol.OpenAccount, "shop"))
		r.has("70 0 1000 0")
	}
}

func TestAnAccountThatOwesABreakCannotBeClosed(t *testing.T) {
	r, m := newRuin(t), lostHop("rent", 0, 30)
	m.Payer = "shop"
	r.want(protocol.OK, walletKey, act("open", protocol.OpenAccount, "shop"))
	r.restore()
	r.want(protocol.InsufficientFunds, walletKey, m)
	r.open()
	r.want(protocol.NotEmpty, walletKey, act("close", protocol.CloseAccount, "shop"))
	r.want(protocol.OK, operatorKey, &protocol.Settle{Break: claimFor(m).ID()})
	r.want(protocol.OK, walletKey, act("close", protocol.CloseAccount, "shop"))
}
