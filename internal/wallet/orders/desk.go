package orders

import (
	"cmp"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/client/banking"
	"example.com/relay/internal/config"
	"example.com/relay/internal/wallet/accounts/fees"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/market"
	"example.com/relay/internal/wallet/notes"
	"example.com/relay/internal/wallet/policy"
	"example.com/relay/internal/wallet/send/letters"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// DefaultDeadline is the time that an order has, unless it says.
const DefaultDeadline = 30 * time.Second

// A Desk settles what orders leave to the wallet.
type Desk struct {
	config *config.Node
	home   *customer.Home
	market *market.Market
	rows   *state.Store
	scribe *letters.Scribe
	fees   fees.Schedule
	now    protocol.Instant
	warned protocol.Instant // When we last logged that our clock is wrong.
}

// NewDesk returns one. Whoever owns the scribe reloads it.
func NewDesk(c *config.Node, home *customer.Home, m *market.Market, rows *state.Store, scribe *letters.Scribe) *Desk {
	return &Desk{config: c, home: home, market: m, rows: rows, scribe: scribe}
}

// SetTime begins a step or a round.
func (d *Desk) SetTime(now protocol.Instant) { d.now = now }

// Reload adopts a new configuration.
func (d *Desk) Reload(c *config.Node) { d.config = c }

// Note settles what an order has left to us.
func (d *Desk) Note(r *Request) notes.Note {
	o := &r.Order
	return notes.Note{
		Order: *o, Deal: d.deal(r),
		Deadline: cmp.Or(o.Deadline, d.now.Add(DefaultDeadline)), MaxLock: cmp.Or(o.MaxLock, d.config.Wallet.MaxLock.Duration, config.DefaultMaxLock),
	}
}

// deal settles an order's fee, and seals its private part. It returns nil for a plain order with no fee.
func (d *Desk) deal(r *Request) *notes.Deal {
	o := &r.Order
	tariff := d.tariff(o)
	if o.Plain() && tariff == (fees.Tariff{}) {
		return nil
	}
	deal := &notes.Deal{Tariff: tariff, Pledged: r.pledged}
	if digest := o.Options().Private; digest != (protocol.Hash{}) {
		private := &notes.Private{Name: r.name}
		if r.parties != "" {
			private.Parties = &protocol.Parties{Salt: d.config.Key.Secret("salt of party data", &digest), Data: r.parties}
		}
		deal.Sealed, deal.Clear = d.scribe.SealPrivate(d.now, o, private), private
	}
	return deal
}

// ReadFees must come before an order is priced.
func (d *Desk) ReadFees() *client.Error {
	if err := d.fees.Follow(d.rows.Peek()); err != nil {
		return customer.Refuse(protocol.Unavailable, "the wallet cannot read its provider's fees: %v", err)
	}
	return nil
}

// tariff charges nothing for a return, or for the provider's own money.
func (d *Desk) tariff(o *notes.Order) fees.Tariff {
	options := o.Options()
	switch {
	case options.Quote != "":
		return fees.Tariff{Fixed: ReadQuote(options.Quote).Fee}
	case options.Returns != protocol.PaymentID{}, o.Sender == protocol.Fees, o.Sender == client.Float, o.Sender == banking.Pool && d.home.InPool(o.Sender):
		return fees.Tariff{}
	}
	return d.fees.To(o.Receiver.Ledger)
}

// AsOrdered returns an order exactly as a repeat must give it.
func (d *Desk) AsOrdered(n *notes.Note) *client.Order {
	o, options := &n.Order, n.Order.Options()
	private, _ := d.scribe.Private(n)
	in := &client.Order{
		Key: o.Key, Sender: d.home.Address(o.Sender).String(), Receiver: o.Receiver.String(), Amount: int64(o.Amount), MaxCost: int64(o.MaxCost),
		Mode: o.Mode, Deadline: customer.TimeOf(o.Deadline), Memo: o.Memo, MaxLockMS: o.MaxLock.Milliseconds(), Urgency: new(o.Urgency),
		Quote: options.Quote, Returns: customer.IDText(options.Returns), ReceiverName: private.Name,
	}
	if options.FixedSend {
		in.Send, in.MinAmount, in.MaxCost, in.Amount = in.MaxCost, in.Amount, 0, 0
	}
	in.Parties = client.Parties(policy.Ordered(&private))
	return in
}

// Limits is what a route must satisfy. The limit on the lock is in the note, so that a
// later attempt keeps to it even after a restart with another default.
func Limits(n *notes.Note) market.Order {
	o := &n.Order
	limited := market.Order{
		Sender: o.Sender, Receiver: o.Receiver, Amount: o.Amount, MaxCost: o.MaxCost, Mode: o.Mode, Urgency: o.Urgency,
		MaxLock: cmp.Or(n.MaxLock, config.DefaultMaxLock),
	}
	if n.Deal != nil {
		narrow(&limited, n)
	}
	return limited
}

// narrow takes the fee off what a route may cost, and adds what the order's options ask of it.
func narrow(o *market.Order, n *notes.Note) {
	o.MaxCost, o.Exact = n.Deal.Tariff.Leaves(o.MaxCost), n.Order.Exact()
	if q := ReadQuote(n.Order.Options().Quote); q != nil {
		o.Quoted, o.FirmUntil = q.Hops, q.FirmUntil
	}
}

// A Failure is why an order cannot be met, and who is to thank for that.
type Failure struct {
	Refusal protocol.Refusal
	By      string
}

// Explain puts it in a customer's words.
func (f Failure) Explain() *client.Error { return customer.Explain(f.Refusal, f.By) }

// Passing reports whether the same question may get another answer in a moment.
func Passing(r protocol.Refusal) bool {
	return r == protocol.Unavailable || r == protocol.LedgerSlow || r == protocol.NoCharter || r == protocol.Busy || r == customer.ClocksDiffer
}

// Final is Explain for a payment that has ended. Its key is used up, so nothing may suggest that a repeat would help.
func (f Failure) Final() *client.Error {
	e := f.Explain()
	if Passing(f.Refusal) || f.Refusal == protocol.DiskFull || f.Refusal == protocol.OverLimit || f.Refusal == protocol.NoLiquidity || f.Refusal == customer.Halted {
		e.Message += "; this payment has ended, and another try needs a new key"
	}
	return e
}

// Again is Explain for an order that was not taken, and whose key is still free.
func (f Failure) Again() *client.Error {
	e := f.Explain()
	e.Message += "; send the same order again shortly"
	e.RetryAfterMS = customer.RetryAfter.Milliseconds()
	return e
}

// Attribute names the party in a failure that has none, or the notaries where a receiver's wallet only spoke of their silence.
func (d *Desk) Attribute(n *notes.Note, why Failure) Failure {
	receiver := d.market.WalletOf(n.Order.Receiver.Ledger)
	backlogged := why.Refusal == protocol.Busy && receiver != nil && why.By == receiver.Name && n.Mode == protocol.Atomic
	switch {
	case why == Failure{Refusal: protocol.Busy}:
		why.By = d.config.Name
	case why == Failure{protocol.InsufficientFunds, d.home.Ledger.ID} && d.home.InPool(n.Order.Sender):
		why.Refusal = customer.PoolShort
	case why.Refusal == protocol.TooExpensive && n.Order.Options().FixedSend:
		why.Refusal = customer.TooLittle
	case why.Refusal == protocol.TooExpensive && n.Order.Exact():
		why.Refusal = customer.PriceMoved
	case why == Failure{protocol.TooMuchTime, d.home.Ledger.ID} && protocol.SlotOf(n.Order.Sender, n.Order.Key).Time > d.now.Add(ClockSlack):
		why.Refusal = customer.KeyAhead
	case why.Refusal == protocol.KeyReused && why.By != d.home.Ledger.ID && (d.config.Network.Ledger(why.By) != nil || d.config.Network.Is(why.By, config.Connector)):
		why.Refusal = protocol.Withdrawn // It speaks of a connector's slot, which has the refund of an attempt that a restore of our ledger has lost.
	case why == Failure{protocol.NotFound, d.home.Ledger.ID}:
		why.Refusal = customer.NoOriginal
	case backlogged, why == Failure{Refusal: protocol.Unavailable}, why == Failure{Refusal: protocol.NoCharter}:
		if missing := d.market.Missing(new(Limits(n)), n.Mode, n.Deadline); missing != nil {
			slices.Sort(missing)
			return Failure{protocol.Unavailable, customer.Several(missing)}
		}
	}
	return why
}
