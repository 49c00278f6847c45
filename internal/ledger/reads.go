package ledger

import (
	"iter"
	"slices"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/ledger/native/archive"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	maxReads     = 4096 // The cost of those waiting, for each caller and kind.
	maxScan      = callers.MaxScan
	maxPage      = callers.MaxPage
	maxBalances  = 16384
	defaultLimit = 100
	// readsPerRound is how many escrows are read in a round, of which a commit takes several. After a power cut each goes to the disk.
	readsPerRound = 240
	pageCost      = 32       // What a page pays in advance.
	loadedPerRead = 32 << 10 // Bytes of blocks that cost as much as an escrow.

	accountsPerPage = 1000
)

// pages is the turn that all pages share, but the wallet's own. A payment may be waiting
// for one of those, and every connector asks for its history at once after a power cut.
const pages = "!pages"

// reads wait for a barrier, which shows that no other leader has committed
// anything that this one lacks. One barrier serves all that came before it.
type reads struct {
	waiting []read // For the next barrier.
	behind  []read // For this one.
	barrier uint64
	early   flow.Room        // Counts all that are not in the queue, by caller and kind.
	queue   flow.Queue[read] // Those that have passed theirs, by caller, then kind, then account.
	first   firstReadings    // Executions try this before that queue.
}

// A read with no request is a stream's wait to be live.
type read struct {
	caller  *caller
	request *protocol.Request
	path    [3]string
	cost    int // In escrows read.
}

// kind names the room that a read takes.
func (r *read) kind() string { return r.path[0] + " " + r.path[1] }

func (l *leader) queueRead(c *caller, m *protocol.Request) {
	who, what, account, cost, stale := c.Name, "slot", "", 1, false
	switch body := m.Body.(type) {
	case *protocol.GetBalance:
		account, stale = body.Account, body.Stale
	case *protocol.Find:
		account, stale = body.Payer, body.Stale
	case *protocol.Probe:
		what = "probe"
	case *protocol.History:
		what, account, cost = "page", body.Account, pageCost
		if !c.Wallet {
			who, what = pages, c.Name
		}
	case *protocol.GetTenure, *protocol.List:
		what = "rows"
	case *protocol.ReadHops:
		if what, account = "hops", body.Account; body.Escrow == nil {
			cost = pageCost
		}
	case *protocol.Executions:
		what, cost = flow.Urgent, pageCost
	}
	switch {
	case len(account) > protocol.MaxName:
		l.callers.Refuse(c, m.Tag, protocol.UnknownAccount)
	case l.reads.early.Held(who+" "+what)+l.reads.queue.Cost(who, what) >= maxReads:
		l.callers.Refuse(c, m.Tag, protocol.Busy)
	case forSignatures(m.Body):
		l.reads.early.Take(who+" "+what, cost)
		l.reads.first.queue.Push(read{c, m, [3]string{who, what, account}, cost}, 1, c.Name)
	case stale && c.Confirmed():
		l.reads.queue.Push(read{c, m, [3]string{who, what, account}, cost}, cost, who, what, account)
	default:
		l.reads.early.Take(who+" "+what, cost)
		l.reads.waiting = append(l.reads.waiting, read{c, m, [3]string{who, what, account}, cost})
	}
}

func (l *leader) serveReads(logTime protocol.Instant) {
	l.passBarriers()
	l.serveFirstReadings(logTime)
	for spent := 0; l.reads.queue.Len() > 0; {
		if spent >= l.portion.of(readsPerRound) {
			l.out.WakeAt(1) // Commands get their turn first.
			return
		}
		r, _ := l.reads.queue.Pop()
		if l.readArchive(r.caller, r.request) {
			spent += r.cost
			continue
		}
		reply, work, loaded := &protocol.Reply{Tag: r.request.Tag}, 0, l.store.Loaded()
		reply.Body, reply.Refusal = l.read(r.caller, r.request.Body, source{}, logTime, &work)
		work += (l.store.Loaded() - loaded) / loadedPerRead
		l.out.Send(r.caller.Name, reply)
		if work > r.cost {
			l.reads.queue.Charge(work-r.cost, r.path[:]...)
		}
		spent += max(work, r.cost)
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
			if next.request == nil {
				continue
			}
			if _, ok := next.request.Body.(*protocol.Executions); ok {
				r.first.queue.Push(next, 1, next.caller.Name)
				continue
			}
			r.early.Free(next.kind(), next.cost)
			if !next.caller.Gone() {
				r.queue.Push(next, next.cost, next.path[:]...)
			}
		}
	}
}

func (l *leader) read(c *caller, request wire.Value, in source, now protocol.Instant, work *int) (wire.Value, protocol.Refusal) {
	*work++
	switch m := request.(type) {
	case *protocol.GetBalance:
		if refusal := c.MayRead(m.Account, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		balance := l.book.Statement(m.Account)
		balance.Watched = !c.Operator && l.book.Holders(m.Account).Owner != c.Key
		balance.Shown = l.callers.ShownTo(c, m.Account)
		return &balance, protocol.OK
	case *protocol.Find:
		if refusal := c.MayRead(m.Payer, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		e := in.one(l.book.LatestKept(m))
		if m.Sure && (e == nil && l.book.Window().Shut() || (l.book.Breaks().Blocks(m.Payer, m.Key) || l.doubtsSlot(protocol.Slot{Payer: m.Payer, Key: m.Key, Time: m.Time}) && (e == nil || e.State == protocol.Refunded)) && (e == nil || e.State != protocol.Executed)) {
			return nil, protocol.Unavailable
		}
		if e != nil {
			*work += e.Attempt
			return new(c.View(e, l.book)), protocol.OK
		}
		if m.Sure && m.Time == 0 && l.undatedKeys() != protocol.OK && !l.book.Newcomer(m.Payer) {
			return nil, l.undatedKeys() // An earlier release may have lost its key.
		}
		if !m.Sure && l.book.Floor().Passed(m.Time) {
			return nil, protocol.TooOld // The slot is empty, and will stay so.
		}
		return nil, protocol.NotFound
	case *protocol.Probe:
		s := sight(l.book, c.Name, m, in.one(l.book.Kept(m.Escrow, false)), now)
		s.Since = max(l.service.since, l.book.Window().Opened) // A shut ledger takes no hops.
		if l.book.Window().Shut() {
			s.Since = now
		}
		return l.refusals.explain(m, s, l.spaceLevel()), protocol.OK
	case *protocol.History:
		if refusal := c.MayRead(m.Account, l.book); m.Account != "" && refusal != protocol.OK {
			return nil, refusal
		}
		w, _ := walkOf(m)
		if !w.Backward && !in.recalled { // Any that it passes over are too early.
			w.From = l.skipEarlier(max(w.From, l.store.From()), m.Since)
		} else if !in.recalled {
			w = l.skipLater(w, m.Until)
		}
		limit := m.Limit
		if limit <= 0 {
			limit = defaultLimit
		}
		return l.page(c, l.untilEnd(m, in.walk(l.Replica, w)), w, limit, maxPage, work), protocol.OK
	case *protocol.ReadHops:
		if refusal := c.MayRead(m.Account, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		return l.hops(m, in, work), protocol.OK
	case *protocol.ListAccounts:
		if !c.Wallet && !c.Operator {
			return nil, protocol.NotAuthorized
		}
		if *work += pageCost; c.Operator {
			return l.book.Owned(protocol.PublicKey{}, m.After, accountsPerPage), protocol.OK
		}
		return l.book.Owned(c.Key, m.After, accountsPerPage), protocol.OK
	case *protocol.GetBreaks:
		return l.breaks(c, m, work)
	case *protocol.Executions:
		if refusal := c.MayRead(m.Account, l.book); refusal != protocol.OK {
			return nil, refusal
		}
		return l.executions(m, in, work, func(*store.Record) bool { return true }), protocol.OK
	case *protocol.GetTenure, *protocol.List:
		return l.readRows(c, m, now, work)
	}
	return nil, protocol.Malformed
}

func sight(b *book.Book, asker string, m *protocol.Probe, e *protocol.Escrow, now protocol.Instant) *protocol.Sighting {
	inDoubt := e == nil && b.Window().Covers(&protocol.Terms{Deadline: m.Deadline}) || e != nil && b.Window().Doubts(e, m.Payment)
	if e == nil || e.Terms.Mode == protocol.Plain || e.Terms.ID() != m.Payment {
		if b.Barred(m.Payment) {
			return &protocol.Sighting{Now: now, State: protocol.Voided, InDoubt: inDoubt}
		}
		return &protocol.Sighting{Now: now, InDoubt: inDoubt}
	}
	s := &protocol.Sighting{
		Now: now, Found: true, State: e.State, Payee: e.Payee, Amount: e.Amount, Expiry: e.Expiry,
		PreparedAt: e.PreparedAt, SettledAt: e.SettledAt, InDoubt: inDoubt,
	}
	if e.State != protocol.Executed {
		s.Route = e.Route.Digest()
	} else if e.Terms.Mode == protocol.Universal && len(e.Route.Letters) == 1 && e.Route.Origin == asker && e.Acceptance != nil && e.SettledAt < e.Expiry {
		s.Signature = new(e.Acceptance.Signature)
	}
	return s
}

// inspect answers the requests that any replica answers for itself, and returns nil for the rest.
func (r *Replica) inspect(from string, request wire.Value) *protocol.Reply {
	operator := from == r.ledger.Operator
	switch request.(type) {
	case *protocol.GetStatus:
		s := &protocol.Status{
			Voters: r.group.Voters(), Serving: r.serving(), Leading: r.leader != nil, Term: r.group.Term(),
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
	case !r.serving():
		return &protocol.Reply{Refusal: protocol.Unavailable}
	case escrows:
		return &protocol.Reply{Body: r.export(m, source{})}
	}
	return &protocol.Reply{Body: r.book.Balances(request.(*protocol.ExportBalances).After, maxBalances)}
}

// page takes what a caller may see of some records, with proofs.
func (r *Replica) page(c *caller, records iter.Seq[*store.Record], w archive.Walk, limit, scan int, work *int) *protocol.Page {
	page, size, scanned := &protocol.Page{Next: w.From}, 0, 0
	var committees []protocol.CommitteeID
	for record := range records {
		page.More = len(page.Escrows) >= limit || size >= r.chunk || scanned >= scan
		if page.More {
			break
		}
		if page.Next, scanned = record.Cursor, scanned+1; record.Pause {
			page.More = r.goesOn(w, record)
			break
		}
		if !c.Sees(&record.Escrow, r.book) {
			continue
		}
		record.Certificate = r.store.Certificate(record)
		page.Escrows, size = append(page.Escrows, c.View(&record.Escrow, r.book)), size+book.Size(&record.Escrow)
		if id := record.Terms.Committee; record.Terms.Mode == protocol.Atomic && !slices.Contains(committees, id) {
			charter := r.book.Charter(id)
			committees, page.Charters, size = append(committees, id), append(page.Charters, *charter), size+book.Size(charter)
		}
	}
	*work += scanned + size>>12
	return page
}

// confirmStreams tells the streams that wait for a barrier that it has been raised, or passed.
func (l *leader) confirmStreams(passed bool) {
	for _, r := range l.reads.behind {
		if r.request == nil {
			l.callers.Confirm(r.caller, passed)
		}
	}
}
