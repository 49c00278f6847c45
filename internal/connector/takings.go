package connector

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/files"
	"example.com/relay/internal/ledgerclient"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A restored ledger has no trace of what it has lost, so only we can know that it had paid us. We write that down in
// numbered pages, a file each, and go through them all if the ledger may have been set back, even while we were down.
// They serve only to report losses: no payment waits for them, and nothing is synced.

const (
	pageSize = 1024 // Payments, of some 120 bytes each.
	maxPages = 1024 // For each ledger. The oldest is dropped.
	// maxUnsaved is how many full pages wait for a slow disk.
	maxUnsaved = 32
	// pageSaveEvery is how often the newest page is written while it grows. A crash loses what came since.
	pageSaveEvery = time.Second
	// pageCheckEvery leaves a restored ledger time for its payments between our pages of questions.
	pageCheckEvery = 100 * time.Millisecond
)

func init() { wire.Stored[takingsPage]("page of a connector's takings", 1) }

// A taking is an incoming escrow that has paid us, and for which we have paid out.
type taking struct {
	Escrow  protocol.EscrowID
	Payment protocol.PaymentID
	Amount  protocol.Amount
	PaidOn  string
	Onward  protocol.Hash
	// Booked says that the run that wrote it has it in its earnings, with these amounts.
	Booked      bool
	Paid, Worth protocol.Amount
}

func (t *taking) Code(c *wire.Coder) {
	c.Fields(&t.Escrow, &t.Payment, &t.Amount, &t.PaidOn, &t.Onward, &t.Booked, &t.Paid, &t.Worth)
}

type takingsPage struct {
	// When the ledger was at Cursor, no check was due for this page or any before it. At is the time then, or zero if unknown.
	Cursor  uint64
	At      protocol.Instant
	Takings []taking

	number uint64
}

func (p *takingsPage) Code(c *wire.Coder) { c.Fields(&p.Cursor, &p.At, wire.List(&p.Takings)) }

// takings are one account's pages.
type takings struct {
	open        takingsPage   // The newest.
	unsaved     []takingsPage // Earlier ones that have yet to be written.
	first, ours uint64        // The numbers of the oldest page, and of this run's first.
	changed     bool          // The open page differs from its file.
	savedAt     protocol.Instant
	busy        bool // The disk has a job of ours.
	failing     bool // It failed the last, and the operator has been told.

	compared  bool   // The ledger's cursor has been compared with an earlier run's.
	due       bool   // A check is to begin, from the newest page.
	unchecked uint64 // The check has yet to read the pages before this one.
	checking  *takingsPage
	checkedAt protocol.Instant
	asking    int  // So many questions about that page have no answer,
	struck    bool // and it has lost a taking.
}

// pagesDone is the result of a job for an account's pages.
type pagesDone struct {
	ledger string
	read   *takingsPage
	err    error
}

func (c *Connector) takingsFolder(a *account) string {
	return c.dataPath("takings-" + a.ledger.Ledger.ID)
}

func pagePath(disk vfs.FS, folder string, number uint64) string {
	return disk.PathJoin(folder, strconv.FormatUint(number, 10))
}

// readPage gives an empty page for one that is missing or torn.
func readPage(disk vfs.FS, folder string, number uint64) *takingsPage {
	p := &takingsPage{number: number}
	data, err := files.Read(disk, pagePath(disk, folder, number))
	if err == nil {
		err = wire.Decode(data, p)
	}
	if err == nil {
		return p
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("a page of takings cannot be read, so no loss among them will be reported", "file", pagePath(disk, folder, number), "error", err)
	}
	return &takingsPage{number: number}
}

func (c *Connector) recallTakings(a *account) {
	disk, folder := c.archive.disk, c.takingsFolder(a)
	names, _ := disk.List(folder)
	var numbers []uint64
	for _, name := range names {
		if n, err := strconv.ParseUint(name, 10, 32); err == nil {
			numbers = append(numbers, n)
		}
	}
	if len(numbers) == 0 {
		return
	}
	last := readPage(disk, folder, slices.Max(numbers))
	t := &a.takings
	t.ours = last.number + 1
	t.first = max(slices.Min(numbers), t.ours-min(t.ours, 2*maxPages)) // A stray file must not have us count to its number.
	t.open = takingsPage{Cursor: last.Cursor, At: last.At, number: t.ours}
}

// compare has the pages checked if the ledger may have been restored since an earlier run last wrote one.
func (t *takings) compare(cursor uint64) {
	if !t.compared && t.ours > 0 && (t.open.At == 0 || ledgerclient.MayHaveSkipped(t.open.Cursor, t.open.At, cursor)) {
		t.due = true
	}
	t.compared = true
}

// write puts a debt that has been paid on the open page.
func (t *takings) write(id protocol.EscrowID, d *debt) {
	entry := taking{Escrow: id, Payment: d.payment, Amount: d.amount, PaidOn: d.paidOn.ledger.Ledger.ID, Onward: d.onward}
	if d.earned != nil {
		entry.Booked, entry.Paid, entry.Worth = true, d.earned.paid, d.earned.worth
	}
	if len(t.open.Takings) == pageSize {
		t.turnPage()
	}
	t.open.Takings, t.changed = append(t.open.Takings, entry), true
}

func (t *takings) turnPage() {
	if t.changed && len(t.unsaved) < maxUnsaved {
		t.unsaved = append(t.unsaved, t.open)
	}
	t.open.Takings, t.changed = nil, false
	t.open.number++
}

// saved reports whether a stop would lose none.
func (t *takings) saved() bool { return !t.changed && len(t.unsaved) == 0 && !t.busy }

// tendTakings gives the disk its next job for an account's pages.
func (c *Connector) tendTakings(a *account) {
	t := &a.takings
	if t.busy {
		return
	}
	// What is in memory is asked about first. A page is rewritten only once its losses are in the log.
	quiet := a.rebuilt && !a.doubted && a.asking == 0 && t.asking == 0 && a.writingOff == 0
	if quiet && t.checking != nil {
		if t.struck && t.first > 0 && t.checking.number <= t.first {
			slog.Error("a restore reaches back to the oldest takings that are kept, so there may be earlier losses", "ledger", a.ledger.Ledger.ID)
		}
		t.endPage()
	}
	if quiet && t.due {
		if len(t.open.Takings) > 0 {
			t.turnPage()
		}
		t.due, t.unchecked = false, t.open.number
	}
	switch {
	case len(t.unsaved) > 0, t.changed && (c.stopping || c.now.Sub(t.savedAt).Abs() >= pageSaveEvery):
		c.savePages(a)
		return
	case t.changed:
		c.out.WakeAt(t.savedAt.Add(pageSaveEvery))
	}
	switch {
	case !quiet || t.unchecked <= t.first || c.stopping:
	case c.now.Sub(t.checkedAt).Abs() < pageCheckEvery:
		c.out.WakeAt(t.checkedAt.Add(pageCheckEvery))
	default:
		t.busy, t.checkedAt = true, c.now
		t.unchecked--
		disk, folder, ledger, number := c.archive.disk, c.takingsFolder(a), a.ledger.Ledger.ID, t.unchecked
		c.out.Do(func() (any, error) { return pagesDone{ledger: ledger, read: readPage(disk, folder, number)}, nil })
	}
}

// endPage has the page that was checked rewritten without its losses, so that no later run reports them again.
func (t *takings) endPage() {
	if p := t.checking; t.struck && p.number >= t.first {
		t.unsaved = append(t.unsaved, *p)
	}
	t.checking, t.struck = nil, false
	if t.unchecked <= t.first {
		t.changed = true // The open page is to say that the check is over.
	}
}

func (c *Connector) savePages(a *account) {
	t := &a.takings
	if t.compared && a.rebuilt && !t.due && t.checking == nil && t.unchecked <= t.first {
		t.open.Cursor, t.open.At = a.ledger.Cursor(), c.now
	}
	pages := t.unsaved
	if t.changed {
		pages = append(pages, t.open) // Its takings are only ever appended to, so the job may share them.
	}
	t.unsaved, t.changed, t.savedAt, t.busy = nil, false, c.now, true
	oldest := t.first
	t.first = max(t.first, t.open.number-min(t.open.number, maxPages-1))
	disk, folder, ledger, first := c.archive.disk, c.takingsFolder(a), a.ledger.Ledger.ID, t.first
	c.out.Do(func() (any, error) {
		err := disk.MkdirAll(folder, 0o700)
		for i := range pages {
			err = errors.Join(err, files.ReplaceUnsynced(disk, pagePath(disk, folder, pages[i].number), wire.Encode(&pages[i])))
		}
		for n := oldest; n < first; n++ {
			_ = disk.Remove(pagePath(disk, folder, n)) // It may never have been written.
			_ = disk.Remove(pagePath(disk, folder, n) + ".new")
		}
		return pagesDone{ledger: ledger, err: err}, nil
	})
}

func (c *Connector) pagesDone(m pagesDone) {
	a := c.accounts[m.ledger]
	t := &a.takings
	t.busy = false
	if m.read != nil {
		c.checkPage(a, m.read)
		return
	}
	if m.err != nil && !t.failing {
		slog.Warn("could not save takings, so a restore of their ledger may take them back unreported", "ledger", m.ledger, "error", m.err)
	}
	t.failing = m.err != nil
}

// checkPage asks the ledger whether it still has each taking, and keeps those that it may yet pay.
func (c *Connector) checkPage(a *account, p *takingsPage) {
	t, all := &a.takings, p.Takings
	t.checking, t.asking, p.Takings = p, len(all), nil
	for _, entry := range all {
		probe := &protocol.Probe{Escrow: entry.Escrow, Payment: entry.Payment}
		a.ledger.DoFor(c.now, ledgerclient.Party{Member: a.name()}, probe, func(r *protocol.Reply) {
			t.asking--
			state := protocol.Executed // A refusal shows no loss.
			if s, ok := r.Body.(*protocol.Sighting); ok {
				state = stateOf(s, c.config.Name, entry.Amount)
			}
			if state != protocol.Executed {
				c.takenBack(a, entry, p.number >= t.ours, state)
			}
			if state == protocol.Executed || state == protocol.Prepared {
				p.Takings = append(p.Takings, entry)
			} else {
				t.struck = true
			}
		})
	}
}

// takenBack makes a debt again of a taking that the ledger no longer shows as executed.
func (c *Connector) takenBack(a *account, entry taking, thisRun bool, state protocol.State) {
	to := c.accounts[entry.PaidOn]
	if to == nil || !to.chosen { // We have left that ledger, and will get no answer there.
		if state == gone {
			c.reportGone(a, entry.Escrow, entry.Payment, entry.Amount)
		}
		return
	}
	d := &debt{payment: entry.Payment, amount: entry.Amount, onward: entry.Onward, paidOn: &to.venue}
	// Unless it is held, its page is striking it. So it must be written again if a later backup brings it back.
	d.written = state == protocol.Prepared
	if p := to.unpaid.bySlot[entry.Onward]; !d.written && p != nil && p.payment == entry.Payment && p.from == a && p.in == entry.Escrow {
		p.written = false
	}
	if pair := c.books.earnings[direction{a.ledger.Ledger.ID, entry.PaidOn}]; thisRun && entry.Booked && pair != nil {
		d.earned = &receivable{pair: pair, amount: entry.Amount, paid: entry.Paid, worth: entry.Worth, closed: true, received: true}
		if p := to.unpaid.bySlot[entry.Onward]; p != nil && p.payment == entry.Payment && p.earned.received {
			d.earned = p.earned // Its payout may have been struck already.
		}
	}
	if state != protocol.Prepared {
		c.writeOff(a, entry.Escrow, d, state)
	} else if a.owed[entry.Escrow] == nil && len(a.owed) < maxOutgoing {
		a.owed[entry.Escrow] = d
	}
}
