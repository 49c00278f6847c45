package verdicts

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/book"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/server/intake"
	"example.com/relay/internal/ledger/server/proofs"
	"example.com/relay/internal/ledger/server/questions"
	"example.com/relay/internal/node"
	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A sender's verdicts are bulk once so many bytes of its escrows wait to be settled: a few hundred ordinary ones.
const maxLightBurden = 256 << 10

// A Desk takes what members say of verdicts, and queues one genuine copy of each for the log. Any that it drops will be asked for.
type Desk struct {
	// Queued, if set, is told the deadline of each verdict that goes into the queue.
	Queued func(deadline protocol.Instant)

	book      *book.Book
	checker   *proofs.Checker
	intake    *intake.Queue
	asker     *questions.Asker
	directory *config.Directory

	tally   *Tally
	burdens map[uint64]int // By sender, of the verdicts that wait for the log.
	taken   []*payment

	reminders node.Timers[*reminder] // The leader's ticks are often enough for them.
}

// A burden is the work that a queued verdict will make.
type burden struct {
	sender uint64 // A hash, since a payment would otherwise keep a long name.
	size   int    // Of the escrows that it settles.
}

func (b *burden) queued() bool { return b.size > 0 }

var seed = maphash.MakeSeed()

// NewDesk returns one for a leader's term.
func NewDesk(b *book.Book, c *proofs.Checker, in *intake.Queue, a *questions.Asker, directory *config.Directory) *Desk {
	d := &Desk{book: b, checker: c, intake: in, asker: a, directory: directory}
	d.burdens = map[uint64]int{}
	d.tally = New(b.Awaiting, c)
	return d
}

// Reload takes a new directory.
func (d *Desk) Reload(directory *config.Directory) { d.directory = directory }

// voter returns a member's place on a committee, unless it has none or has lately sent forgeries.
func (d *Desk) voter(now protocol.Instant, from *config.Member, committee protocol.CommitteeID) (v Voter, ok bool) {
	charter := d.book.Charter(committee)
	if charter == nil {
		return v, false
	}
	v = Voter{Committee: &charter.Committee, Place: charter.Committee.Place(from.Identity())}
	return v, v.Place >= 0 && !d.checker.Forging(now, from.Name)
}

// Votes takes a member's.
func (d *Desk) Votes(now protocol.Instant, from *config.Member, m *protocol.Votes) {
	if voter, ok := d.voter(now, from, m.Committee); ok {
		for some := range slices.Chunk(m.Payments, warm.Group) {
			d.book.ExpectAwaiting(some)
		}
		d.tally.Votes(now, voter, m)
	}
}

// Leaves takes a member's.
func (d *Desk) Leaves(now protocol.Instant, from *config.Member, m *protocol.Leaves) {
	if voter, ok := d.voter(now, from, m.Committee); ok {
		for some := range slices.Chunk(m.Leaves, warm.Group) {
			d.book.ExpectLeaves(some)
		}
		d.asker.NoteStrays(now, from.Name, m.Committee, m.Leaves)
		d.tally.Leaves(now, voter, m)
	}
}

// Verdicts takes some that came bare, from any member. They are verified before they queue, so that the other
// members' copies need not: in a backlog those would fill the entries, and more verdicts would become overdue.
func (d *Desk) Verdicts(now protocol.Instant, from *config.Member, m *protocol.Verdicts) {
	d.asker.NoteStrays(now, from.Name, m.Seal.Committee, m.Leaves)
	m = d.wanted(m)
	if m == nil || book.Check(m) != protocol.OK || d.checker.Forging(now, from.Name) {
		return
	}
	switch d.checker.Verdicts(now, from.Name, m) {
	case protocol.BadCertificate:
		d.checker.Forged(now, from.Name, proofs.SealForgery)
	case protocol.OK:
		d.asker.Foremost(from.Name)
		d.tally.Answered(now, m)
		d.take(from, m)
	}
}

// Heard is how many payments have votes to count.
func (d *Desk) Heard() int { return d.tally.Heard() }

// Count queues the certificates that the votes have completed, and asks for those that are overdue.
// It returns who has voted for payments that are slow to settle, and when it must next be called.
func (d *Desk) Count(now protocol.Instant, strain time.Duration) ([]*Roll, protocol.Instant) {
	d.tally.Strain(strain)
	news := d.tally.Ready(now)
	for _, v := range news.Forgers {
		if m := d.member(v); m != nil {
			d.checker.Forged(now, m.Name, proofs.SealForgery)
		}
	}
	for _, made := range news.Certified {
		bearer, m := d.member(made.Bearer), made.Verdicts
		if bearer != nil && d.checker.Acceptances(now, bearer.Name, m, made.Root) == protocol.OK {
			d.take(bearer, m)
		}
	}
	d.asker.AskAbout(news.Overdue)
	d.answerReminders(now)
	return news.Rolls, news.Wake
}

func (d *Desk) member(v Voter) *config.Member {
	return d.directory.Identified(v.Committee.Members[v.Place].Identity)
}

// Settled takes an atomic escrow that has ended, and returns who voted for its batch, if that is news.
func (d *Desk) Settled(h *book.Held) *Roll {
	if p, ok := h.Progress.(*payment); ok {
		d.release(p)
	}
	return d.tally.Settled(h)
}

// take queues some verdicts that have been verified, less any that are queued already, which would be padding. It sets
// apart those of senders that have many waiting: one page holds everyone's, and dust may be slow to settle.
func (d *Desk) take(bearer *config.Member, m *protocol.Verdicts) {
	var bulk []protocol.Leaf
	var bulkPayments []*payment
	light, lightPayments := m.Leaves[:0], d.taken[:0]
	for _, leaf := range m.Leaves {
		p := d.tally.awaited(leaf.Payment, m.Seal.Committee)
		if p == nil {
			continue
		}
		if d.Queued != nil {
			d.Queued(p.held.Terms.Deadline)
		}
		p.burden = burden{maphash.Comparable(seed, questions.SenderOf(d.directory, p.held)), p.held.Work()}
		waiting := d.burdens[p.sender] + p.size
		if d.burdens[p.sender] = waiting; waiting <= maxLightBurden {
			light, lightPayments = append(light, leaf), append(lightPayments, p)
		} else {
			bulk, bulkPayments = append(bulk, leaf), append(bulkPayments, p)
		}
	}
	d.queue(intake.Command{Member: bearer.Name}, &m.Seal, light, lightPayments)
	d.queue(intake.Command{Member: bearer.Name, Bulk: true}, &m.Seal, bulk, bulkPayments)
	d.taken = lightPayments
}

// queue makes commands of some leaves, which are of some payments. The few that cannot be in a batch go last, so as to split none.
func (d *Desk) queue(c intake.Command, seal *protocol.Seal, leaves []protocol.Leaf, payments []*payment) {
	batchable := 0
	for i := range leaves {
		if flat.BatchLen(leaves[i:i+1]) == 1 {
			leaves[i], leaves[batchable], payments[i], payments[batchable] = leaves[batchable], leaves[i], payments[batchable], payments[i]
			batchable++
		}
	}
	for len(leaves) > 0 {
		n := cmp.Or(flat.BatchLen(leaves), len(leaves))
		// A receipt's seal is kept for good, so the history can refer the others to that one, if it comes first.
		if i := slices.IndexFunc(payments[:n], func(p *payment) bool { return !p.held.HasTrail() }); i > 0 {
			leaves[0], leaves[i], payments[0], payments[i] = leaves[i], leaves[0], payments[i], payments[0]
		}
		c.Body, c.Verified, c.Work = &protocol.Verdicts{Seal: *seal, Leaves: leaves[:n:n]}, true, 0
		for _, p := range payments[:n] {
			c.Work += p.size
		}
		if d.intake.Admit(new(c)) != protocol.OK {
			for _, p := range payments[:n] {
				d.release(p)
			}
		}
		leaves, payments = leaves[n:], payments[n:]
	}
}

// Again queues what is still wanted of some verdicts that the book has refused.
func (d *Desk) Again(c *intake.Command) {
	m := c.Body.(*protocol.Verdicts)
	var leaves []protocol.Leaf
	var payments []*payment
	for leaf, h := range d.book.Awaited(m) {
		if p, ok := h.Progress.(*payment); ok && p.queued() {
			leaves, payments = append(leaves, *leaf), append(payments, p)
		}
	}
	d.queue(intake.Command{Member: c.Member, Bulk: c.Bulk, Again: true}, &m.Seal, leaves, payments)
}

// release takes note that a payment's verdict has been applied, or dropped.
func (d *Desk) release(p *payment) {
	if !p.queued() {
		return
	}
	if d.burdens[p.sender] -= p.size; d.burdens[p.sender] == 0 {
		delete(d.burdens, p.sender)
	}
	p.burden = burden{}
}

// wanted returns the verdicts that would settle something, or nil. Several
// members push each verdict, and all copies but the first end here.
func (d *Desk) wanted(m *protocol.Verdicts) *protocol.Verdicts {
	var leaves []protocol.Leaf
	for _, p := range m.Leaves {
		if d.tally.awaited(p.Payment, m.Seal.Committee) != nil {
			leaves = append(leaves, p)
		}
	}
	if leaves == nil {
		return nil
	}
	return &protocol.Verdicts{Seal: m.Seal, Leaves: leaves}
}
