package life

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/relay/client"
)

// The model is a list of people, and a list of moves of money between them. Nothing in it is read from a balance.
// While a chapter is played, each move and each holder's standing belongs to one act.

// A holder is a person, who has an account's name for a time.
type holder struct {
	at            *provider
	account, name string
	pooled        bool   // The bank's core keeps the account.
	asks          bool   // It answers each offer itself.
	successor     bool   // The account was somebody else's before.
	closingKey    string // Half have none.

	came, left, froze int // The chapters in which it came, left, and was last frozen or unfrozen.
	frozen            bool
	gone              atomic.Bool
	wallet            atomic.Pointer[access]
}

// An access is a holder's own token, and a client with it.
type access struct {
	*client.Client
	token string
}

func (h *holder) address() string { return h.at.ledger + ":" + h.account }
func (h *holder) String() string  { return fmt.Sprintf("%s (%s)", h.address(), h.name) }

type kind string

const (
	cash    kind = "cash" // One end is nil: the provider's float, or for a pooled holder the bank's till.
	payment kind = "payment"
	giving  kind = "return"
	wage    kind = "wage"
)

// What can become of a move, beside the API's final states.
const (
	unmade   client.State = ""          // It was refused with an error, or a restore forgot it, so its key is free.
	coreOnly client.State = "core only" // The ledger has lost it for good, and the core has posted it.
)

// A move is one wish to move money, under one key. Its memo names it wherever it shows.
type move struct {
	kind     kind
	memo     string
	from, to *holder
	order    client.Order
	original *move // What it returns.

	chapter   int     // In which it was last sent as new.
	forbidden string  // Why it must not be paid.
	awaited   bool    // It is a return to one who stays, and the ledger stays too.
	fees      []int64 // The tariffs that it may meet.

	state             client.State
	id, failure       string
	amount, cost, fee int64
	taken             bool // It was answered as pending.
	told              time.Time
	forgotten         int     // How many restores have, or may have, forgotten how it ended.
	lapsed            bool    // It was paid, and a restore had it refunded: bug 2991.
	strayed           bool    // It is a universal payment that stalled and was refunded, and its receiver has the money.
	putBack           [2]bool // For its sender and its receiver: a repeated closing has listed it. See misplaced.
}

func (m *move) String() string {
	return fmt.Sprintf("%s (%v to %v, key %s, chapter %d, told %q %s)", m.memo, m.from, m.to, m.order.Key, m.chapter, m.state, m.failure)
}

const feeFor = "fee for "

func (m *move) feesMemo() string { return feeFor + m.id }
func (m *move) crosses() bool    { return m.kind != cash && m.from.at != m.to.at }

// mayStray reports whether a universal payment was refunded as stalled while a ledger was lost. That another may bear it is open bug 2406.
func (w *world) mayStray(m *move) bool {
	return m.crosses() && m.order.Mode == client.Universal && m.state == client.Refunded && m.failure == "stalled" && slices.Contains(w.restores, m.chapter)
}

// customer is the holder whose key it has.
func (m *move) customer() *holder {
	if m.from == nil {
		return m.to
	}
	return m.from
}

// An end is what a move does to one holder.
type end struct {
	*move
	holder   *holder
	incoming bool
	change   int64
}

func (m *move) ends() (all []end) {
	if m.from != nil {
		all = append(all, end{m, m.from, false, -m.cost})
	}
	if m.to != nil {
		all = append(all, end{m, m.to, true, m.amount})
	}
	return all
}

func (e end) made() bool     { return e.state == client.Paid || e.strayed && e.incoming }
func (e end) charged() bool  { return e.made() && !e.incoming && e.fee > 0 }
func (e end) atTill() bool   { return e.kind == cash && e.holder.pooled }
func (e end) onLedger() bool { return e.made() && !e.atTill() }

// misplaced reports whether it is in an earlier holder's history, by bug 2597.
func (e end) misplaced() bool { return e.putBack[side(e.incoming)] }

func side(incoming bool) int {
	if incoming {
		return 1
	}
	return 0
}

// counts reports whether its holder has gained or lost by it. That half of a lost payment can is bug 2410.
func (e end) counts() bool { return e.made() || (e.state == coreOnly || e.lapsed) && e.holder.pooled }

func (w *world) endsAt(p *provider) (all []end) {
	for _, m := range w.moves {
		for _, e := range m.ends() {
			if e.holder.at == p {
				all = append(all, e)
			}
		}
	}
	return all
}

func (w *world) owns(h *holder) (sum int64) {
	for _, e := range w.endsAt(h.at) {
		if e.holder == h && e.counts() {
			sum += e.change
		}
	}
	return sum
}

func (w *world) returned(original *move) (sum int64) {
	for _, m := range w.moves {
		if m.original == original && m.ends()[0].counts() {
			sum += m.cost
		}
	}
	return sum
}

// hear takes a final answer about a move. The first must be one that the model allows, and any later one the same.
func (w *world) hear(m *move, p client.Payment) {
	// A return is told the same if it is another return of its original that has been posted.
	if p.Failure != nil && postedAlready(p.Failure.Code) && (m.kind != giving || m.from.at.hasPosted(m)) {
		p.State = coreOnly
	}
	if m.state != unmade {
		if p.State != m.state || p.State == client.Paid && (p.ID != m.id || p.Amount != m.amount || p.Cost != m.cost) {
			w.breach("an answer changed: %v, as %s for %d, is now %q %v, as %s for %d", m, m.id, m.cost, p.State, p.Failure, p.ID, p.Cost)
		}
		return
	}
	m.state, m.id, m.failure, m.told = p.State, p.ID, "", time.Now()
	if p.Failure != nil {
		m.failure = p.Failure.Code
	}
	w.note("heard %v", m)
	if p.State != client.Paid {
		w.checkDenial(m)
		return
	}
	m.amount, m.cost, m.fee = p.Amount, p.Cost, p.Cost-p.Amount
	if m.crosses() {
		m.fee -= connectorsFee
	}
	switch o := m.order; {
	case m.forbidden != "":
		w.breach("%v was paid, though %s", m, m.forbidden)
	case o.Amount != 0 && m.amount != o.Amount, o.Send != 0 && m.cost != o.Send, !slices.Contains(m.fees, m.fee):
		w.breach("%v delivered %d for %d, where the order was %+v and the fee one of %v", m, m.amount, m.cost, o, m.fees)
	}
}

// checkDenial expects a wallet to know whose a return's original was, unless it has said that it does not.
func (w *world) checkDenial(m *move) {
	if !m.awaited || !slices.Contains([]string{"unknown_account", "no_original", "holder_in_doubt"}, m.failure) {
		return
	}
	if !m.original.putBack[side(true)] || m.failure != "holder_in_doubt" {
		w.breach("%v was denied, though both holders of its original still have their accounts", m)
	}
}

func postedAlready(code string) bool { return code == "already_debited" || code == "already_posted" }

// tally says what a life came to.
func (w *world) tally() string {
	counts := map[string]int{}
	for _, m := range w.moves {
		counts[fmt.Sprintf("\n%s %s %s", m.kind, m.state, m.failure)]++
	}
	return fmt.Sprintf("%d chapters, %d holders and %d moves: %v", w.chapter, len(w.holders), len(w.moves), counts)
}
