package directory

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/flow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	// CompareEvery is how often a node compares again with a peer that it does not know to agree with it.
	CompareEvery = 10 * time.Second

	// IntroduceEvery is how often a firm can go on changing keys without its nodes being refused.
	IntroduceEvery = time.Second

	maxFirms = 1 << 13 // Beyond this, only the directory's file can add one.
	pageSize = 64      // The firms in one message.

	// A peer's comparisons are counted in signatures, and apart from them, so is what it has us check in vain.
	// It may save up for the largest page.
	workRate     = 100
	workBurst    = 2 * pageSize * (maxGrants + 2)
	namesPerWork = 16
	regularCost  = int(CompareEvery / time.Second)

	// What a peer lacks when its link comes up is all sent once, from an allowance that repeats cannot use up.
	// That pays for the largest directory, in nine rounds a second apart, and fills again in three minutes.
	backlogBurst = maxFirms * (maxGrants + 3) / namesPerWork
	backlogRound = backlogBurst / 9
	backlogEvery = time.Second

	// Every node reloads for each entry, so a firm may have five taken at once, and then one every 10 s.
	entryCost  = 10
	entryBurst = 5 * entryCost
	// Anyone can use that up by replaying old entries. So a node also takes the first of a firm that each peer brings
	// in an hour, which from an honest peer is the latest. Counted in seconds.
	firstCost = 3600
	// A node with a new key has no link until its entry is taken, so handshakes have an allowance of their own.
	introductionBurst = maxNodes
	// The keeper may have one new firm taken a second.
	admissionBurst = 1024
)

// Gossip spreads entries. Peers exchange digests when a link comes up and when either has news, and
// are otherwise silent, since a link loses nothing without saying so.
type Gossip struct {
	held  *Register
	send  func(to string, m wire.Value)
	peers map[string]digests // The last of each that has spoken on its present link.
	next  protocol.Instant   // When to compare again. Zero if all agree.

	covered map[string]bool // The peers that Covered has yet to return.
	// expelled has, for each peer, the firms that it has shown as expelled and that are not held. Their admissions may be a former keeper's, which can never be taken.
	expelled map[string][]string

	// waiting has the latest genuine entry of each firm that came beyond its allowances. It gets the firm's next turn.
	waiting map[string]protocol.Entry
	turn    protocol.Instant // The earliest of those turns. Zero if none is awaited.

	// backlogs has the pages that each peer is still owed. One that has had its first offer on its present link is in it, even with none.
	backlogs    map[string][]page
	backlogTurn protocol.Instant // Zero if none are owed.
	backlog     flow.Limit

	// A peer that is linked is sent each change for nothing, and so is one that comes back. Changes are numbered from 1.
	changes uint64
	changed map[string]uint64    // Each firm's latest.
	offered map[string][2]uint64 // The latest at the first offers on a peer's last two links, in order.

	sweeps    map[string]*sweep // Those under way, each on its peer's present link.
	confirmed map[string]place  // How far each peer has confirmed any.
	swept     uint64            // The number of the latest page of any.
	forgetful map[string]bool   // The peers that have started again since they confirmed a page.
	resweeps  flow.Limit        // How often each of those is believed.
	sweepers  map[string]bool   // The peers to which this process has confirmed a page.

	// A peer's allowances: for comparisons; for changes and for newcomers that we check in vain; for entries that must wait.
	work, vain, unwanted, early flow.Limit
	// A firm's allowances, and the keeper's.
	entries, firsts, introductions, admissions flow.Limit
	// Other firms' news can use up an honest peer's work, so its list is also answered once in each CompareEvery.
	regular flow.Limit
}

// digests are those of a peer's Compare.
type digests struct{ entries, revoked protocol.Hash }

func (d digests) agree(ours digests) bool {
	return d.entries == ours.entries && (d.revoked == ours.revoked || d.revoked == protocol.Hash{})
}

// A page is some firms' entries, or else their rivals.
type page struct {
	names  []string
	rivals bool
	free   bool // No allowance pays for it.
}

// NewGossip starts from what a node holds.
func NewGossip(held *Register, send func(to string, m wire.Value)) *Gossip {
	work := flow.Limit{PerSecond: workRate, Burst: workBurst}
	seconds := func(burst int) flow.Limit { return flow.Limit{PerSecond: 1, Burst: burst} }
	return &Gossip{
		held: held, send: send, peers: map[string]digests{}, covered: map[string]bool{}, expelled: map[string][]string{}, waiting: map[string]protocol.Entry{},
		backlogs: map[string][]page{}, backlog: flow.Limit{PerSecond: workRate, Burst: backlogBurst},
		changed: map[string]uint64{}, offered: map[string][2]uint64{}, sweeps: map[string]*sweep{}, confirmed: map[string]place{},
		forgetful: map[string]bool{}, resweeps: seconds(resweepBurst), sweepers: map[string]bool{},
		work: work, vain: work, unwanted: work, early: work, regular: seconds(regularCost),
		entries: seconds(entryBurst), firsts: seconds(firstCost), introductions: seconds(introductionBurst), admissions: seconds(admissionBurst),
	}
}

// Held is the latest register.
func (g *Gossip) Held() *Register { return g.held }

// Differs reports whether a message is a peer's comparison that shows other entries than those held.
func (g *Gossip) Differs(message any) bool {
	m, ok := message.(*protocol.Compare)
	return ok && m.Digest != g.held.digests.entries
}

// Covered returns the peers that have been found, since the last call, to list no firm that Held lacks, other than expelled ones.
func (g *Gossip) Covered() []string {
	if len(g.covered) == 0 {
		return nil
	}
	defer clear(g.covered)
	return slices.Sorted(maps.Keys(g.covered))
}

// Lost notes the end of a link.
func (g *Gossip) Lost(peer string) {
	delete(g.peers, peer)
	delete(g.expelled, peer)
	delete(g.backlogs, peer)
	delete(g.sweeps, peer)
}

// Ask starts a comparison with a member to which there may be no link.
func (g *Gossip) Ask(now protocol.Instant, member string) {
	if _, linked := g.peers[member]; !linked {
		g.compare(now, member)
	}
}

// Hear is shown every message from a peer, and reports whether it was for the directory.
func (g *Gossip) Hear(now protocol.Instant, from string, message any) bool {
	if _, known := g.peers[from]; !known {
		g.peers[from] = digests{}
		g.compare(now, from)
		g.showExpulsions(from)
	}
	switch m := message.(type) {
	case *protocol.Compare:
		g.compared(now, from, m)
	case *protocol.Directory:
		g.Take(now, from, m)
		g.answerExpulsions(from, m.Admissions)
	case *protocol.PageSent:
		g.sweepers[from] = true
		g.send(from, &protocol.PageHeard{Page: m.Page})
	case *protocol.PageHeard:
		g.heard(from, m.Page)
	default:
		return false
	}
	return true
}

// showExpulsions has a peer tell us of any that the keeper has undone. No digest would, since those cover only entries.
func (g *Gossip) showExpulsions(peer string) {
	for page := range slices.Chunk(g.held.expulsions, pageSize) {
		g.send(peer, &protocol.Directory{Admissions: page})
	}
}

func (g *Gossip) answerExpulsions(peer string, theirs []protocol.Admission) {
	if undone := g.held.readmissions(theirs[:min(len(theirs), pageSize)]); len(undone) > 0 {
		g.send(peer, &protocol.Directory{Admissions: undone})
	}
}

// readmissions returns what the register holds that undoes any of some expulsions.
func (r *Register) readmissions(expulsions []protocol.Admission) (undone []protocol.Admission) {
	for i := range expulsions {
		if a := r.Firm(expulsions[i].Name).Admission; readmits(a, &expulsions[i]) {
			undone = append(undone, *a)
		}
	}
	return undone
}

func cost(m *protocol.Directory) (signatures int) {
	for i := range m.Entries {
		signatures += 1 + len(m.Entries[i].Grants)
	}
	return 1 + signatures + len(m.Admissions)
}

func (g *Gossip) compare(now protocol.Instant, peer string) {
	g.send(peer, &protocol.Compare{Digest: g.held.digests.entries, Revoked: g.held.digests.revoked})
	g.compareLater(now)
}

func (g *Gossip) compareLater(now protocol.Instant) {
	if g.next == 0 {
		g.next = now.Add(CompareEvery)
	}
}

func (g *Gossip) compared(now protocol.Instant, from string, m *protocol.Compare) {
	g.peers[from] = digests{m.Digest, m.Revoked}
	if m.Digest == g.held.digests.entries {
		g.covered[from] = true
	}
	if g.peers[from].agree(g.held.digests) {
		return
	}
	g.compareLater(now)
	if len(m.Names) != len(m.Serials) || len(m.Marks) != 0 && len(m.Marks) != len(m.Names) {
		return
	}
	ours := g.held.listing()
	if !g.work.Allow(now, from, 1+(len(ours.Names)+len(m.Names))/namesPerWork) && (len(m.Names) == 0 || !g.regular.Allow(now, from, regularCost)) {
		return
	}
	if len(m.Names) == 0 {
		g.sendListing(from)
		return
	}
	// Digests are not enough, since a two-faced firm can keep them apart for ever.
	lacked := func(name string) bool {
		return !hasEntry(g.held.summary(name)) && !slices.Contains(g.expelled[from], name)
	}
	if !slices.ContainsFunc(m.Names, lacked) {
		g.covered[from] = true
	}
	if lacking := later(ours, m); len(lacking) > 0 {
		g.offer(now, from, lacking)
	}
}

// offer sends a peer as many pages as its allowance pays for, and at least one. It cannot stop at
// one, and the pages take turns at being first, since the peer may go on lacking hostile firms for ever.
func (g *Gossip) offer(now protocol.Instant, peer string, lacking []string) {
	_, offered := g.backlogs[peer]
	var missed []page
	rest := lacking
	if !offered {
		missed, rest = g.missed(now, peer, lacking)
	}
	pages := g.pages(now, rest)
	for debt := time.Duration(0); debt == 0 && len(pages) > 0; pages = pages[1:] {
		debt = g.work.Charge(now, peer, g.sendPage(peer, pages[0]))
	}
	if len(pages) > 0 {
		g.beginSweep(now, peer, lacking)
	}
	if offered {
		return
	}
	pages = slices.Concat(missed, pages)
	g.backlogs[peer] = nil
	if len(pages) > 0 {
		g.backlogs[peer], g.backlogTurn = pages, cmp.Or(g.backlogTurn, now.Add(backlogEvery))
	}
}

// missed parts what a peer lacks on a new link into the pages that have changed lately, and the other names. So entries that it
// has already refused cannot hold up a revocation. It goes back two links, since the last may have ended before its offer arrived.
func (g *Gossip) missed(now protocol.Instant, peer string, lacking []string) (pages []page, rest []string) {
	before, known := g.offered[peer]
	if !known {
		before = [2]uint64{g.changes, g.changes} // Its allowance is full.
	}
	g.offered[peer] = [2]uint64{before[1], g.changes}
	var changed []string
	for _, name := range lacking {
		if g.changed[name] > before[0] {
			changed = append(changed, name)
		} else {
			rest = append(rest, name)
		}
	}
	pages = g.pages(now, changed)
	for i := range pages {
		pages[i].free = true
	}
	return pages, rest
}

// pages returns those of some firms' entries, and then those of their rivals.
func (g *Gossip) pages(now protocol.Instant, names []string) []page {
	forked := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return g.held.branchesOf(name) == nil })
	return slices.Concat(inTurn(now, names, false), inTurn(now, forked, true))
}

// inTurn returns the pages of some firms, from the one whose turn it is to be first.
func inTurn(now protocol.Instant, names []string, rivals bool) (pages []page) {
	for some := range slices.Chunk(names, pageSize) {
		pages = append(pages, page{names: some, rivals: rivals})
	}
	first := int(int64(now) / CompareEvery.Microseconds() % int64(max(len(pages), 1)))
	return slices.Concat(pages[first:], pages[:first])
}

// sendPage returns the work of it.
func (g *Gossip) sendPage(peer string, p page) (work int) {
	messages := g.held.rivals(p.names)
	if !p.rivals {
		messages = []*protocol.Directory{g.held.some(p.names)}
	}
	for _, m := range messages {
		g.send(peer, m)
		work += cost(m) / namesPerWork
	}
	return work
}

// sendBacklogs goes on with first offers. No list shows which of the entries that a peer lacks is an honest firm's revocation.
func (g *Gossip) sendBacklogs(now protocol.Instant) {
	if !due(now, g.backlogTurn) {
		return
	}
	g.backlogTurn = 0
	for _, peer := range slices.Sorted(maps.Keys(g.backlogs)) {
		pages := g.backlogs[peer]
		more := func() bool { return len(pages) > 0 && (pages[0].free || g.backlog.Wait(now, peer, 0) == 0) }
		for sent := 0; sent < backlogRound && more(); pages = pages[1:] {
			work := g.sendPage(peer, pages[0])
			if !pages[0].free {
				g.backlog.Charge(now, peer, work)
			}
			sent += work
		}
		g.backlogs[peer] = nil
		if more() {
			g.backlogs[peer], g.backlogTurn = pages, now.Add(backlogEvery)
		}
	}
}

// later returns the names whose entries are later in one list than in another, or may revoke a key that the other's do not.
func later(ours, theirs *protocol.Compare) (names []string) {
	for i, name := range ours.Names {
		at, found := slices.BinarySearch(theirs.Names, name)
		if !found || theirs.Serials[at] < ours.Serials[i] || len(theirs.Marks) > 0 && ours.Marks[i] != 0 && ours.Marks[i] != theirs.Marks[at] {
			names = append(names, name)
		}
	}
	return names
}

// Take keeps what is good in a peer's news, and passes that on. From is empty for the entry in a handshake.
func (g *Gossip) Take(now protocol.Instant, from string, m *protocol.Directory) {
	g.takeWaiting(now)
	changes, newcomers := new(protocol.Directory), &protocol.Directory{Admissions: g.newAdmissions(now, m.Admissions)}
	for _, e := range m.Entries {
		switch held := g.held.Firm(e.Name).Entry; {
		case held == nil:
			newcomers.Entries = append(newcomers.Entries, e)
		case e.Identity != held.Identity:
		case !g.held.IsNews(&e) || CheckNext(&e, held) != nil:
			// A rival that comes out of turn is offered again, since the marks go on differing.
			if g.held.isRival(&e) && g.hasRoom(now, from, e.Name) {
				changes.Entries = append(changes.Entries, e)
			}
		case g.hasRoom(now, from, e.Name):
			changes.Entries = append(changes.Entries, e)
		case e.Serial > g.waiting[e.Name].Serial && g.early.Allow(now, from, 1) && g.held.signedBy(&e):
			g.waiting[e.Name] = e
			g.awaitTurn(now, e.Name)
		}
	}
	// An honest peer may go on offering newcomers that we refuse. That must not hold up the revocations that it brings.
	g.take(now, from, changes, &g.vain)
	g.take(now, from, newcomers, &g.unwanted)
	g.noteExpelled(from, m.Admissions)
}

// noteExpelled takes a peer's word, since that bears only on whether this peer is covered.
func (g *Gossip) noteExpelled(from string, admissions []protocol.Admission) {
	const most = 256
	for _, a := range admissions {
		names := g.expelled[from]
		if !a.Admitted && g.held.Firm(a.Name).Entry == nil && len(a.Name) <= protocol.MaxName && len(names) < most && !slices.Contains(names, a.Name) {
			g.expelled[from] = append(names, a.Name)
		}
	}
}

// take checks some news, if the peer's allowance for what is checked in vain would cover it all.
func (g *Gossip) take(now protocol.Instant, from string, news *protocol.Directory, vain *flow.Limit) {
	if len(news.Admissions)+len(news.Entries) == 0 || vain.Wait(now, from, cost(news)) > 0 {
		return
	}
	next, err := g.held.With(news, Peer)
	taken := later(next.listing(), g.held.listing())
	if from != "" { // A handshake has paid for itself.
		kept := new(protocol.Directory)
		for _, name := range taken {
			signed := next.Signed(name)
			kept.Entries = append(kept.Entries, signed[len(signed)-1])
		}
		vain.Charge(now, from, 1+cost(news)-cost(kept))
	}
	if errors.Is(err, protocol.NameTaken) {
		slog.Error("the directory's keeper has given one name to two identities", "from", from, "cause", err)
	} else if err != nil {
		slog.Debug("refused some of a peer's directory", "from", from, "cause", err)
	}
	// Only what is genuine is charged to its signer, or a forger could hold up a firm's revocation.
	g.admissions.Charge(now, "", next.count-g.held.count)
	for _, name := range taken {
		limit, bucket, tokens := g.ownAllowance(from, name)
		limit.Allow(now, bucket, tokens)
		g.entries.Allow(now, name, entryCost)
	}
	g.Adopt(now, next)
}

// newAdmissions picks those that are worth checking. Of those that give a name to a second identity, one is enough for the log.
func (g *Gossip) newAdmissions(now protocol.Instant, offered []protocol.Admission) []protocol.Admission {
	var fresh, rival []protocol.Admission
	for _, a := range offered {
		switch held := g.held.Firm(a.Name).Admission; {
		case held == nil && g.held.crowd(&a)+len(fresh) < maxFirms && g.admissions.Wait(now, "", 1+len(fresh)) == 0:
			fresh = append(fresh, a)
		case readmits(&a, held):
			fresh = append(fresh, a)
		case held != nil && held.Identity != a.Identity && rival == nil:
			rival = append(rival, a)
		}
	}
	return append(fresh, rival...)
}

// crowd counts the firms that could keep out a peer's new one. Expelling firms makes room for members, but not for more expulsions.
func (r *Register) crowd(a *protocol.Admission) int {
	if a.Admitted {
		return r.count - len(r.expulsions)
	}
	return r.count
}

// hasRoom reports whether a firm's entry can be taken now.
func (g *Gossip) hasRoom(now protocol.Instant, from, firm string) bool {
	limit, bucket, tokens := g.ownAllowance(from, firm)
	return g.entries.Wait(now, firm, entryCost) == 0 || limit.Wait(now, bucket, tokens) == 0
}

// ownAllowance is the one for a firm's entries that no other peer can use up.
func (g *Gossip) ownAllowance(from, firm string) (limit *flow.Limit, bucket string, tokens int) {
	if from == "" {
		return &g.introductions, firm, int(IntroduceEvery / time.Second)
	}
	return &g.firsts, from + " " + firm, firstCost
}

func (g *Gossip) awaitTurn(now protocol.Instant, firm string) {
	turn := now.Add(g.entries.Wait(now, firm, entryCost)) + 1 // Rounded up.
	if g.turn == 0 || turn < g.turn {
		g.turn = turn
	}
}

// takeWaiting takes the entries whose firms have earned another turn.
func (g *Gossip) takeWaiting(now protocol.Instant) {
	if !due(now, g.turn) {
		return
	}
	g.turn = 0
	var news protocol.Directory
	for _, name := range slices.Sorted(maps.Keys(g.waiting)) {
		switch e := g.waiting[name]; {
		case !g.held.IsNews(&e):
			delete(g.waiting, name)
		case g.entries.Allow(now, name, entryCost):
			news.Entries = append(news.Entries, e)
			delete(g.waiting, name)
		default:
			g.awaitTurn(now, name)
		}
	}
	if len(news.Entries) > 0 {
		next, _ := g.held.With(&news, Peer) // A firm that has signed a bad entry has wasted its own turn.
		g.Adopt(now, next)
	}
}

// due reports whether a timer is set and has run out. None is set for longer than CompareEvery, unless the clock was set back.
func due(now, timer protocol.Instant) bool {
	return timer != 0 && (now >= timer || timer.Sub(now) > CompareEvery+time.Second)
}

// Adopt moves to a later register, and sends every peer the difference at once. That
// includes peers that disagree with it, since a two-faced firm can make two nodes do so for ever.
func (g *Gossip) Adopt(now protocol.Instant, next *Register) {
	was := g.held
	if g.held = next; next == was {
		return
	}
	for page := range slices.Chunk(next.readmissions(was.expulsions), pageSize) {
		for _, peer := range slices.Sorted(maps.Keys(g.peers)) {
			g.send(peer, &protocol.Directory{Admissions: page})
		}
	}
	names := later(next.listing(), was.listing())
	if len(names) == 0 {
		return
	}
	g.changes++
	for _, name := range names {
		g.changed[name] = g.changes
	}
	names = names[:min(len(names), pageSize)]
	news, rivals := next.some(names), next.rivals(names)
	for _, peer := range slices.Sorted(maps.Keys(g.peers)) {
		g.send(peer, news)
		for _, m := range rivals {
			g.send(peer, m)
		}
		g.compare(now, peer)
		if g.peers[peer].entries == next.digests.entries { // It will not answer, since it agrees.
			g.covered[peer] = true
		}
	}
}

// Ready ends a round, in which Held may change. It returns when it next wants one, or zero.
func (g *Gossip) Ready(now protocol.Instant) protocol.Instant {
	g.takeWaiting(now)
	g.sendBacklogs(now)
	if due(now, g.next) {
		g.next = 0
		for _, peer := range slices.Sorted(maps.Keys(g.peers)) {
			if !g.peers[peer].agree(g.held.digests) {
				g.sendListing(peer)
				g.compareLater(now)
			}
		}
	}
	return sooner(g.next, sooner(g.turn, g.backlogTurn))
}

// sooner takes zero for never.
func sooner(a, b protocol.Instant) protocol.Instant {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
