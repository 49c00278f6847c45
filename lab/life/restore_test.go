package life

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/local"
)

// This file loses a ledger, and then follows the guides of its operator and its provider.

type backup struct {
	folder  string
	chapter int
	began   time.Time // Whatever had been answered by then is in it.

	needed   time.Time // When the ledger was last lost.
	stumbled bool      // The ledger was killed again while it was being restored.
}

// inWindow reports whether the restore to come may lose what was done in a chapter.
func (p *provider) inWindow(chapter int) bool { return p.backup != nil && chapter >= p.backup.chapter }

func (c *plan) backUp(p *provider) {
	b, replica := &backup{folder: fmt.Sprint("backup-", p.ledger), chapter: c.chapter}, pick(c.Rand, p.replicas())
	p.backup = b
	c.sometime(func() {
		b.began = time.Now()
		present := p.export().cursor
		c.until("the backup", func(context.Context) error {
			said := string(c.operate("ledger backup %s %s", c.config(replica), b.folder))
			var cursor int64
			_, err := fmt.Sscanf(said, b.folder+" goes to cursor %d", &cursor)
			if c.check(err); cursor < present {
				return fmt.Errorf("its replica is behind: %s", said)
			}
			return nil
		})
	})
}

func (c *plan) restore(p *provider) {
	wallet, first, outage := local.Wallet(p.ledger), pick(c.Rand, p.replicas()), c.within(span)
	beside := pick(c.Rand, []mishap{
		func() func() { return func() {} },
		func() func() { return func() {} },
		func() func() { return c.kill(wallet) },
		func() func() { return c.wipe(pair(wallet)...) },
		func() func() { return c.wipe(pair(connector)...) },
	})
	stumbles, stumbleAt := pick(c.Rand, [][]string{nil, pair(wallet), pair(connector), p.replicas()}), c.within(span)
	p.backup.stumbled = p.backup.stumbled || c.harsh && slices.Equal(stumbles, p.replicas())
	earlier := only(c.moves, func(m *move) bool { return m.chapter < c.chapter })
	c.after(span/2, func() {
		p.backup.needed = time.Now()
		restart, mend := c.wipe(p.replicas()...), beside()
		c.sleep(outage)
		_, err := c.relay("ledger restore %s %s", c.config(first), p.backup.folder)
		c.check(err)
		restart()
		mend()
		together(c.world, []func(){
			func() { p.recover(earlier) },
			p.endDoubts, // The provider's questions about those orders wait for the operator.
			func() {
				if c.awaitAll(); c.harsh {
					c.sleep(stumbleAt)
					c.kill(stumbles...)()
				}
			},
		}, call)
		c.awaitAll()
	})
}

func (p *provider) recover(earlier []*move) {
	p.awaitBreaks("reconciling", func(r breaks) bool { return r.Open })
	p.tryEndedTokens()
	p.repeatLostWindow(earlier)
	p.confirm("freezes")
	p.confirm("auto-accept")
	together(p.world, only(p.current(), func(h *holder) bool { return h.at == p }), (*holder).welcome)
	if p.resumed != nil {
		p.resumed()
	}
	p.settleBreaks()
}

// mayHaveLost reports whether a move has its key on this ledger, and was answered after the backup began.
func (p *provider) mayHaveLost(m *move) bool {
	return m.customer().at == p && m.state.Final() && m.told.After(p.backup.began) && !m.ends()[0].atTill()
}

// mayLapse is open bug 2991: only its wallet's disks save a universal payment, and only if that wallet reaches the ledger as it opens.
func (p *provider) mayLapse(m *move) bool {
	b, wallet := p.backup, local.Wallet(p.ledger)
	return m.order.Mode == client.Universal && (p.wiped[wallet] >= b.chapter || b.stumbled || p.tookOver(wallet).After(b.needed))
}

// takeStock asks about the orders that the guide lets a restore forget: those that ended unpaid, and those with no hop
// on another ledger. It returns the paid ones that are lost. All others are held to their answers.
func (p *provider) takeStock(moves []*move) (lost []*move) {
	kept := p.export().entries
	for _, m := range moves {
		paid := m.state == client.Paid
		if m.state == coreOnly && m.from.at == p && m.told.After(p.backup.began) { // The refusal of its repeat is lost.
			m.forgotten++
		}
		if m.kind == cash || !p.mayHaveLost(m) || paid && (m.crosses() || len(kept[mention{m.memo, false}]) > 0) {
			continue
		}
		now := p.lookUp(m)
		// If the backup has its escrow, it has a hop left.
		if now.State == client.Paid || paid && now.ID == m.id && !p.mayLapse(m) {
			p.hear(m, now)
			continue
		}
		if paid && now.ID == m.id && !p.listedInDoubt(m) {
			p.breach("%v is now %q, and was never listed as in doubt", m, now.State)
		}
		if m.forgotten++; paid {
			lost = append(lost, m)
		}
		p.note("forgotten: %v", m)
		m.state, m.lapsed = unmade, m.lapsed || paid && now.ID == m.id
		// Until its lost opening is repeated, an account has no payments to ask about. The audit repeats the key.
		if p.hear(m, now); m.state == unmade && m.failure == "unknown_account" && p.hasPosted(m) {
			m.state = coreOnly
		}
	}
	return lost
}

// repeatLostWindow makes the provider's own acts again. It also makes up in cash for each payment that is lost
// for good, since the money may have been spent or the account closed.
func (p *provider) repeatLostWindow(moves []*move) {
	slips := only(moves, func(m *move) bool { return m.kind == cash && p.mayHaveLost(m) })
	for _, m := range p.takeStock(moves) {
		if !m.to.pooled {
			slips = append(slips, p.newMove(cash, nil, m.to, m.amount))
		}
		if !m.from.pooled {
			slips = append(slips, p.newMove(cash, m.from, nil, m.cost))
		}
	}
	closed := p.closingsKept()
	for _, h := range p.holders { // An account's are in their order.
		if h.at == p && !closed[h.name] && (!h.gone.Load() || p.inWindow(h.left)) {
			p.repeatFor(h, only(slips, func(m *move) bool { return m.customer() == h }))
		}
	}
	p.charge(p.fee)
}

// repeatFor takes deposits first, since the payments that are put back do not wait for their turn.
func (p *provider) repeatFor(h *holder, slips []*move) {
	refreeze := !h.pooled && p.inWindow(h.froze)
	if !h.pooled && p.inWindow(h.came) {
		h.open()
	}
	if refreeze {
		h.freeze(false)
	}
	together(p.world, only(slips, func(m *move) bool { return m.to == h }), p.repeatSlip)
	together(p.world, only(slips, func(m *move) bool { return m.from == h }), p.repeatSlip)
	if refreeze {
		h.freeze(h.frozen)
	}
	if h.gone.Load() {
		p.awaitBreaks("the payments of "+h.String(), func(r breaks) bool {
			return r.Finished && !slices.ContainsFunc(r.Breaks, func(b aBreak) bool { return b.Payer == h.account || b.Payee == h.account })
		})
		p.notePutBack(h, h.closeAtLast(true).PutBack[0])
		if h.pooled && len(h.closeAtLast(true).Unchanged) == 0 { // As if its answer had been lost.
			p.breach("a second repeat of the lost closing of %v has changed something", h)
		}
	}
}

// notePutBack takes the list that a repeated closing gives. The audit expects each holder's history to lack just those.
func (p *provider) notePutBack(h *holder, list []client.Payment) {
	for _, e := range p.endsAt(p) {
		if e.holder.account == h.account && slices.ContainsFunc(list, func(one client.Payment) bool { return one.Memo == e.memo && one.Incoming == e.incoming }) {
			e.putBack[side(e.incoming)] = true
		}
	}
}

func (p *provider) repeatSlip(m *move) {
	p.until("repeating "+m.String(), func(context.Context) error {
		again := p.sendSlip(m, true)
		if again.Failure != nil && again.Failure.Code == "insufficient_funds" { // A payment to it has yet to be put back.
			p.stopIfBreached()
			return again.Failure
		}
		p.hear(m, again)
		return nil
	})
}

// closingsKept returns the names of the holders whose closings the audit log has.
func (p *provider) closingsKept() map[string]bool {
	kept := map[string]bool{}
	for before := uint64(0); ; {
		page := get(p.world, "the audit log", func(ctx context.Context) (client.AuditPage, error) { return p.office.Audit(ctx, before) })
		for _, e := range page.Entries {
			kept[e.Text] = kept[e.Text] || e.Action == string(client.Close)
		}
		if before = page.Before; before == 0 {
			return kept
		}
	}
}

func (p *provider) confirm(what string) {
	get(p.world, "confirming "+what, func(ctx context.Context) (int, error) { return p.office.Confirm(ctx, what) })
}

// lookBack sees to what was under way as the ledger was lost, and may have been answered by either era.
func (p *provider) lookBack() {
	moves := only(p.moves, func(m *move) bool { return m.chapter == p.chapter && m.customer().at == p && !m.customer().gone.Load() })
	together(p.world, only(moves, func(m *move) bool { return m.kind == cash && p.mayHaveLost(m) }), p.repeatSlip)
	for _, m := range moves {
		if m.kind != cash || m.state == unmade {
			m.forgotten++ // It may have ended unheard, and been made again.
		}
	}
	p.takeStock(moves)
	p.settleBreaks()
}

type aBreak struct {
	ID, Kind, Payment, Payer, Payee, Cause string
	Other                                  string `json:"other_ledger"`
}

func inDoubt(b aBreak) bool { return b.Kind == "in_doubt" }

type breaks struct {
	Open, Finished bool
	Wallets        []string `json:"unfinished_wallets"`
	FromSuspense   int64    `json:"from_suspense"`
	Breaks         []aBreak
}

func (p *provider) breaks() (r breaks) {
	p.check(json.Unmarshal(p.operate("ledger breaks %s --json", p.ledger), &r))
	return r
}

func (p *provider) awaitBreaks(what string, done func(breaks) bool) {
	p.until(what, func(context.Context) error {
		r := p.breaks()
		if r.Finished && slices.ContainsFunc(r.Breaks, inDoubt) {
			_, _ = p.relay("ledger settle %s --dismiss --in-doubt", p.ledger) // If that fails they are listed again.
		}
		if !done(r) {
			p.stopIfBreached()
			return fmt.Errorf("%s reports %+v", p.ledger, r)
		}
		return nil
	})
}

func (p *provider) endDoubts() {
	p.awaitBreaks("ending what is in doubt", func(r breaks) bool { return r.Finished && !slices.ContainsFunc(r.Breaks, inDoubt) })
}

func (p *provider) listedInDoubt(m *move) bool {
	var r breaks
	p.check(json.Unmarshal(p.operate("ledger breaks %s --closed --json", p.ledger), &r))
	return slices.ContainsFunc(r.Breaks, func(b aBreak) bool { return inDoubt(b) && b.Payment == m.id })
}

// settleBreaks leaves those that are blocked to mend themselves, since every payer has been given its money again.
// A frozen payer's does not, so it settles that by name once a second member has reported it, as the guide says.
func (p *provider) settleBreaks() {
	p.awaitBreaks("settling the breaks", func(r breaks) bool {
		if !r.Finished || len(r.Wallets) > 0 {
			return false
		}
		for _, b := range r.Breaks { // One that fails is listed again.
			switch b.Kind {
			case "unpaid", "stranded", "undelivered":
				_, _ = p.relay("ledger settle %s %s", p.ledger, b.ID)
			case "blocked":
				if b.Cause == "frozen" && b.Other != "" {
					_, _ = p.relay("ledger settle %s %s", p.ledger, b.ID)
				}
			case "surplus":
				_, _ = p.relay("ledger settle %s %s --dismiss", p.ledger, b.ID)
			}
		}
		return len(r.Breaks) == 0
	})
}
