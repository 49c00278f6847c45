// Package callers is what a ledger's leader has to tell the members that call it: a stream of the changes that
// each may see, and its replies, which must follow those changes. It reads the book, and never changes it.
package callers

import (
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	MaxScan = 2048 // Escrows looked at for one page of a stream or an export,
	MaxPage = 512  // and for one that any member can ask for.
)

// Options are a Set's parts and settings.
type Options struct {
	Book      *book.Book
	Store     *store.Store
	Out       *node.Outbox
	Chunk     int // The bytes of a message.
	TickEvery time.Duration
	// WantBarrier asks for a check that the leader still leads. Confirm must follow twice.
	WantBarrier func(*Caller)
}

// A Set is the callers of one leader's term.
type Set struct {
	book        *book.Book
	store       *store.Store
	out         *node.Outbox
	chunk       int
	tickEvery   time.Duration
	wantBarrier func(*Caller)

	ledger *config.Ledger
	bounds protocol.Bounds
	key    protocol.PrivateKey
	now    protocol.Instant
	lag    time.Duration
	ticks  int
	scan   int // The part of MaxScan that this round may have.

	seated   map[protocol.PublicKey]*Caller   // By seatOf.
	waiting  map[protocol.PublicKey][]*Caller // Those of them that are waiting nodes, by identity.
	owed     []*Caller                        // Those with something to be sent.
	applying *Caller                          // Whose command is being applied.
	keptTag  uint64                           // That command's tag, if it is a Prepare that the caller has Kept.
	watchers watchers
}

// New returns one with no callers. Reload must come next.
func New(o Options) *Set {
	return &Set{
		book: o.Book, store: o.Store, out: o.Out, chunk: o.Chunk, tickEvery: o.TickEvery, wantBarrier: o.WantBarrier,
		seated: map[protocol.PublicKey]*Caller{}, waiting: map[protocol.PublicKey][]*Caller{}, watchers: newWatchers(),
	}
}

// Reload takes a new directory and key, and returns the callers that are no longer members. It has forgotten those.
func (cs *Set) Reload(directory *config.Directory, key protocol.PrivateKey) (gone []*Caller) {
	cs.ledger, cs.key = directory.Ledger(cs.book.Ledger()), key
	cs.bounds = cs.ledger.Bounds()
	for seat, c := range cs.seated {
		if m := directory.Holder(c.link); m == nil || m.Name != c.Name {
			gone = append(gone, cs.forget(seat))
		}
	}
	return gone
}

// SetNow takes the leader's clock, and how late its machine is running.
func (cs *Set) SetNow(now protocol.Instant, lag time.Duration) { cs.now, cs.lag = now, lag }

// Applying says whose command the book is about to apply, with the tag by which a stream may name its escrow. Both may be zero.
func (cs *Set) Applying(c *Caller, keptTag uint64) { cs.applying, cs.keptTag = c, keptTag }

// Ready does a round's work for the streams that are behind, with some part of MaxScan.
func (cs *Set) Ready(scan int) {
	cs.scan = scan
	cs.catchUp(cs.now)
	cs.drainBacklogs()
	cs.giveNotices()
}

// Flush sends what a round has left for each caller.
func (cs *Set) Flush() {
	for _, c := range cs.owed {
		c.isOwed = false
		cs.flush(c)
	}
	cs.owed = cs.owed[:0]
}

// Watching returns those that have streams. The slice must not be changed.
func (cs *Set) Watching() []*Caller { return cs.watchers.all }

// Behind counts the streams that are not current, and says how many changes the furthest lacks.
func (cs *Set) Behind() (streams int, lag uint64) {
	for _, c := range cs.watchers.behind {
		lag = max(lag, cs.book.Cursor()-min(c.stream.cursor, cs.book.Cursor()))
	}
	return len(cs.watchers.behind), lag
}

// A Caller is a member on one link. Tags mean nothing on the next, so a caller
// that is gone gets no more replies.
type Caller struct {
	Name      string
	Key       protocol.PublicKey // Its firm's identity, which is what owns accounts.
	link      protocol.PublicKey
	Operator  bool
	Connector bool
	Wallet    bool // This ledger's own.
	Origin    bool // Another ledger's wallet.
	Waits     bool // For a wallet or a connector. It may read as that does, and claim.
	gone      bool
	narrow    int // What its last Narrow asked for.

	stream  *stream
	replies []Reply
	asPayee []Reply // Those that wait for the stream to be complete.
	isOwed  bool
}

// seatOf is a member's identity, unless it is a waiting node, which shares that with its partner.
func seatOf(m *config.Member) protocol.PublicKey {
	if m.For != "" {
		return m.Key
	}
	return m.Identity()
}

// Gone reports whether a caller's link has ended.
func (c *Caller) Gone() bool { return c.gone }

// Has reports whether a member's firm has called, other than by a waiting node.
func (cs *Set) Has(m *config.Member) bool { return cs.seated[m.Identity()] != nil }

// Of returns a member as a caller, and whether it is a new one.
func (cs *Set) Of(m *config.Member) (c *Caller, isNew bool) {
	if c = cs.seated[seatOf(m)]; c != nil {
		return c, false
	}
	c = &Caller{Name: m.Name, Key: m.Identity(), link: m.Key, Operator: m.Name == cs.ledger.Operator, Connector: m.Role == config.Connector}
	c.Wallet = m.Role == config.Wallet && m.Ledger == cs.ledger.ID
	c.Origin = m.Role == config.Wallet && !c.Wallet
	cs.seated[seatOf(m)] = c
	if c.Waits = m.For != ""; c.Waits {
		cs.waiting[c.Key] = append(cs.waiting[c.Key], c)
	}
	return c, true
}

// Lose takes the end of a member's link, and returns the caller that it was, or nil.
func (cs *Set) Lose(m *config.Member) *Caller { return cs.forget(seatOf(m)) }

func (cs *Set) forget(seat protocol.PublicKey) *Caller {
	c := cs.seated[seat]
	if c == nil {
		return nil
	}
	c.gone, c.replies, c.asPayee = true, nil, nil
	cs.unwatch(c)
	if delete(cs.seated, seat); c.Waits {
		cs.waiting[c.Key] = slices.DeleteFunc(cs.waiting[c.Key], func(other *Caller) bool { return other == c })
	}
	return c
}

// MayRead says why a caller may not read an account, or is OK.
func (c *Caller) MayRead(account string, b *book.Book) protocol.Refusal {
	switch holders := b.Holders(account); {
	case holders == nil && !(c.Operator && account == protocol.Mint):
		return protocol.UnknownAccount
	case c.Operator || holders.Include(c.Key):
		return protocol.OK
	case b.Balance(account).Standing == protocol.Closed:
		return protocol.UnknownAccount
	}
	return protocol.NotAuthorized
}

// A party says which sides of an escrow a caller may see. The operator may see both.
type party struct{ payer, payee bool }

func (p party) any() bool { return p.payer || p.payee }

func (c *Caller) party(e *protocol.Escrow, b *book.Book) party {
	return party{c.Operator || b.Holders(e.Payer).Include(c.Key), c.Operator || b.Holders(e.Payee).Include(c.Key)}
}

// Sees reports whether a caller may see any of an escrow.
func (c *Caller) Sees(e *protocol.Escrow, b *book.Book) bool { return c.party(e, b).any() }

// View is what it may see.
func (c *Caller) View(e *protocol.Escrow, b *book.Book) protocol.Escrow { return c.party(e, b).view(e) }

func (p party) view(e *protocol.Escrow) protocol.Escrow {
	view := *e
	view.Conceal(p.payer, p.payee)
	return view
}
