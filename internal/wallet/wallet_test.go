package wallet

import (
	"slices"
	"testing"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/wallet/state/statetest"
	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestAConnectorCannotTakeACustomersName(t *testing.T) {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	var prepare *protocol.Prepare
	rows := statetest.NewRows()
	// round passes on what the wallet sends to itself, and has its ledger keep records, until it is quiet.
	var round func(from string, input any)
	round = func(from string, input any) {
		w.Step(wallettest.Clock, from, input)
		for _, e := range slices.Clone(w.Ready(wallettest.Clock).Send) {
			if r, ok := e.Message.(*protocol.Request); ok {
				prepare, _ = r.Body.(*protocol.Prepare)
				if reply := rows.Answer(wallettest.Clock, r.Body); reply != nil {
					reply.Tag = r.Tag
					round("A/0", reply)
				}
				if _, ok := r.Body.(*protocol.Receive); ok {
					round("A/0", &protocol.Reply{Tag: r.Tag})
				}
			} else if e.To == "A/wallet" {
				round(e.To, e.Message)
			}
		}
	}
	round("A/0", &protocol.Leading{Term: 1})
	round("A/0", &protocol.Changes{Stream: 1, Live: true})
	round("", Call(func(w *Wallet) {
		w.Pay(client.Order{Key: "k", Sender: "A:0", Receiver: "A:1", Amount: 10, MaxCost: 20, Mode: client.Universal}, nil)
	}))
	round("A/0", &protocol.Changes{Stream: 1, Live: true, Escrows: []protocol.Escrow{{ID: prepare.On("A"), Prepare: *prepare}}})
	if len(w.Offers("A:1")) != 1 {
		t.Error("the customer got no offer")
	}
	if len(w.Offers("A:0")) > 0 {
		t.Error("another customer's call makes a view of it")
	}
}

// A change may come ahead of its turn, and a customer resumes from the highest cursor that it has seen.
func TestNoEventsCursorPassesAChangeThatIsYetToBeTold(t *testing.T) {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	gift := func(cursor uint64) protocol.Escrow {
		transfer := protocol.Prepare{Slot: protocol.Slot{Payer: "stranger"}, Payee: "1", Amount: protocol.Amount(cursor)}
		return protocol.Escrow{ID: protocol.EscrowID{byte(cursor)}, Prepare: transfer, State: protocol.Executed, Cursor: cursor}
	}
	w.Step(wallettest.Clock.Add(-rowsLead), "A/0", &protocol.Leading{Term: 1})
	w.Ready(wallettest.Clock.Add(-rowsLead))
	w.Ready(wallettest.Clock) // It begins its stream, though it has no rows.
	w.Step(wallettest.Clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 10})
	w.Step(wallettest.Clock, "A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 13, Escrows: []protocol.Escrow{gift(20), gift(11), gift(12)}})
	var cursors []uint64
	for _, item := range w.Ready(wallettest.Clock).Notify {
		if e, ok := item.(*Event); ok {
			cursors = append(cursors, e.Cursor)
		}
	}
	if want := []uint64{10, 11, 12}; !slices.Equal(cursors, want) {
		t.Errorf("the events' cursors are %v, and not %v", cursors, want)
	}
}

func TestATransferToItsOwnAccountIsADebitAndACredit(t *testing.T) {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	transfer := protocol.Prepare{Slot: protocol.Slot{Payer: "1"}, Payee: "1", Amount: 5}
	history := &protocol.Page{Escrows: []protocol.Escrow{{Prepare: transfer, State: protocol.Executed, Cursor: 1}}}
	if got := w.page("A:1", history, []*client.Payment{nil}).Events; len(got) != 2 || got[0].Payment.Incoming || !got[1].Payment.Incoming {
		t.Errorf("the account's history is %+v", got)
	}
	if got := w.page("", history, []*client.Payment{nil}).Events; len(got) != 1 {
		t.Errorf("the provider's is %+v", got)
	}
}

func TestAWalletIsUnreadyUntilItHasReadItsOlderOffers(t *testing.T) {
	w, err := New(wallettest.New(t).Config, wallettest.Clock)
	if err != nil {
		t.Fatal(err)
	}
	now := wallettest.Clock
	w.Step(now, "A/0", &protocol.Leading{Term: 1})
	rows := statetest.NewRows()
	for !w.rows.Serving() {
		for _, e := range slices.Clone(w.Ready(now).Send) {
			if r, ok := e.Message.(*protocol.Request); ok {
				reply := rows.Answer(now, r.Body)
				reply.Tag = r.Tag
				w.Step(now, "A/0", reply)
			}
		}
	}
	for _, older := range []uint64{5, 0} {
		w.Ready(now)
		now = now.Add(time.Minute) // It no longer waits for its peers.
		w.Step(now, "A/0", &protocol.Changes{Stream: 1, Live: true, Cursor: 10, Older: older})
		if w.Ready(now); !w.Serving() || (w.Unready() == nil) != (older == 0) {
			t.Errorf("with escrows up to %d to come, it is serving: %v, and unready: %v", older, w.Serving(), w.Unready())
		}
	}
}
