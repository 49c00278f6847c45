package protocol

import "example.com/relay/protocol/wire"

// This file is reconciling: how a ledger that has been restored gets back the hops that it lost, from the other hops of
// their payments. Each payer fills its own slot again, with its own money. What cannot be made good so is a Break.

func init() {
	wire.Register[Reconcile](150)
	wire.Register[ReadHops](151)
	wire.Register[Hops](152)
	wire.Register[Reinstate](153)
	wire.Register[Break](154)
	wire.Register[Reconciled](155)
	wire.Register[Replay](156)
	wire.Register[Replayed](157)
	wire.Register[Waive](158)
	wire.Register[Conclude](159)
	wire.Register[Settle](160)
	wire.Register[GetBreaks](161)
	wire.Register[Breaks](162)
	wire.Register[Stuck](163)
	wire.Register[Disclaim](164)
	wire.Register[Signed](165)
	wire.Register[Prove](166)
	wire.Register[WantKept](168)
	wire.Register[Kept](169)
	wire.Register[WantSpare](175)
}

// MaxStub bounds a route's stub. It has room for the longest order, quote and route, since a restore cannot find the key of a payment that has none.
const MaxStub = 3584

// Suspense names the operator's account from which breaks are settled.
const Suspense = "suspense"

// Float names the provider's own account. It is paid for a break whose payee has changed hands.
const Float = "provider-float"

// HolderChanged is the cause of such a break, or of one whose payer has.
const HolderChanged Refusal = "holder_changed"

// Reconcile asks a connector to check its hops against a restored ledger. The leader
// sends it to every connector in the directory, again and again until that has finished.
// After the connectors it asks every other ledger's wallet, which checks that its customers' payments have arrived.
// While hops are in doubt it asks its own wallet too, which seeks their signatures.
type Reconcile struct {
	Era   EraID
	Since Instant // Every hop of a payment that the ledger may have lost settled after this, or is held.
	Kept  Instant // The lost window is from here
	Began Instant // to here.
	// Round grows when an escrow that pays the connector is reinstated. The connector must then look again.
	Round uint64
	Open  bool // The ledger takes new payments again.
	Heard bool // Every connector has reported, if only provisionally, or is waived.
	// Stubs asks another ledger's wallet for something else: to Replay each payment that its customers have had from this ledger, in place of a connector that stays away.
	Stubs bool
}

func (m *Reconcile) Code(c *wire.Coder) {
	c.Fields(&m.Era, &m.Since, &m.Kept, &m.Began, &m.Round, &m.Open, &m.Heard, &m.Stubs)
}

// LeftInDoubt reports whether an escrow's refund may be due to the loss of a later hop, and of the receiver's signature with it.
// One that came before both the deadline and the restore followed a decline.
func (m *Reconcile) LeftInDoubt(e *Escrow) bool {
	return e.Terms.Mode == Universal && e.State == Refunded && e.PreparedAt <= m.Began && e.SettledAt >= max(m.Kept, min(e.Terms.Deadline, m.Began))
}

// Reconciled is a connector's or a wallet's command to record that it has checked every hop, and done what each called for.
type Reconciled struct {
	Era       EraID
	Connector string // The ledger fills in the caller's name.
	Round     uint64 // Of the Reconcile on which it began to look.
	Finished  bool   // None of those payments is still under way.
	// Provisional asks the ledger to stay shut until the connector has looked again, which it does once all are Heard.
	// From another ledger's wallet, it says only that the Stubs are replayed.
	Provisional bool
}

func (m *Reconciled) Code(c *wire.Coder) {
	c.Fields(&m.Era, &m.Connector, &m.Round, &m.Finished, &m.Provisional)
}

// ReadHops reads the Hops that an account paid or is paid by: one, or a page of the held ones, or a page of the settled ones.
type ReadHops struct {
	Account string
	Escrow  *EscrowID
	Held    bool
	From    uint64 // The cursor to start beyond. Held ones come oldest first, and settled ones latest first, from Present.
	// Since is as in History. With an Escrow it is the payment's deadline, as in Find.
	Since Instant
	// Dismissed, with an Escrow, asks instead for the account's proven hops whose breaks were dismissed, and that keep their key for good.
	Dismissed bool
}

func (m *ReadHops) Code(c *wire.Coder) {
	c.Fields(&m.Account, wire.Optional(&m.Escrow), &m.Held, &m.From, &m.Since, &m.Dismissed)
}

// Hops are escrows with all their evidence: routes, proofs, and the notes of those that the account paid.
type Hops struct {
	Charters []Charter
	Hops     []Evidence
	Next     uint64
	More     bool
}

func (m *Hops) Code(c *wire.Coder) {
	c.Fields(wire.List(&m.Charters), wire.List(&m.Hops), &m.Next, &m.More)
}

// Evidence is one of those.
type Evidence struct {
	Escrow
	// InDoubt says that the escrow may have executed in a lost window. It is frozen if it is held, and its payer can reinstate it.
	InDoubt bool
}

func (m *Evidence) Code(c *wire.Coder) { c.Fields(&m.Escrow, &m.InDoubt) }

// An Execution proves that a payment was made. A universal one has only the acceptance.
type Execution struct {
	Acceptance  Proof
	Certificate *Certificate
}

func (m *Execution) Code(c *wire.Coder) { c.Fields(&m.Acceptance, wire.Optional(&m.Certificate)) }

// Reinstate is a payer's command to put back its hop of a payment from before the present era. With a proof the escrow
// executes at once, or becomes a Break until it can. Without one it is held, and thawed if it was frozen.
type Reinstate struct {
	Prepare
	Proof   *Execution
	Charter *Charter // Of an atomic payment's committee, which the ledger may have lost too.
	// Short is the part of the amount that the payer will not pay, since its incoming escrow did not cover that.
	Short Amount
	By    string // The ledger fills in the caller's name.
	// Unvouched says that a thief may have written the stub. No empty slot is then filled but on the operator's word.
	Unvouched bool
	// Unconfirmed says that the later hops of a universal payment do not show that it stands. It may have
	// been refunded, and signed for since. No empty or frozen slot is then filled but on the operator's word.
	Unconfirmed bool
}

func (m *Reinstate) Code(c *wire.Coder) {
	c.Fields(&m.Prepare, wire.Optional(&m.Proof), wire.Optional(&m.Charter), &m.Short, &m.By, &m.Unvouched, &m.Unconfirmed)
}

// Replay takes a payment's stub from a connector back to its origin, which reinstates the first hop if that is lost,
// and claims any universal hops that are still held. A receiver's wallet may send one too, with a proof.
type Replay struct {
	Tag     uint64
	Terms   Terms
	Stub    []byte
	Proof   *Execution // Nil while the connector's hop is held.
	Charter *Charter
	// First stands for a stub that the connector lacks. It is the slot of a universal first hop that the backup has, with its origin's note.
	First *Slot
	// Refunded says that the connector's hop was. The origin then ends the order again if its ledger has lost it, so that a repeat is not paid.
	Refunded bool
	// Prices asks the origin only for the connector's own that are in the stub.
	Prices bool
}

func (m *Replay) Code(c *wire.Coder) {
	c.Fields(&m.Tag, &m.Terms, &m.Stub, wire.Optional(&m.Proof), wire.Optional(&m.Charter), wire.Optional(&m.First), &m.Refunded, &m.Prices)
}

// Replayed says that the origin has done all that it can about a Replay, and that its ledger has committed that.
type Replayed struct {
	Tag    uint64
	Unread bool // It could not open the stub.
	Prices []TaggedPrice
}

func (m *Replayed) Code(c *wire.Coder) { c.Fields(&m.Tag, &m.Unread, wire.List(&m.Prices)) }

// Stuck tells an origin that a connector holds a universal escrow whose onward slot is closed, but may hide a lost hop.
type Stuck struct {
	Escrow EscrowID
	Terms  Terms
	Stub   []byte
}

func (m *Stuck) Code(c *wire.Coder) { c.Fields(&m.Escrow, &m.Terms, &m.Stub) }

// Disclaim answers Stuck if no hop has executed, and no later one can. The origin will then not claim that escrow.
type Disclaim struct {
	Ledger  string
	Escrow  EscrowID
	Payment PaymentID
}

func (m *Disclaim) Code(c *wire.Coder) { c.Fields(&m.Ledger, &m.Escrow, &m.Payment) }

// MaxSigned bounds the payments in one Signed.
const MaxSigned = 256

// Signed goes from a receiver's wallet to the origin of universal payments that have executed on its ledger.
// If that is silent, it goes to connectors too, without the ledger's word.
type Signed struct {
	Payments []PaymentSignature
	// Spare asks the origin only to keep them, in case it loses the wallet. Otherwise the wallet has lost its ledger.
	Spare bool
}

func (m *Signed) Code(c *wire.Coder) { c.Fields(wire.List(&m.Payments), &m.Spare) }

// WantSpare asks a receiver's wallet to send a payment's Signed again, if it has sent one.
// If it has read its disk and has none, the Signed is spare, and has only the payment's ID.
type WantSpare struct{ Payment PaymentID }

func (m *WantSpare) Code(c *wire.Coder) { c.Fields(&m.Payment) }

// WantKept goes from a receiver's wallet to the origin of up to MaxSigned universal payments that have executed on its ledger.
// It tells its customers once it has the answer.
type WantKept struct{ Payments []PaymentID }

func (m *WantKept) Code(c *wire.Coder) { c.Fields(wire.List(&m.Payments)) }

// Kept is that answer: the origin's ledger no longer holds these payments' first hops, and its own disk has synced what it saw of them.
type Kept struct{ Payments []PaymentID }

func (m *Kept) Code(c *wire.Coder) { c.Fields(wire.List(&m.Payments)) }

// A PaymentSignature is a universal payment's acceptance, with the last ledger's word that its hop has executed.
type PaymentSignature struct {
	Payment   PaymentID
	Signature Signature
	Replica   PublicKey
	Payout    Proof
}

func (m *PaymentSignature) Code(c *wire.Coder) {
	c.Fields(&m.Payment, &m.Signature, &m.Replica, &m.Payout)
}

// PaidOut reports whether Replica has signed that an escrow of the payment executed.
func (m *PaymentSignature) PaidOut(last EscrowID) bool {
	root, ok := Fold(PayoutLeaf(last, m.Payment), m.Payout.Path)
	return ok && m.Replica.Signed(payoutsStatement(root), m.Payout.Signature)
}

// Payouts is a leader's word that some universal last hops have executed. An acceptance alone shows only that they may.
type Payouts struct {
	Leaves    []Hash
	Replica   PublicKey
	Signature Signature
}

func (m *Payouts) Code(c *wire.Coder) { c.Fields(wire.List(&m.Leaves), &m.Replica, &m.Signature) }

// PayoutLeaf stands for one such hop.
func PayoutLeaf(last EscrowID, payment PaymentID) Hash { return Digest("payout", &last, &payment) }

func payoutsStatement(root Hash) Hash { return Digest("payouts", &root) }

// SignPayouts signs one leaf or more.
func (k PrivateKey) SignPayouts(leaves []Hash) *Payouts {
	return &Payouts{leaves, k.Public(), k.Sign(payoutsStatement(TreeOf(leaves).Root()))}
}

// A BreakKind says why somebody is out of pocket.
type BreakKind uint8

const (
	// Unpaid is a connector's word that it has paid onward, and that its incoming escrow here is lost.
	Unpaid BreakKind = iota
	// Stranded is a connector's word that it paid a universal escrow here, and that its incoming one expired during the outage.
	Stranded
	// Untraced is a connector's word that it has a hop on another ledger with no evidence, whose other half is nowhere.
	Untraced
	// Surplus is a connector's word that it has been paid here, and that its outgoing escrow was refunded during the outage.
	Surplus
	// Blocked is a Reinstate with a proof, which the ledger cannot carry out yet.
	Blocked
	// Undelivered is another ledger's wallet's word that its customer has been charged, and that the last hop here has not executed.
	Undelivered
	// InDoubt is a universal hop that may have executed in the lost window, and for which nobody has shown a proof.
	// Either it is Frozen, or a member reports that an earlier hop, on the Other ledger, was refunded for want of its signature.
	InDoubt
)

var breakNames = []string{"unpaid", "stranded", "untraced", "surplus", "blocked", "undelivered", "in_doubt"}

func (k *BreakKind) Code(c *wire.Coder)              { wire.Enum(c, k, InDoubt) }
func (k BreakKind) String() string                   { return breakNames[k] }
func (k BreakKind) MarshalText() ([]byte, error)     { return []byte(k.String()), nil }
func (k *BreakKind) UnmarshalText(text []byte) error { return parseName(k, breakNames, text) }

// A Break is a hop that reconciling has not made good. It is also the command to list one that is not Blocked.
type Break struct {
	Kind    BreakKind `json:"kind"`
	Payment PaymentID `json:"payment"`
	Escrow  EscrowID  `json:"escrow"`
	Payer   string    `json:"payer,omitempty"`        // Who owes the amount, if that is known.
	Payee   string    `json:"payee,omitempty"`        // Who is owed it.
	Amount  Amount    `json:"amount"`                 // If it is Untraced, in the asset of the Other ledger.
	Other   string    `json:"other_ledger,omitempty"` // If it is Blocked: where a second member, which has reported the same hop, has its evidence.
	Payout  EscrowID  `json:"payout,omitzero"`        // If it is Unpaid: what the payee paid on the Other ledger.
	// The ledger fills in the rest.
	By       string  `json:"reported_by"`
	Cause    Refusal `json:"cause,omitempty"`         // What blocks it.
	Advanced Amount  `json:"from_suspense,omitempty"` // What the suspense account has paid for it.
	Closed   bool    `json:"closed,omitempty"`        // The operator has settled or dismissed it. In a command, this takes back an Unpaid one.
}

func (m *Break) Code(c *wire.Coder) {
	c.Fields(&m.Kind, &m.Payment, &m.Escrow, &m.Payer, &m.Payee, &m.Amount, &m.Other, &m.Payout, &m.By, &m.Cause, &m.Advanced, &m.Closed)
}

// Frozen reports whether a break is the ledger's own, for an escrow that it still holds from before the restore.
func (m *Break) Frozen() bool { return m.Kind == InDoubt && m.Other == "" }

// ID is the same whether the payer or the payee reports the break. A frozen escrow may have both kinds, and its own is named by its ID.
func (m *Break) ID() Hash {
	if m.Frozen() {
		return Hash(m.Escrow)
	}
	return Digest("break", &m.Escrow, &m.Payment, &m.Payee, &m.Amount)
}

// Waive is the operator's command to take new payments without waiting for a connector.
type Waive struct {
	Era       EraID
	Connector string
}

func (m *Waive) Code(c *wire.Coder) { c.Fields(&m.Era, &m.Connector) }

// Conclude is a leader's own command, once every connector in its directory has reported or is waived. It opens the ledger.
type Conclude struct {
	Era      EraID
	Finished bool   // They have all finished too,
	Recalls  uint64 // unless any has been told to look again since this count.
}

func (m *Conclude) Code(c *wire.Coder) { c.Fields(&m.Era, &m.Finished, &m.Recalls) }

// Settle is the operator's command to close a break, by paying what is lacking from the suspense account.
type Settle struct {
	Break   Hash
	Dismiss bool // Close it, and pay nothing.
}

func (m *Settle) Code(c *wire.Coder) { c.Fields(&m.Break, &m.Dismiss) }

// Prove is the operator's command to execute a customer's frozen escrow, with the signature in a receipt that was kept.
type Prove struct {
	Escrow    EscrowID
	Signature Signature
}

func (m *Prove) Code(c *wire.Coder) { c.Fields(&m.Escrow, &m.Signature) }

// GetBreaks reads Breaks, in order of ID. The operator is shown all, and a connector those that it has reported, and the Blocked ones that pay it.
type GetBreaks struct{ After Hash }

func (m *GetBreaks) Code(c *wire.Coder) { c.Fields(&m.After) }

// Breaks says how far reconciling has come.
type Breaks struct {
	Era         EraID // Zero if the ledger has never been restored.
	Kept, Began Instant
	Open        bool
	Awaited     []string // The connectors that keep the ledger from opening.
	Unfinished  []string // Those that may yet reinstate a hop or list a break.
	Breaks      []Break
	More        bool
	Unchecked   []string // The wallets that may yet list an Undelivered break.
	Away        []string // Those of Unfinished without which the ledger opened, and that have still not reported. The ledger's own wallet counts as one.
	Waived      []string // Those of Unfinished for which the operator no longer waits, whether or not they have reported.
	Stubs       []string // The wallets for which a waiver of unknown keys still waits.
}

func (m *Breaks) Code(c *wire.Coder) {
	c.Fields(&m.Era, &m.Kept, &m.Began, &m.Open, &m.Awaited, &m.Unfinished, wire.List(&m.Breaks), &m.More, &m.Unchecked, &m.Away, &m.Waived, &m.Stubs)
}
