package verdicts

import (
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/book"
	"example.com/relay/internal/ledger/intake"
	"example.com/relay/internal/ledger/proofs"
	"example.com/relay/internal/ledger/questions"
	"example.com/relay/protocol"
)

// A sender's verdicts are bulk once so many bytes of its escrows wait to be settled: a few hundred ordinary ones.
const maxLightBurden = 256 << 10

// A Desk takes what members say of verdicts, and queues one genuine copy of each for the log. Any that it drops will be asked for.
type Desk struct {
	book      *book.Book
	checker   *proofs.Checker
	intake    *intake.Queue
	asker     *questions.Asker
	directory *config.Directory

	tally   *Tally
	queued  map[protocol.PaymentID]burden // Verdicts that wait for the log,
	burdens map[questions.Sender]int      // and the bytes of the escrows that they will settle.
}

// A burden is the work that one verdict will make.
type burden struct {
	sender questions.Sender
	size   int
}

// NewDesk returns one for a leader's term.
func NewDesk(b *book.Book, c *proofs.Checker, in *intake.Queue, a *questions.Asker, directory *config.Directory) *Desk {
	d := &Desk{book: b, checker: c, intake: in, asker: a, directory: directory}
	d.queued, d.burdens = map[protocol.PaymentID]burden{}, map[questions.Sender]int{}
	d.tally = New(d.awaiting, c)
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
		d.tally.Votes(now, voter, m)
	}
}

// Leaves takes a member's.
func (d *Desk) Leaves(now protocol.Instant, from *config.Member, m *protocol.Leaves) {
	if voter, ok := d.voter(now, from, m.Committee); ok {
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
		d.take(from, m)
	}
}

// Heard reports whether there are votes to count.
func (d *Desk) Heard() bool { return d.tally.Heard() }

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
	return news.Rolls, news.Wake
}

func (d *Desk) member(v Voter) *config.Member {
	return d.directory.Identified(v.Committee.Members[v.Place].Identity)
}

// Settled forgets a payment, and returns who voted for its batch, if that is news.
func (d *Desk) Settled(id protocol.PaymentID) *Roll { return d.tally.Settled(id) }

// take queues some verdicts that have been verified.
func (d *Desk) take(bearer *config.Member, m *protocol.Verdicts) {
	light, bulk := d.reserve(m.Leaves)
	d.queue(bearer, &m.Seal, light, false)
	d.queue(bearer, &m.Seal, bulk, true)
}

func (d *Desk) queue(bearer *config.Member, seal *protocol.Seal, leaves []protocol.Leaf, bulk bool) {
	if len(leaves) == 0 {
		return
	}
	m := &protocol.Verdicts{Seal: *seal, Leaves: leaves}
	command := book.Command{Caller: bearer.Identity(), Body: m}
	if d.intake.Admit(&intake.Command{Command: command, Member: bearer.Name, Bulk: bulk}) != protocol.OK {
		d.Release(m)
	}
}

// wanted returns the verdicts that would settle something, or nil. Several
// members push each verdict, and all copies but the first end here.
func (d *Desk) wanted(m *protocol.Verdicts) *protocol.Verdicts {
	var leaves []protocol.Leaf
	for _, p := range m.Leaves {
		if d.awaiting(p.Payment, m.Seal.Committee) != nil {
			leaves = append(leaves, p)
		}
	}
	if leaves == nil {
		return nil
	}
	return &protocol.Verdicts{Seal: m.Seal, Leaves: leaves}
}

// awaiting returns an escrow that a committee's verdict would settle, unless one is queued already.
func (d *Desk) awaiting(id protocol.PaymentID, committee protocol.CommitteeID) *book.Held {
	h := d.book.Awaiting(id)
	if h == nil || h.Terms.Committee != committee {
		return nil
	}
	if _, queued := d.queued[id]; queued {
		return nil
	}
	return h
}

// reserve takes note that verdicts are queued, and drops repeats, which would be padding. It sets apart
// those of senders that have many waiting: one page holds everyone's, and dust may be slow to settle.
func (d *Desk) reserve(leaves []protocol.Leaf) (light, bulk []protocol.Leaf) {
	light = leaves[:0]
	for _, p := range leaves {
		id := p.Payment
		if _, repeated := d.queued[id]; repeated {
			continue
		}
		h := d.book.Awaiting(id)
		b := burden{questions.SenderOf(d.book, d.directory, &h.Escrow), h.Work()}
		d.queued[id] = b
		d.burdens[b.sender] += b.size
		if d.burdens[b.sender] <= maxLightBurden {
			light = append(light, p)
		} else {
			bulk = append(bulk, p)
		}
	}
	return light, bulk
}

// Release takes note that queued verdicts have been applied, or dropped.
func (d *Desk) Release(m *protocol.Verdicts) {
	for _, p := range m.Leaves {
		b := d.queued[p.Payment]
		delete(d.queued, p.Payment)
		d.burdens[b.sender] -= b.size
		if d.burdens[b.sender] == 0 {
			delete(d.burdens, b.sender)
		}
	}
}
