package ledger

import (
	"iter"
	"slices"
	"time"

	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/store"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

const (
	maxReads     = 4096 // The weight of those waiting, for each caller.
	maxScan      = 2048 // Escrows looked at for one page.
	maxBalances  = 16384
	defaultLimit = 100
)

// The kinds of read.
const (
	lookUp = iota
	probe
	walletPage // A payment may be waiting for it.
	otherPage
	readKinds
)

// How many escrows each kind may read in a round, of which a commit takes several. After a power cut each goes to the disk.
const (
	fullShare  = 200
	smallShare = 32
)

// share holds back the floods: of pages when a ledger's connectors restart, and of probes when it is late.
// Probes are held back only while CPU is scarce. Those that pile up are refused and repeated, which costs more than answering.
func (l *leader) share(kind int) int {
	switch kind {
	case otherPage:
		return smallShare
	case probe:
		return max(int(fullShare*time.Millisecond/max(time.Duration(l.strain), time.Millisecond)), smallShare)
	}
	return fullShare
}

// reads wait for a barrier, which shows that no other leader has committed
// anything that this one lacks. One barrier serves all that came before it.
type reads struct {
	waiting []read // For the next barrier.
	behind  []read // For this one.
	barrier uint64
	passed  [readKinds]turns
}

// A read with no request is a stream's wait to be live.
type read struct {
	caller  *caller
	request *protocol.Request
}

func (r read) kind() int {
	switch r.request.Body.(type) {
	case *protocol.Probe:
		return probe
	case *protocol.History:
		if r.caller.wallet {
			return walletPage
		}
		return otherPage
	}
	return lookUp
}

// A readQueue is one caller's reads of one kind. The queues take turns: after an outage
// every connector looks up its escrows, and a wallet must still be able to read its own accounts.
type readQueue []read

// turns is the queues that are not empty, the next first.
type turns []*readQueue

func (t *turns) add(q *readQueue, r read) {
	if *q = append(*q, r); len(*q) == 1 {
		*t = append(*t, q)
	}
}

func (l *leader) queueRead(c *caller, m *protocol.Request) {
	if c.reads >= maxReads {
		l.refuse(c, m.Tag, protocol.Busy)
		return
	}
	c.reads += weigh(m)
	l.reads.waiting = append(l.reads.waiting, read{c, m})
}

// weigh keeps one caller's long reads from holding up everyone's short ones.
func weigh(m *protocol.Request) int {
	switch history, ok := m.Body.(*protocol.History); {
	case !ok:
		return 1
	case history.Account != "":
		return maxReads / 128
	}
	return maxReads / 8
}

func (l *leader) serveReads(logTime protocol.Instant) {
	l.passBarriers()
	for kind := range readKinds {
		l.takeTurns(&l.reads.passed[kind], l.share(kind), logTime)
	}
}

func (l *leader) takeTurns(t *turns, share int, logTime protocol.Instant) {
	for work := 0; len(*t) > 0; *t = (*t)[1:] {
		if work >= share {
			l.out.WakeAt(1) // Commands get their turn first.
			return
		}
		q := (*t)[0]
		next := (*q)[0]
		if next.caller.gone {
			*q = nil
			continue
		}
		if (*q)[0], *q = (read{}), (*q)[1:]; len(*q) > 0 {
			*t = append(*t, q)
		}
		next.caller.reads -= weigh(next.request)
		reply := &protocol.Reply{Tag: next.request.Tag}
		reply.Body, reply.Refusal = l.read(next.caller, next.request.Body, logTime, &work)
		l.out.Send(next.caller.name, reply)
	}
}

// passBarriers does not wait for earlier reads to be served, or a stream could not go live behind them.
func (l *leader) passBarriers() {
	for r := &l.reads; ; r.behind = nil {
		if len(r.behind) == 0 && len(r.waiting) > 0 {
			r.behind, r.waiting, r.barrier = r.waiting, nil, l.group.Barrier()
			l.confirmStreams(false)
		}
		if len(r.behind) == 0 || !l.group.Passed(r.barrier) {
			return
		}
		l.confirmStreams(true)
		for _, next := range r.behind {
			if next.request != nil {
				kind := next.kind()
				r.passed[kind].add(&next.caller.readQueues[kind], next)
			}
		}
	}
}

func (l *leader) read(c *caller, request wire.Value, now protocol.Instant, work *int) (wire.Value, protocol.Refusal) {
	*work++
	switch m := request.(type) {
	case *protocol.GetBalance:
		if refusal := c.mayRead(m.Account, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		return new(l.book.Balance(m.Account)), protocol.OK
	case *protocol.Find:
		if refusal := c.mayRead(m.Payer, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		if e := l.book.Latest(m.Payer, m.Key); e != nil {
			return new(c.view(e, l.book)), protocol.OK
		}
		return nil, protocol.NotFound
	case *protocol.Probe:
		return sight(l.book, m, now), protocol.OK
	case *protocol.History:
		if refusal := c.mayRead(m.Account, l.book); m.Account != "" && refusal != protocol.OK {
			return nil, refusal
		}
		from, limit := m.From, m.Limit
		if m.Backward && from == 0 {
			from = protocol.Present
		}
		if limit <= 0 {
			limit = defaultLimit
		}
		return l.page(c, l.store.History(m.Account, from, m.Backward), from, limit, work), protocol.OK
	}
	return nil, protocol.Malformed
}

func sight(b *book.Book, m *protocol.Probe, now protocol.Instant) *protocol.Sighting {
	e := b.Escrow(m.Escrow, false)
	if e == nil || e.Terms.Mode == protocol.Plain || e.Terms.ID() != m.Payment {
		if b.Barred(m.Payment) {
			return &protocol.Sighting{Now: now, State: protocol.Voided}
		}
		return &protocol.Sighting{Now: now}
	}
	s := &protocol.Sighting{
		Now: now, Found: true, State: e.State, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry,
		PreparedAt: e.PreparedAt, SettledAt: e.SettledAt,
	}
	if e.State != protocol.Executed {
		s.Route = e.Route.Digest()
	}
	return s
}

// inspect answers the requests that any replica answers for itself, and returns nil for the rest.
func (r *Replica) inspect(from string, request wire.Value) *protocol.Reply {
	operator := from == r.ledger.Operator
	switch request.(type) {
	case *protocol.GetStatus:
		s := &protocol.Status{
			Serving: r.group.Serving(), Leading: r.leader != nil, Term: r.group.Term(),
			Cursor: r.book.Cursor(), Escrows: r.book.HeldCount(),
		}
		if operator {
			s.Issued, s.Available, s.Held = r.book.Totals()
		}
		return &protocol.Reply{Body: s}
	case *protocol.Export, *protocol.ExportBalances:
	default:
		return nil
	}
	switch m, escrows := request.(*protocol.Export); {
	case !operator:
		return &protocol.Reply{Refusal: protocol.NotAuthorized}
	case !r.group.Serving():
		return &protocol.Reply{Refusal: protocol.Unavailable}
	case escrows:
		return &protocol.Reply{Body: r.page(&caller{operator: true}, r.book.Changes(m.After), m.After, maxScan, new(0))}
	}
	return &protocol.Reply{Body: r.book.Balances(request.(*protocol.ExportBalances).After, maxBalances)}
}

// page takes what a caller may see of some records, with proofs.
func (r *Replica) page(c *caller, records iter.Seq[*store.Record], from uint64, limit int, work *int) *protocol.Page {
	page, size, scanned := &protocol.Page{Next: from}, 0, 0
	var committees []protocol.CommitteeID
	for record := range records {
		if page.More = len(page.Escrows) >= limit || size >= r.chunk || scanned >= maxScan; page.More {
			break
		}
		page.Next, scanned = record.Cursor, scanned+1
		if !c.party(&record.Escrow, r.book).any() {
			continue
		}
		record.Proof = r.store.Proof(record)
		page.Escrows, size = append(page.Escrows, c.view(&record.Escrow, r.book)), size+book.Size(&record.Escrow)
		if id := record.Terms.Committee; record.Terms.Mode == protocol.Atomic && !slices.Contains(committees, id) {
			charter := r.book.Charter(id)
			committees, page.Charters, size = append(committees, id), append(page.Charters, *charter), size+book.Size(charter)
		}
	}
	*work += scanned
	return page
}

func (c *caller) mayRead(account string, b *book.Book) protocol.Refusal {
	switch holders := b.Holders(account); {
	case holders == nil && !(c.operator && account == protocol.Mint):
		return protocol.UnknownAccount
	case !c.operator && !holders.Include(c.key):
		return protocol.NotAuthorized
	}
	return protocol.OK
}

// A party says which sides of an escrow a caller may see. The operator may see both.
type party struct{ payer, payee bool }

func (p party) any() bool { return p.payer || p.payee }

func (c *caller) party(e *protocol.Escrow, b *book.Book) party {
	return party{c.operator || b.Holders(e.Payer).Include(c.key), c.operator || b.Holders(e.Payee).Include(c.key)}
}

func (c *caller) view(e *protocol.Escrow, b *book.Book) protocol.Escrow { return c.party(e, b).view(e) }

func (p party) view(e *protocol.Escrow) protocol.Escrow {
	view := *e
	if !p.payer {
		view.Note = nil
	}
	if !p.payee {
		view.Route = protocol.Route{}
	}
	return view
}
