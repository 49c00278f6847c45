package book

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
)

// MaxDue bounds the held escrows that pay a member, and expire in any one DuePeriod. The member may have paid for
// each, so the ledger must have time for all their claims, and for a quarter more that the room keeps in reserve.
// That is half of what one thread can take, if false claims spoil every batch of signatures.
// They are refused when they are prepared, since that costs nobody any money.
const (
	MaxDue    = 8192
	DuePeriod = 2 * time.Second

	// The wallet stands for all the ledger's customers, so it has a part of that reserve to itself, whatever members hold.
	// That part has a further quarter in reserve too.
	customersDue  = 1024
	keptForWallet = customersDue + customersDue/4
	mostDue       = MaxDue + MaxDue/4
)

// due counts those escrows by the period in which they expire.
type due map[int64]*dueTogether

// fewDue is so few that every payer's share is larger.
const fewDue = MaxDue / 8

// dueTogether is the escrows of one period. Nearly all settle while they are few and their period is far off, and are never counted by name.
type dueTogether struct {
	held []*Held
	*dueByName
}

type dueByName struct {
	payers    flow.Room // By key, and for the wallet by customer.
	customers flow.Room // The wallet's again, against its own part.
	payees    map[string]map[*Held]bool
}

// settledLately counts such escrows by the period in which they settled, and by payee. It decides nothing in the book, and is not saved.
type settledLately map[int64]map[string]int

// lately is in periods, and is long enough for the claims to be read.
const lately = 2

func periodOf(t protocol.Instant) int64 { return int64(t) / DuePeriod.Microseconds() }

// Named reports whether the log has named the ledger's wallet.
func (b *Book) Named() bool { return b.wallet != protocol.PublicKey{} }

// NameWallet takes that name, unless it is zero or the book has one. It counts the held escrows afresh, so that each is freed as it was charged.
func (b *Book) NameWallet(identity protocol.PublicKey) {
	if b.Named() || identity == (protocol.PublicKey{}) {
		return
	}
	b.wallet, b.due = identity, due{}
	for _, e := range b.escrows.byCursor {
		if e.Held != nil {
			b.reserve(e.Held)
		}
	}
}

// forCustomers reports whether an account's owner acts for the ledger's customers.
func (b *Book) forCustomers(owner protocol.PublicKey) bool {
	return owner == b.customers.Owner || b.Named() && owner == b.wallet
}

// Reserves reports whether the ledger sets time aside for an escrow's claim. It does not for the
// wallet's customers, who have paid nothing for what they claim.
func (b *Book) Reserves(p *protocol.Prepare) bool {
	if p.Terms.Mode != protocol.Universal {
		return false
	}
	payee := b.Holders(p.Payee)
	return payee != nil && !b.forCustomers(payee.Owner)
}

// Reserving returns the held escrow that a claim is for, if that has a reserved claim.
func (b *Book) Reserving(claim *protocol.Claim) *Held {
	if h := b.Claimed(claim); h != nil && !b.forCustomers(h.payee.Owner) {
		return h
	}
	return nil
}

// Claimed returns the held universal escrow that a claim is for, or nil.
func (b *Book) Claimed(claim *protocol.Claim) *Held {
	if h := b.Holding(claim.Escrow); h != nil && h.Terms.Mode == protocol.Universal && (claim.Payment == nil || *claim.Payment == h.Payment()) {
		return h
	}
	return nil
}

// payerOf is whom an escrow's place is charged to.
func (b *Book) payerOf(p *protocol.Prepare) (key string, customer []string) {
	payer := b.Holders(p.Payer)
	if b.forCustomers(payer.Owner) {
		customer = []string{p.Payer}
	}
	return payer.name, customer
}

// hasTimeFor reports whether an escrow's claim would fit among those that fall due with it.
func (b *Book) hasTimeFor(p *protocol.Prepare) bool {
	d := b.due[periodOf(p.Expiry)]
	if d == nil || len(d.held) < fewDue || !b.Reserves(p) {
		return true
	}
	b.countByName(d)
	key, customer := b.payerOf(p)
	fits, total := d.payers.Fits(key, 1, customer...), d.payers.Total()
	switch {
	case !b.Named(): // The directory has had no wallet.
		return fits
	case customer != nil:
		return total < mostDue && (fits || d.customers.Fits(p.Payer, 1))
	}
	return fits && total+max(keptForWallet-d.customers.Total(), 0) < mostDue
}

// reserves is Reserves for a held escrow.
func (b *Book) reserves(h *Held) bool {
	return h.Terms.Mode == protocol.Universal && h.payee != nil && !b.forCustomers(h.payee.Owner)
}

func (b *Book) reserve(h *Held) {
	if !b.reserves(h) {
		return
	}
	d := b.due[periodOf(h.Expiry)]
	if d == nil {
		d = new(dueTogether)
		b.due[periodOf(h.Expiry)] = d
	}
	if h.dueAt, d.held = len(d.held), append(d.held, h); d.dueByName != nil {
		b.count(d.dueByName, h)
	}
}

func (b *Book) countByName(d *dueTogether) {
	if d.dueByName != nil {
		return
	}
	d.dueByName = &dueByName{flow.Room{Size: MaxDue, Reserve: true}, flow.Room{Size: customersDue, Reserve: true}, map[string]map[*Held]bool{}}
	for _, h := range d.held {
		b.count(d.dueByName, h)
	}
}

func (b *Book) count(d *dueByName, h *Held) {
	key, customer := b.payerOf(&h.Prepare)
	d.payers.Take(key, 1, customer...)
	if customer != nil {
		d.customers.Take(h.Payer, 1)
	}
	if d.payees[h.Payee] == nil {
		d.payees[h.Payee] = map[*Held]bool{}
	}
	d.payees[h.Payee][h] = true
}

func (b *Book) unreserve(h *Held) {
	if !b.reserves(h) {
		return
	}
	b.settledLately.add(periodOf(b.now), h.Payee)
	d := b.due[periodOf(h.Expiry)]
	last := len(d.held) - 1
	d.held[last].dueAt, d.held[h.dueAt] = h.dueAt, d.held[last]
	if d.held[last], d.held = nil, d.held[:last]; last == 0 {
		delete(b.due, periodOf(h.Expiry))
	}
	if d.dueByName == nil {
		return
	}
	key, customer := b.payerOf(&h.Prepare)
	d.payers.Free(key, 1, customer...)
	if customer != nil {
		d.customers.Free(h.Payer, 1)
	}
	delete(d.payees[h.Payee], h)
	if len(d.payees[h.Payee]) == 0 {
		delete(d.payees, h.Payee)
	}
}

func (s settledLately) add(now int64, payee string) {
	if s[now] == nil {
		maps.DeleteFunc(s, func(period int64, _ map[string]int) bool { return period < now-lately })
		s[now] = map[string]int{}
	}
	s[now][payee]++
}

// FallingDue counts the escrows with reserved claims that expire soon, by payee and in all. It also counts those that have
// settled lately. Their claims may still be unread, and whoever settled them first must not leave those in the way of others.
func (b *Book) FallingDue(now protocol.Instant, within time.Duration) (payees map[string]int, total int) {
	payees = map[string]int{}
	for period := periodOf(now); period <= periodOf(now.Add(within)); period++ {
		if d := b.due[period]; d != nil {
			b.countByName(d)
			total += len(d.held)
			for payee, escrows := range d.payees {
				payees[payee] += len(escrows)
			}
		}
	}
	for period := periodOf(now) - lately; period <= periodOf(now); period++ {
		for payee, n := range b.settledLately[period] {
			payees[payee] += n
			total += n
		}
	}
	return payees, total
}

// EndOfPeriod is the first instant of the DuePeriod after that of t.
func EndOfPeriod(t protocol.Instant) protocol.Instant {
	return protocol.Instant((periodOf(t) + 1) * DuePeriod.Microseconds())
}

// DueTo returns the escrows with reserved claims that a key holds or watches, and that expire in the
// periods from that of one instant until before that of another. They are in order of cursor.
func (b *Book) DueTo(key protocol.PublicKey, from, until protocol.Instant) (escrows []*protocol.Escrow) {
	for period := periodOf(from); period < periodOf(until); period++ {
		d := b.due[period]
		if d == nil {
			continue
		}
		b.countByName(d)
		for payee, due := range d.payees {
			if b.Holders(payee).Include(key) {
				for h := range due {
					escrows = append(escrows, &h.Escrow)
				}
			}
		}
	}
	slices.SortFunc(escrows, func(x, y *protocol.Escrow) int { return cmp.Compare(x.Cursor, y.Cursor) })
	return escrows
}
