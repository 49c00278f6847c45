package directory

import (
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

	maxFirms = 1 << 13 // Beyond this, only the directory's file can add one.
	pageSize = 64      // The firms in one message.

	// A peer's comparisons are counted in signatures, and apart from them, so is what it has us check in vain.
	// It may save up for the largest page.
	workRate     = 100
	workBurst    = 2 * pageSize * (maxGrants + 2)
	namesPerWork = 16
	regularCost  = int(CompareEvery / time.Second)

	// Every node reloads for each entry, so a firm may have five taken at once, and then one every 10 s.
	entryCost  = 10
	entryBurst = 5 * entryCost
	// The keeper may have one new firm taken a second.
	admissionBurst = 1024
)

// Gossip spreads entries. Peers exchange digests when a link comes up and when either has news, and
// are otherwise silent, since a link loses nothing without saying so.
type Gossip struct {
	held  *Register
	send  func(to string, m wire.Value)
	peers map[string]protocol.Hash // The last digest of each that has spoken on its present link.
	next  protocol.Instant         // When to compare again. Zero if all agree.

	work, vain, entries, admissions flow.Limit
	// Other firms' news can use up an honest peer's work, so its list is also answered once in each CompareEvery.
	regular flow.Limit
}

// NewGossip starts from what a node holds.
func NewGossip(held *Register, send func(to string, m wire.Value)) *Gossip {
	return &Gossip{
		held: held, send: send, peers: map[string]protocol.Hash{}, work: flow.Limit{PerSecond: workRate, Burst: workBurst},
		vain: flow.Limit{PerSecond: workRate, Burst: workBurst}, regular: flow.Limit{PerSecond: 1, Burst: regularCost},
		entries: flow.Limit{PerSecond: 1, Burst: entryBurst}, admissions: flow.Limit{PerSecond: 1, Burst: admissionBurst},
	}
}

// Held is the latest register.
func (g *Gossip) Held() *Register { return g.held }

// Lost notes the end of a link.
func (g *Gossip) Lost(peer string) { delete(g.peers, peer) }

// Hear is shown every message from a peer, and reports whether it was for the directory.
func (g *Gossip) Hear(now protocol.Instant, from string, message any) bool {
	if _, known := g.peers[from]; !known {
		g.peers[from] = protocol.Hash{}
		g.compare(now, from)
	}
	switch m := message.(type) {
	case *protocol.Compare:
		g.compared(now, from, m)
	case *protocol.Directory:
		if g.Take(now, from, m) {
			g.send(from, &g.held.listing) // For the next page.
		}
	default:
		return false
	}
	return true
}

func cost(m *protocol.Directory) (signatures int) {
	for i := range m.Entries {
		signatures += 1 + len(m.Entries[i].Grants)
	}
	return 1 + signatures + len(m.Admissions)
}

func (g *Gossip) compare(now protocol.Instant, peer string) {
	g.send(peer, &protocol.Compare{Digest: g.held.listing.Digest})
	g.compareLater(now)
}

func (g *Gossip) compareLater(now protocol.Instant) {
	if g.next == 0 {
		g.next = now.Add(CompareEvery)
	}
}

func (g *Gossip) compared(now protocol.Instant, from string, m *protocol.Compare) {
	ours := &g.held.listing
	g.peers[from] = m.Digest
	if m.Digest == ours.Digest {
		return
	}
	g.compareLater(now)
	if len(m.Names) != len(m.Serials) {
		return
	}
	if !g.work.Allow(now, from, 1+(len(ours.Names)+len(m.Names))/namesPerWork) && (len(m.Names) == 0 || !g.regular.Allow(now, from, regularCost)) {
		return
	}
	if len(m.Names) == 0 {
		g.send(from, ours)
	} else if lacking := later(ours, m); len(lacking) > 0 {
		// The pages take turns, since the peer may go on lacking a whole page of hostile firms.
		pages := slices.Collect(slices.Chunk(lacking, pageSize))
		page := g.held.some(pages[int64(now)/CompareEvery.Microseconds()%int64(len(pages))])
		g.work.Charge(now, from, cost(page)/namesPerWork)
		g.send(from, page)
	}
}

// later returns the names whose entries are later in one list than in another.
func later(ours, theirs *protocol.Compare) (names []string) {
	for i, name := range ours.Names {
		if at, found := slices.BinarySearch(theirs.Names, name); !found || theirs.Serials[at] < ours.Serials[i] {
			names = append(names, name)
		}
	}
	return names
}

// Take keeps what is good in a peer's news, passes that on, and reports whether there was any.
// What comes faster than its firm's limit is left for a later comparison.
func (g *Gossip) Take(now protocol.Instant, from string, m *protocol.Directory) bool {
	var news protocol.Directory
	for _, a := range m.Admissions {
		held := g.held.firms[a.Name].Admission
		room := len(g.held.firms)+len(news.Admissions) < maxFirms && g.admissions.Wait(now, "", 1+len(news.Admissions)) == 0
		if held == nil && room || held != nil && held.Identity != a.Identity {
			news.Admissions = append(news.Admissions, a)
		}
	}
	for _, e := range m.Entries {
		held := g.held.firms[e.Name].Entry
		if held == nil || g.held.IsNews(&e) && g.entries.Wait(now, e.Name, entryCost) == 0 && check(&e) == nil && follows(&e, held) == nil {
			news.Entries = append(news.Entries, e)
		}
	}
	if len(news.Admissions)+len(news.Entries) == 0 || g.vain.Wait(now, from, cost(&news)) > 0 {
		return false
	}
	next, err := g.held.With(&news, Peer)
	taken := later(&next.listing, &g.held.listing)
	if from != "" { // A handshake has paid for itself.
		g.vain.Charge(now, from, 1+cost(&news)-cost(&protocol.Directory{Entries: next.some(taken).Entries}))
	}
	if errors.Is(err, protocol.NameTaken) {
		slog.Error("the directory's keeper has given one name to two identities", "from", from, "cause", err)
	} else if err != nil {
		slog.Debug("refused some of a peer's directory", "from", from, "cause", err)
	}
	if next == g.held {
		return false
	}
	// Only what is genuine is charged to its signer, or a forger could hold up a firm's revocation.
	g.admissions.Charge(now, "", len(next.firms)-len(g.held.firms))
	for _, name := range taken {
		g.entries.Charge(now, name, entryCost)
	}
	g.Adopt(now, next)
	return true
}

// Adopt moves to a later register. The peers that agreed with the old one are sent the difference at once.
func (g *Gossip) Adopt(now protocol.Instant, next *Register) {
	was := &g.held.listing
	g.held = next
	names := later(&next.listing, was)
	if len(names) == 0 {
		return
	}
	news := next.some(names[:min(len(names), pageSize)])
	for _, peer := range slices.Sorted(maps.Keys(g.peers)) {
		if g.peers[peer] == was.Digest {
			g.send(peer, news)
		}
		g.compare(now, peer)
	}
}

// Ready ends a round, and returns when it next wants one, or zero.
func (g *Gossip) Ready(now protocol.Instant) protocol.Instant {
	if g.next != 0 && (now >= g.next || g.next.Sub(now) > CompareEvery) { // The clock may have been set back.
		g.next = 0
		for _, peer := range slices.Sorted(maps.Keys(g.peers)) {
			if g.peers[peer] != g.held.listing.Digest {
				g.send(peer, &g.held.listing)
				g.compareLater(now)
			}
		}
	}
	return g.next
}
