package protocol

import (
	"time"

	"example.com/relay/protocol/wire"
)

// This file is the conversation between a ledger and its account holders. The
// link proves who is speaking, and that is the authority for every command.

func init() {
	wire.Register[Hello](1)
	wire.Register[Leading](2)
	wire.Register[Request](3)
	wire.Register[Reply](4)
	wire.Register[Watch](5)
	wire.Register[Changes](6)
	wire.Register[Taken](7)

	wire.Register[Open](9)
	wire.Register[OpenAlike](10)
	wire.Register[Transfer](11)
	wire.Register[Prepare](12)
	wire.Register[Void](13)
	wire.Register[Claim](14)
	wire.Register[HandBack](15)
	wire.Register[Bar](16)
	wire.Register[Receive](38)
	wire.Register[Received](39)
	wire.Register[Offered](28)

	wire.Register[GetBalance](20)
	wire.Register[Find](21)
	wire.Register[Probe](22)
	wire.Register[History](23)
	wire.Register[GetStatus](24)
	wire.Register[Export](25)
	wire.Register[ExportBalances](26)
	wire.Register[Executions](27)

	wire.Register[Escrow](30)
	wire.Register[Balance](31)
	wire.Register[Sighting](32)
	wire.Register[Page](33)
	wire.Register[Status](34)
	wire.Register[Balances](35)
}

// Hello asks a replica to say whenever it leads. A client greets them all.
type Hello struct{}

func (*Hello) Code(*wire.Coder) {}

// Leading answers Hello, and comes again at each change. Until its next
// Leading, or the link's end, a leader answers every Request and keeps up every
// Watch. After that the client sends them again, to whoever leads then.
type Leading struct {
	Term uint64 // Zero if this replica does not lead.
	Era  EraID  // A caller that knew another drops all that it knew of the ledger, before it sends anything.
	// Fragile says that it has demoted replicas, and can spare no other. Its failover is then longer by ReplicaRestart.
	Fragile bool
	Lone    bool // It is the only voter, however many replicas the directory lists.
	GoesOn  bool // Only those two have changed, so nothing need be sent again.
}

func (m *Leading) Code(c *wire.Coder) { c.Fields(&m.Term, &m.Era, &m.Fragile, &m.Lone, &m.GoesOn) }

// A Request is a command or a read. All are safe to repeat. A replica that does
// not lead ignores them, except for GetStatus, Export and ExportBalances.
type Request struct {
	Tag  uint64
	Body wire.Value
	// Within, unless zero, has a Prepare refused if its deadline is further than this beyond the ledger's time.
	// The caller's own clock may be ahead, and the money would then stay locked for that much longer.
	Within time.Duration
	Term   uint64 // The caller's, from Lead, if its command is Fenced. Zero if it asks for no fence.
	Kept   bool   // The caller keeps this Prepare until it is answered, so its stream may name the escrow by the tag.
	// Again says of a wallet's Void that its own record has the order as refunded. A ledger that has lost that end may then take it, though a connector has paid out.
	Again bool
}

func (m *Request) Code(c *wire.Coder) {
	c.Fields(&m.Tag, wire.Message(&m.Body), &m.Within, &m.Term, &m.Kept, &m.Again)
}

// A Reply answers the Request with the same Tag. A command's reply follows its
// commit, and follows the Changes that it caused.
type Reply struct {
	Tag     uint64
	Refusal Refusal
	Body    wire.Value
}

func (m *Reply) Code(c *wire.Coder) { c.Fields(&m.Tag, &m.Refusal, wire.Message(&m.Body)) }

// Watch asks for a stream of Changes to the escrows of every account that the
// caller owns or watches; the operator's has all of them. It replaces the
// caller's last Watch.
//
// The stream tells states, not steps. An escrow that was prepared and settled
// while nobody listened appears once, settled.
type Watch struct {
	Stream  uint64 // Echoed in Changes, to tell them from those of an earlier Watch.
	After   uint64 // The cursor to resume from, or Present.
	Held    bool   // Also send the escrows still held that were prepared before After.
	Proofs  bool   // Include certificates, for escrows that the caller paid.
	Account string // Report this account's balance, if not empty.
	// Places is how many held escrows the caller can keep, of which the ledger uses MaxPlaces at most. Unless it is zero, Changes may have Briefs and Done.
	Places int
	Bare   bool // Leave out routes, notes and proofs.
}

// MaxPlaces bounds what a ledger remembers for one stream.
const MaxPlaces = 1 << 16

// Present, as a cursor, is wherever the ledger has got to.
const Present = ^uint64(0)

func (m *Watch) Code(c *wire.Coder) {
	c.Fields(&m.Stream, &m.After, &m.Held, &m.Proofs, &m.Account, &m.Places, &m.Bare)
}

// Changes is the next stretch of a Watch. All of it is committed. A payer is
// shown an escrow's Note and proofs, and a payee its Route.
type Changes struct {
	Stream   uint64
	Charters []Charter // All of them at first, then each as it is adopted.
	Escrows  []Escrow  // In order of Cursor. See Taken for the order between messages.
	Cursor   uint64    // A later Watch can resume from here, with Held unless Complete.
	// Live means that the stream has caught up with all that was committed
	// before the Watch, but for Older. Only then does Balance count: it is as of when this was sent.
	Live    bool
	Balance Amount
	// Older, unless zero, says that escrows up to this cursor may still come, if they only pay the watcher.
	// Anyone can park those by the hundred thousand, so a live stream has them in turn with what is new.
	Older uint64
	// Due has held universal escrows that pay the watcher, and will soon expire. Each comes once, however far behind the stream is.
	Due []Notice
	// Settled names such escrows, due or not, that are no longer held, if the change that says so must wait its turn.
	Settled []EscrowID

	Briefs []byte // As AppendBriefs packs them. They are in order of Cursor, by which they are merged with Escrows.
	Seals  []Seal
	// Done has tags, as varints. Each stands for a Reply with no refusal and no body, which follows these changes.
	Done []byte
	// Recorded tells the ledger's wallet which of these payments may have a record already, if their last hops are held, and newer than the Watch's After.
	Recorded []PaymentID
	// Missed says that the stream's cursor was beyond the horizon. It has skipped to the floor, and shows every held escrow again.
	// An escrow that the watcher took for held may have settled, and no change will say so.
	Missed bool
	// Payouts is for the ledger's wallet, if any of these changes is the execution of a universal last hop from another origin.
	Payouts *Payouts
	Frozen  bool // The account can pay nothing. It counts when Balance does.
}

// A Notice is what a payee must know of a held escrow, to tell whether a claim for it is true and cannot wait.
type Notice struct {
	Slot
	Payment PaymentID
	Expiry  Instant
}

func (m *Notice) Code(c *wire.Coder) { c.Fields(&m.Slot, &m.Payment, &m.Expiry) }

// Notice returns the escrow's.
func (p *Prepare) Notice() Notice { return Notice{p.Slot, p.Terms.ID(), p.Expiry} }

// Complete reports whether the stream has had all that was committed before the Watch.
func (m *Changes) Complete() bool { return m.Live && m.Older == 0 }

func (m *Changes) Code(c *wire.Coder) {
	c.Fields(&m.Stream, wire.List(&m.Charters), wire.List(&m.Escrows), &m.Cursor, &m.Live, &m.Balance, &m.Older,
		wire.List(&m.Due), wire.List(&m.Settled), &m.Briefs, wire.List(&m.Seals), &m.Done, wire.List(&m.Recorded), &m.Missed,
		wire.Optional(&m.Payouts), &m.Frozen)
}

// Taken is a stream's flow control. A caller turns that on by sending one, with
// no Bytes, after its Watch. The ledger then puts one in the stream now and then,
// the caller sends each back, and only a small window of changes is ever in the link.
//
// The changes beyond the window wait at the ledger, where those who caused them
// take turns. So they may come out of order, though never for one escrow, and
// Changes.Cursor stays before the first that has yet to come.
type Taken struct{ Stream, Bytes uint64 }

func (m *Taken) Code(c *wire.Coder) { c.Fields(&m.Stream, &m.Bytes) }

// Open is the operator's command to create an account. It is refused as Lookalike if the name is Alike another account's.
type Open struct {
	Account string
	Owner   PublicKey
	Watcher PublicKey // May read the account but not spend from it. Zero for none.
}

func (m *Open) Code(c *wire.Coder) { c.Fields(&m.Account, &m.Owner, &m.Watcher) }

// OpenAlike is Open for an operator that means to have such a name.
type OpenAlike Open

func (m *OpenAlike) Code(c *wire.Coder) { (*Open)(m).Code(c) }

// Mint stands in for an account in the operator's transfers: one from it issues
// money, and one to it, out of an account that the operator owns, redeems money.
const Mint = "mint"

// Transfer moves money at once. The reply's body is the Escrow that records it.
type Transfer struct {
	Slot
	Payee  string
	Amount Amount
	Note   []byte
}

func (m *Transfer) Code(c *wire.Coder) { c.Fields(&m.Slot, &m.Payee, &m.Amount, &m.Note) }

// Prepare locks money in a slot. If it does so now, the reply has no body: the
// escrow is in the caller's Changes. If the slot was already filled, the body
// is the Escrow there, and the refusal is KeyReused unless payee, amount, terms,
// expiry and rider all match.
//
// A refused Prepare leaves the slot open, and a copy still on its way could
// fill it. To be sure that nothing will be locked, Void the slot.
type Prepare struct {
	Slot
	Payee  string
	Amount Amount
	Terms  Terms
	Expiry Instant // Universal mode only.
	Route  Route   // Once it has executed, only Hops show this, unless it is the last hop.
	Note   []byte  // The payer's own, kept for good.
	// Sender tells apart the senders for whom a connector pays, so that the ledger can serve them in turn.
	// It is a number of the connector's choosing, and says nothing about who they are.
	Sender uint64
	Rider  *Rider // Only its payer is shown this.
}

func (m *Prepare) Code(c *wire.Coder) {
	c.Fields(&m.Slot, &m.Payee, &m.Amount, &m.Terms, &m.Expiry, &m.Route, &m.Note, &m.Sender, wire.Optional(&m.Rider))
}

// Void closes a slot if it is still empty. The reply's body is the Escrow in
// the slot: the voided one, or whatever got there first.
type Void struct {
	Slot
	Note []byte
	// Deadline, unless zero, is that of the payment that the slot is for. A ledger forgets the slots that are
	// no order's, so once its floor has passed this it answers TooOld, and does not take the slot for empty.
	// A wallet gives one for an order only if it has confirmed that, or sent its Locks. A ledger then takes the Void though it is short of space.
	Deadline Instant
}

func (m *Void) Code(c *wire.Coder) { c.Fields(&m.Slot, &m.Note, &m.Deadline) }

// Claim executes a universal escrow. Anyone may send it, and repeating one
// that succeeded succeeds.
type Claim struct {
	Escrow    EscrowID
	Signature Signature
	// Payment is what the claimer takes the escrow to be for. A connector always names it.
	Payment *PaymentID
}

func (m *Claim) Code(c *wire.Coder) { c.Fields(&m.Escrow, &m.Signature, wire.Optional(&m.Payment)) }

// IsFor reports whether the claim may be meant for an escrow with some terms. If not, it uses up no reservation.
func (m *Claim) IsFor(terms *Terms) bool { return m.Payment == nil || *m.Payment == terms.ID() }

// HandBack is a payee's command to refund a universal escrow before its expiry.
type HandBack struct{ Escrow EscrowID }

func (m *HandBack) Code(c *wire.Coder) { c.Fields(&m.Escrow) }

// Bar is the command of a payment's receiver to refuse any new escrow of it.
type Bar struct{ Terms Terms }

// BarTime is how long a bar outlasts its payment's deadline, at least. It is gone after twice that.
const BarTime = time.Minute

// MaxBars is how many bars a ledger holds. Only its own wallet makes them.
const MaxBars = 1 << 20

func (m *Bar) Code(c *wire.Coder) { c.Fields(&m.Terms) }

// Receive is the one command in which a ledger's wallet leaves with it what a later process must know of some incoming payments.
// Its reply has no body if all was done, and otherwise a Received.
type Receive struct {
	Records []Void // Each is a first attempt.
	Offers  []Offered
}

// MaxReceived bounds each of those lists, and MaxRecord a record's note.
const MaxReceived, MaxRecord = 512, 128

func (m *Receive) Code(c *wire.Coder) { c.Fields(wire.List(&m.Records), wire.List(&m.Offers)) }

// Size is at least its encoded size.
func (m *Receive) Size() (size int) {
	for i := range m.Records {
		size += 64 + len(m.Records[i].Payer) + len(m.Records[i].Note)
	}
	for i := range m.Offers {
		size += 40 + SizeOfConsents(m.Offers[i].Consents)
	}
	return size
}

// Received has the exceptions to a Receive.
type Received struct {
	Filled []Escrow   // What was already in the slots of some records.
	Unkept []EscrowID // Of the offers whose escrows are not held, or pay no account that the wallet owns.
}

func (m *Received) Code(c *wire.Coder) { c.Fields(wire.List(&m.Filled), wire.List(&m.Unkept)) }

// Offered has a ledger keep a payment's consents for as long as its last escrow is held.
type Offered struct {
	Escrow   EscrowID
	Consents []Consent
}

func (m *Offered) Code(c *wire.Coder) { c.Fields(&m.Escrow, wire.List(&m.Consents)) }

// A *Charter is also a command: it has the ledger adopt the charter, if it is
// later than the one held. An atomic Prepare needs one that covers its deadline.

// GetBalance reads a Balance. Like Find, Probe and History it is linearizable, unless it is Stale.
type GetBalance struct {
	Account string
	// Stale lets a leader answer at once, if it has checked that it leads since the caller began to watch.
	// The answer then lacks only what a later leader has committed.
	Stale bool
}

func (m *GetBalance) Code(c *wire.Coder) { c.Fields(&m.Account, &m.Stale) }

// A Balance is an account's money.
type Balance struct {
	Account   string
	Available Amount
	Held      Amount // In the escrows that it pays.
	Watched   bool   // In answer to GetBalance: the caller is only its watcher.
	// Shown, in answer to GetBalance and unless zero, names the caller's stream. It has been sent
	// all the older escrows that pay this account, though it may not be Complete.
	Shown    uint64
	Standing Standing
	// ByOperator says that the ledger's operator has frozen it, whatever its provider has done.
	ByOperator bool
	Cursor     uint64 // In answer to GetBalance: the ledger's, when it read this.
}

func (m *Balance) Code(c *wire.Coder) {
	c.Fields(&m.Account, &m.Available, &m.Held, &m.Watched, &m.Shown, &m.Standing, &m.ByOperator, &m.Cursor)
}

// Find reads the payer's Escrow with the latest attempt under a key, with its Proof.
type Find struct {
	Payer string
	Key   Hash
	Time  Instant
	Stale bool // As in GetBalance.
	// Sure asks for Unavailable in place of NotFound while a restored ledger may yet get the payment back.
	Sure     bool
	Deadline Instant // As in Void. Once the floor has passed it, the ledger looks in its archive too.
}

func (m *Find) Code(c *wire.Coder) {
	c.Fields(&m.Payer, &m.Key, &m.Time, &m.Stale, &m.Sure, &m.Deadline)
}

// Probe reads a Sighting of the escrow in one slot. Any member may ask, but
// learns only of a payment whose ID it knows.
type Probe struct {
	Escrow  EscrowID
	Payment PaymentID
	// Deadline is the payment's, or zero. Without it an empty slot is never InDoubt.
	Deadline Instant
}

func (m *Probe) Code(c *wire.Coder) { c.Fields(&m.Escrow, &m.Payment, &m.Deadline) }

// A Sighting is what a ledger tells those who follow a payment.
type Sighting struct {
	Now        Instant
	Found      bool  // The slot holds an escrow of this payment. If not, the escrow's fields are zero,
	State      State // except that this is Voided if the receiver has barred the payment.
	Payee      string
	Amount     Amount
	Expiry     Instant
	Route      Hash // Its digest, unless the escrow executed.
	PreparedAt Instant
	SettledAt  Instant
	// Crowded says that the ledger lately refused this escrow as OverLimit or DiskFull. It is not Found, but Payee and Expiry are as asked for.
	Crowded bool
	// Unvoided says that the ledger has no space to let the payer void this slot, or lately refused that, so the payer can hand nothing back.
	Unvoided bool
	// Since is when the leader began to serve without a break. It cannot say what anybody could do, or was refused, before that.
	Since Instant
	// Filled is when the slot was filled, if it is not Found and its payer has lately come up against what is there.
	Filled Instant
	// InDoubt says that a restore may have lost what became of the hop, so the rest shows nothing either way.
	InDoubt bool
	// Signature is that of a universal last hop which has executed, unless it was put back after its expiry. Only the payment's origin is shown it.
	Signature *Signature
}

func (m *Sighting) Code(c *wire.Coder) {
	c.Fields(&m.Now, &m.Found, &m.State, &m.Payee, &m.Amount, &m.Expiry, &m.Route, &m.PreparedAt, &m.SettledAt, &m.Crowded, &m.Unvoided, &m.Since, &m.Filled, &m.InDoubt,
		wire.Optional(&m.Signature))
}

// History reads a Page of settled escrows, with proofs, in order of cursor.
type History struct {
	Account  string // Empty for all that a Watch by the caller would show. Otherwise inscriptions may be left out.
	From     uint64 // The cursor to start beyond.
	Backward bool
	Limit    int     // The ledger may send fewer, or none, and still have More.
	Since    Instant // The ledger may leave out what settled before this,
	Until    Instant // and, unless this is zero, what settled then or later.
	Only     *Sieve
}

func (m *History) Code(c *wire.Coder) {
	c.Fields(&m.Account, &m.From, &m.Backward, &m.Limit, &m.Since, &m.Until, wire.Optional(&m.Only))
}

// Executions reads a Page of the universal escrows that an account paid and that
// executed, the latest first, without their notes or routes. It is how a connector
// whose stream is behind learns what to claim.
type Executions struct {
	Account       string
	After, Before uint64  // Their cursors are between these,
	Since         Instant // and they settled no earlier than this.
	// Stale spares the leader from proving that it still leads. A signature is good whoever shows it.
	Stale bool
}

func (m *Executions) Code(c *wire.Coder) {
	c.Fields(&m.Account, &m.After, &m.Before, &m.Since, &m.Stale)
}

// A Page is some escrows, and where to go on from.
type Page struct {
	Charters []Charter // Of the committees that the escrows name.
	Escrows  []Escrow
	Next     uint64
	More     bool
}

func (m *Page) Code(c *wire.Coder) {
	c.Fields(wire.List(&m.Charters), wire.List(&m.Escrows), &m.Next, &m.More)
}

// GetStatus reads one replica's own Status.
type GetStatus struct{}

func (*GetStatus) Code(*wire.Coder) {}

// Status describes one replica. The amounts are shown to the operator alone.
type Status struct {
	Serving bool // It has caught up since it started.
	Leading bool
	Term    uint64
	Cursor  uint64
	Escrows int // How many are held.
	// Conservation: Issued, net of what was redeemed, equals Available plus Held.
	Issued, Available, Held Amount
	Voters                  []string // The replicas that vote, as this one last knew. Any other is a learner.
}

func (m *Status) Code(c *wire.Coder) {
	c.Fields(&m.Serving, &m.Leading, &m.Term, &m.Cursor, &m.Escrows, &m.Issued, &m.Available, &m.Held, &m.Voters)
}

// Export reads a Page of every escrow, held or settled, as one replica has it.
// It is for the operator's audits, and is Unavailable until the replica is serving.
type Export struct{ After uint64 }

func (m *Export) Code(c *wire.Coder) { c.Fields(&m.After) }

// ExportBalances does the same for accounts, in order of name.
type ExportBalances struct{ After string }

func (m *ExportBalances) Code(c *wire.Coder) { c.Fields(&m.After) }

// Balances answers ExportBalances. It may leave out a customer's account that
// has not been used since genesis.
type Balances struct {
	Cursor   uint64
	Accounts []Balance
	More     bool
	Pools    []Pool // All of the ledger's, in answer to the operator's ListAccounts.
}

func (m *Balances) Code(c *wire.Coder) {
	c.Fields(&m.Cursor, wire.List(&m.Accounts), &m.More, wire.List(&m.Pools))
}
