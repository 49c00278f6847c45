package audit

import (
	"cmp"
	"slices"

	"example.com/relay/client"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// A sender is what a row's sender did and was told. Times are the first, or zero.
type sender struct {
	asked                               protocol.Instant
	toldAtomic, toldUniversal           protocol.Instant
	toldPaid, toldRefunded, toldRefused protocol.Instant
	failure                             string
	receipts                            []receipt
}

// A receipt is one that is sound, but for its signature.
type receipt struct {
	at        protocol.Instant
	terms     *condition
	signature *signature
}

// An offer is what a row's receiver saw and did about one attempt. Times are the first, or zero.
type offer struct {
	payment                protocol.PaymentID
	at, accepted           protocol.Instant
	toldPaid, toldRefunded bool
}

// An exchange is a line of a wallet's file, with its receipt if it brings a row's sender a sound one.
type exchange struct {
	*history.Exchange
	receipt *receipt
}

// readWallet reads what one ledger's customers sent and got back.
func (a *auditor) readWallet(ledger int32) error {
	id := a.Network.Ledgers[ledger].ID
	withReceipt := func(x *history.Exchange) exchange {
		if x.Event == nil || x.Row < 0 || x.Row >= len(a.Rows) || a.Rows[x.Row].Sender.Ledger != ledger {
			return exchange{x, nil}
		}
		return exchange{x, a.readReceipt(x.Row, x.At, &x.Event.Payment)}
	}
	return history.ScanWith(a.folder, history.WalletFile(id), nil, withReceipt, func(x exchange) {
		incoming := x.Offer != "" || x.Event != nil && x.Event.Payment.Incoming
		switch {
		case x.Row == history.NoRow && x.Event != nil && a.flooding(x.Event.Payment.Sender, a.Zero, x.At) != nil:
		case x.Row == history.NoRow && x.Event != nil && x.Event.Payment.State == client.Offered:
			a.breaches.add(FalseOffer, "%s showed the offer %s, which is of no row", id, x.Event.Payment.ID)
		case x.Row == history.NoRow:
		case x.Row < 0 || x.Row >= len(a.Rows):
			a.breaches.add(DriverStrayed, "%s: the workload has no row %d", id, x.Row)
		case incoming && a.Rows[x.Row].Receiver.Ledger == ledger:
			a.readReceiver(x.Exchange)
		case !incoming && a.Rows[x.Row].Sender.Ledger == ledger:
			a.readSender(x)
		default:
			a.breaches.add(DriverStrayed, "row %d is no business of %s", x.Row, id)
		}
	})
}

func (a *auditor) readSender(x exchange) {
	row, s := &a.Rows[x.Row], &a.senders[x.Row]
	first := func(t *protocol.Instant) { *t = cmp.Or(*t, x.At) }
	told := func(mode client.Mode) {
		if mode == client.Atomic {
			first(&s.toldAtomic)
		} else if mode == client.Universal {
			first(&s.toldUniversal)
		}
	}
	failed := func(t *protocol.Instant, why *client.Error) {
		first(t)
		if why != nil {
			s.failure = cmp.Or(s.failure, why.Code)
		}
	}
	switch {
	case x.Order != nil:
		first(&s.asked)
		if x.At < row.StartMS.After(a.Zero) || !a.asksFor(x.Order, x.Row) {
			a.breaches.add(DriverStrayed, "row %d was ordered early, or on other terms", x.Row)
		}
	case x.Quote != nil:
		told(x.Quote.Mode)
	case x.Kind == history.Refused:
		failed(&s.toldRefused, x.Error)
	case x.Event != nil:
		p := &x.Event.Payment
		switch told(p.Mode); p.State {
		case client.Refused:
			failed(&s.toldRefused, p.Failure)
		case client.Refunded:
			failed(&s.toldRefunded, p.Failure)
		case client.Paid:
			first(&s.toldPaid)
			if x.receipt != nil {
				s.receipts = append(s.receipts, *x.receipt)
			}
		}
	}
}

func (a *auditor) asksFor(o *client.Order, i int) bool {
	row := &a.Rows[i]
	from, _ := a.Customer(o.Sender)
	to, _ := a.Customer(o.Receiver)
	return o.Key == a.Key(i, row.StartMS.After(a.Zero)) && from == row.Sender && to == row.Receiver &&
		o.Amount == int64(row.Amount) && o.MaxCost == int64(row.MaxCost) &&
		(o.Mode == row.Mode || row.Mode == client.Auto) && protocol.InstantOf(o.Deadline) == row.Deadline(a.Zero)
}

func (a *auditor) readReceipt(i int, at protocol.Instant, p *client.Payment) *receipt {
	if p.Incoming || p.State != client.Paid || len(p.Receipt) == 0 {
		return nil
	}
	var r protocol.Receipt
	row := &a.Rows[i]
	if err := history.Decode(p.Receipt, &r); err != nil {
		a.breaches.add(BadReceipt, "row %d: %v", i, err)
		return nil
	}
	want := protocol.Details{
		Sender: a.Address(row.Sender), Receiver: a.Address(row.Receiver), Amount: row.Amount,
		Memo: workload.Memo(i), Nonce: r.Details.Nonce,
	}
	terms, signature := a.note(&r.Terms, protocol.Prepared, &r.Acceptance)
	verdict := protocol.Verdict{Payment: terms.id, Execute: true}
	switch c := r.Certificate; {
	case r.Details != want || !r.Terms.Valid() || r.Terms.Details != want.Digest() || r.Terms.Signer() != a.walletKey(row.Receiver):
		a.breaches.add(BadReceipt, "row %d: the receipt is for some other payment", i)
	case a.Parties > 0 && r.Terms.Parties == protocol.Hash{}:
		a.breaches.add(BadReceipt, "row %d: the receipt commits to no party data", i)
	case r.Terms.Mode == protocol.Atomic && (c == nil || c.Seal.Committee != r.Terms.Committee || !a.proves(&c.Seal, c.Path, verdict, r.Terms.Deadline, r.Committee)):
		a.breaches.add(BadReceipt, "row %d: the receipt lacks its committee's verdict to execute", i)
	default:
		return &receipt{at, terms, signature}
	}
	return nil
}

func (a *auditor) readReceiver(x *history.Exchange) {
	row, id := &a.Rows[x.Row], x.Offer
	if x.Event != nil {
		id = x.Event.Payment.ID
	}
	var payment protocol.PaymentID
	if err := payment.UnmarshalText([]byte(id)); err != nil {
		a.breaches.add(FalseOffer, "row %d: the receiver was shown the payment ID %q", x.Row, id)
		return
	}
	o := a.offer(x.Row, payment)
	if o == nil {
		o = &offer{payment: payment}
		a.receivers[x.Row] = append(a.receivers[x.Row], o)
	}
	switch {
	case x.Kind == history.Accept || x.Kind == history.Decline:
		signs := x.Kind == history.Accept
		if row.Action == workload.Never || row.Action == workload.Unasked || signs != row.Action.Signs() || o.at == 0 || x.At < row.Due(a.Zero, o.at) {
			a.breaches.add(DriverStrayed, "row %d: the receiver sent %s early, or against its action", x.Row, x.Kind)
		}
		if signs {
			o.accepted = cmp.Or(o.accepted, x.At)
		}
	case x.Event == nil:
	case x.Event.Payment.State == client.Offered:
		p := &x.Event.Payment
		o.at = cmp.Or(o.at, x.At)
		if p.Amount != int64(row.Amount) || p.Receiver != a.Address(row.Receiver).String() {
			a.breaches.add(FalseOffer, "row %d: %s was offered %d", x.Row, p.Receiver, p.Amount)
		}
	case x.Event.Payment.State == client.Paid:
		o.toldPaid = true
	case x.Event.Payment.State.Final():
		o.toldRefunded = true
	}
}

// offer returns nil if the row's receiver heard nothing of the payment.
func (a *auditor) offer(row int, payment protocol.PaymentID) *offer {
	if i := slices.IndexFunc(a.receivers[row], func(o *offer) bool { return o.payment == payment }); i >= 0 {
		return a.receivers[row][i]
	}
	return nil
}
