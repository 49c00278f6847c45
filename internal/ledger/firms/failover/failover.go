// Package failover is the part of a replica that chooses, while it leads, which of a firm's two nodes is active.
//
// Both must reach the ledger, and need not reach each other. The umpire chooses a waiting node only while the active one
// is silent or ails (ailing.go), so no cut can have the two take the role from each other. A wrong choice costs a restart, and never money.
//
// A lost site takes leaders and active nodes together. So a follower that misses its leader begins to judge at once, and can choose as soon as it is elected.
package failover

import (
	"log/slog"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

const (
	// leastPatience is how long an active node may take over an echo, if the ledger's bound on a round trip is less.
	leastPatience = 200 * time.Millisecond
	// queueTime is how much longer it may take while it is sending other things, behind which its answer may be waiting.
	queueTime = 800 * time.Millisecond
	// startTime is how long a chosen node has to make its link, before the other may be chosen.
	startTime = time.Second
	// relinkTime is the most that a lack of CPU excuses once a link has ended or stalled. That alone does neither.
	relinkTime = 500 * time.Millisecond
	// longestLag is for a machine whose lag is beyond what a node measures. A takeover would only add its handshakes to that machine's work.
	longestLag = 4 * node.MaxLag
	// vigilTime is how long a new leader goes on judging for nodes that have yet to stand by with it.
	vigilTime = time.Second
	// longestVigil is several elections. Without a leader for longer, every replica would be sounding every node, on lines that may be full.
	longestVigil = 3 * time.Second
)

// An Umpire counts time in ticks, so that a leader which was paused blames nobody.
type Umpire struct {
	// Behind is how far this replica's clock is behind the time in its log.
	Behind time.Duration

	out     *node.Outbox
	tick    time.Duration
	byName  map[string]*post
	posts   []*post
	leads   bool
	machine machine
	ticks   int
	missed  time.Duration // For how long the leader has been.
	vigil   time.Duration // What is left of vigilTime.
	slow    time.Duration // A round trip that does harm.
	lag     time.Duration // As of the last tick.
}

// A post is one member that has two nodes.
type post struct {
	member  string
	served  bool     // An active node has spoken, or been chosen, since we started.
	linked  []string // Its nodes that wait, and have spoken on their present links.
	waiting []string // Those that stand by in this term, the latest last.
	// Since the active one last said anything, and since it last showed that it hears us. Each is rounded up to a tick.
	silence, deafness time.Duration
	downs             int  // How often its link has failed in that silence.
	stalled           bool // Its machine has acknowledged nothing either, which no lack of CPU would explain.
	// witness is a waiting node that has answered us since the active one became suspect. Without one, the fault may be ours.
	witness   string
	condemned bool          // The witness would have been chosen at the last tick, had it stood by.
	starting  time.Duration // What is left of the last chosen node's startTime.
	awaited   string        // That node, until an active one is heard. If it cannot take over it stands by again, and its partner comes first.

	ailment
	losses losses
	settle time.Duration // What is left of settleTime.
	rest   time.Duration // What is left of restTime.
	ousted bool          // The last node to be replaced may only have been short of CPU.
}

// New returns an umpire whose Tick is called at some period.
func New(out *node.Outbox, tick time.Duration) *Umpire {
	return &Umpire{out: out, tick: tick, byName: map[string]*post{}}
}

// Begin is for each new term, and the start or end of our leading in it.
func (u *Umpire) Begin(leads bool) {
	if u.leads = leads; leads {
		u.missed = 0
	}
	for _, p := range u.posts {
		p.waiting = nil
	}
}

// Follow is for each tick in which the replica does not lead.
func (u *Umpire) Follow(missesLeader bool) {
	if u.vigil, u.missed = 0, u.missed+u.tick; !missesLeader {
		u.missed = 0
	} else if u.missed <= longestVigil {
		u.vigil = vigilTime
	}
}

// Step takes every input from a member.
func (u *Umpire) Step(now protocol.Instant, from *config.Member, input any) {
	if from.For != "" {
		u.hearWaiting(now, u.post(from.For), from.Name, input)
	} else if from.Standby != "" {
		u.hearActive(now, u.post(from.Name), input)
	}
}

// HearLink takes an input that is a link's word about a member, and not the member's own. It reports whether it was one.
func (u *Umpire) HearLink(directory *config.Directory, from string, input any) bool {
	switch m := input.(type) {
	case node.Refused:
		u.Refused(from)
	case node.Stalled:
		if member := directory.Member(from); m.Lossy && member != nil {
			u.Lossy(member)
		}
		if p := u.byName[from]; m.Between && p != nil {
			p.stalled = false
		} else {
			u.Stalled(from)
		}
	default:
		return false
	}
	return true
}

// Stalled takes a link's word that a member's machine is not acknowledging what it is sent.
func (u *Umpire) Stalled(member string) {
	if p := u.byName[member]; p != nil && p.silence > 0 {
		p.stalled = true
	}
}

func (u *Umpire) post(member string) *post {
	p := u.byName[member]
	if p == nil {
		p = &post{member: member, starting: -longestLag}
		u.byName[member], u.posts = p, append(u.posts, p)
	}
	return p
}

func (p *post) strike(node string) {
	if p.waiting, p.linked = without(p.waiting, node), without(p.linked, node); p.witness == node {
		p.witness = ""
	}
	if p.relief == node {
		p.relief = ""
	}
}

func without(nodes []string, node string) []string {
	return slices.DeleteFunc(nodes, func(name string) bool { return name == node })
}

// next is the node that stood by last, unless that has just been chosen in vain and there is another.
func (p *post) next() string {
	if last := p.waiting[len(p.waiting)-1]; last != p.awaited {
		return last
	}
	return p.waiting[0]
}

// candidates are the nodes that stand by, or may soon.
func (u *Umpire) candidates(p *post) []string {
	if len(p.waiting) == 0 && u.vigil > 0 {
		return p.linked
	}
	return p.waiting
}

func (u *Umpire) hearWaiting(now protocol.Instant, p *post, from string, input any) {
	if !slices.Contains(p.linked, from) {
		p.linked = append(p.linked, from)
	}
	switch m := input.(type) {
	case node.Down:
		p.strike(from)
	case *protocol.StandBy:
		if u.leads && p.condemned && p.witness == from && u.suspects(p) {
			u.oust(now, p, from)
		} else if u.leads {
			p.waiting, p.silence = append(without(p.waiting, from), from), max(p.silence, u.tick)
			u.out.Send(p.member, &protocol.Echo{})
		}
	case *protocol.Echo:
		u.examineWaiting(now, p, from, m)
		if u.suspects(p) && slices.Contains(u.candidates(p), from) && (p.witness == "" || from != p.awaited) {
			p.witness = from
		}
	}
}

func (u *Umpire) hearActive(now protocol.Instant, p *post, input any) {
	if m, ok := input.(*protocol.Echo); ok && len(p.waiting) > 0 {
		u.examineActive(now, p, m)
	}
	if _, down := input.(node.Down); !down {
		p.served = true
	}
	switch input.(type) {
	case node.Down:
		// A link may end for many reasons. If it cannot be made again, nothing listens at either address.
		if p.downs++; len(p.waiting) > 0 && p.downs == 1 {
			u.out.Send(p.member, &protocol.Echo{})
		} else if len(p.waiting) > 0 && !u.mayYetListen(p) && !p.losses.shared() {
			u.choose(now, p, p.next())
		}
	case *protocol.HandOver:
		if u.out.Send(p.member, &protocol.HandOver{Taken: len(p.waiting) > 0}); len(p.waiting) > 0 {
			u.choose(now, p, p.next())
		}
	case *protocol.Echo, *protocol.Taken: // Only answers get this far.
		p.silence, p.deafness, p.downs, p.stalled, p.awaited = 0, 0, 0, false, ""
	default:
		p.silence, p.downs, p.stalled, p.awaited = 0, 0, false, ""
	}
}

// suspects reports whether the active node has left an echo unanswered for a tick, or has long answered none.
func (u *Umpire) suspects(p *post) bool { return p.silence > u.tick || p.deafness > queueTime }

// Tick sounds each active node that has been quiet for a whole tick, and replaces those that have not answered.
// The lag is how long a node on this machine may be waiting for a CPU.
func (u *Umpire) Tick(now protocol.Instant, bounds protocol.Bounds, lag time.Duration) {
	usual, starved := max(2*bounds.Message, leastPatience), lag >= node.MaxLag/2 // A starved machine may drop packets too.
	if lag >= node.MaxLag {
		lag = longestLag
	}
	u.lag, u.ticks = lag, u.ticks+1
	u.machine.tick(u.tick)
	u.slow = usual*3/4 + lag/16 + max(lag-node.MaxLag/2, 0) // A machine that is merely full excuses little.
	for _, p := range u.posts {
		patience := usual
		p.losses.tick(u.tick)
		p.settle = max(p.settle-u.tick, 0)
		switch p.condemned = false; {
		case u.settling(p) && u.machine.mayChurn(p):
			patience += max(lag, settlePatience)
		case p.losses.shared():
			patience += max(lag, lossTime)
		case u.settling(p):
			patience += max(lag, busyPatience)
		case p.stalled && !starved && u.vigil > 0: // It has gone with the last leader.
		case p.stalled && !starved, p.downs > 0: // It may yet come by another link, or by a detour.
			patience += min(lag, relinkTime)
		default:
			patience += lag
		}
		if p.starting = max(p.starting-u.tick, -longestLag); !u.suspects(p) {
			p.witness = ""
		}
		relief := u.tickAilment(p)
		switch gone := p.silence > patience || p.deafness > patience+queueTime; {
		case len(u.candidates(p)) == 0:
			if p.silence, p.deafness, p.stalled = 0, 0, false; !u.leads {
				p.downs = 0 // A follower may never hear that a link is back.
			}
			continue
		case gone && p.witness != "" && p.starting+lag <= 0:
			if p.condemned = true; slices.Contains(p.waiting, p.witness) {
				u.oust(now, p, p.witness)
			} else {
				u.sound(now, p)
			}
		case slices.Contains(p.waiting, relief):
			if p.trip > 0 {
				p.rest = restTime
			}
			u.oust(now, p, relief)
		case p.silence > 0 || p.deafness > queueTime/4 || p.harm > 0:
			u.sound(now, p)
		}
		p.silence, p.deafness = p.silence+u.tick, p.deafness+u.tick
		if !u.leads && p.witness == "" { // It may be we who are cut off.
			p.silence, p.deafness = min(p.silence, 2*u.tick), min(p.deafness, 2*u.tick)
		}
	}
	u.vigil = max(u.vigil-u.tick, 0)
}

func (u *Umpire) sound(now protocol.Instant, p *post) {
	if !u.spares(p.losses.shared()) {
		u.out.Send(p.member, echo(now))
	}
	if (u.suspects(p) || p.harm > 0) && !u.spares(p.losses.waiting > 0) {
		for _, name := range u.candidates(p) {
			u.out.Send(name, echo(now))
		}
	}
}

// oust replaces a node that has neither gone nor asked to, as far as we know.
func (u *Umpire) oust(now protocol.Instant, p *post, node string) {
	ousted := p.served && !p.stalled
	u.choose(now, p, node)
	p.ousted = ousted
}

func (u *Umpire) choose(now protocol.Instant, p *post, node string) {
	slog.Info("telling a node to take over", "node", node,
		"silence", p.silence, "deafness", p.deafness, "failed_links", p.downs, "stalled", p.stalled, "ailing", p.harm >= mostHarm, "lag", u.lag.Round(u.tick))
	u.out.Send(node, &protocol.TakeOver{Now: now, Relieves: p.served})
	p.strike(node)
	*p = post{member: p.member, served: true, linked: p.linked, waiting: p.waiting, starting: startTime, settle: settleTime, awaited: node, rest: p.rest, losses: losses{p.losses.waiting, p.losses.active}}
}
