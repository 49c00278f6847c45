package ledger

import (
	"bytes"
	"errors"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/replication"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A ledger cannot wait for all its callers, since one is always down, and a quorum of them may have seen nothing. So a leader also
// lodges its heads with a few notaries, of which any quorum will do. No commit waits for them, so payments go on while they are down.

var errUnwitnessed = errors.New("every replica has restarted, and too few of its registrars and callers answer to show that its disks have not gone back: " +
	"mend the links to the notaries, or if the disks are the latest, restart this replica with --vouch")

// maxRegistrars allows for two faulty ones, and keeps a notary's work from growing with the network.
const maxRegistrars = 7

// registrars are the notaries that keep a ledger's heads, and the recalls of its demotions.
type registrars struct {
	names []string
	f     int // How many may be wrong.
}

// registrarsOf chooses among those that a replica would ask for the time. One more or fewer of them changes at most one choice.
func registrarsOf(c *config.Node, ledger string) registrars {
	names := timekeepersOf(c).names
	ranks := map[string]protocol.Hash{}
	for _, name := range names {
		ranks[name] = protocol.Digest("registrar", &ledger, &name)
	}
	slices.SortFunc(names, func(a, b string) int { x, y := ranks[a], ranks[b]; return bytes.Compare(x[:], y[:]) })
	names = names[:min(len(names), maxRegistrars)]
	return registrars{names, max(len(names)-1, 0) / 3}
}

// quorum is so many that any two such sets share a sound registrar.
func (k *registrars) quorum() int { return min((len(k.names)+k.f)/2+1, len(k.names)) }

// A lodging is what a leader knows of a registrar that has answered on its present link.
type lodging struct {
	shown  protocol.Head
	from   int    // The tick from which that head counts as harmless, and may be replaced.
	lodged uint64 // The index of the last that it was sent.
}

// stepRegistrars takes every input, and reports whether it was a registrar's head.
func (l *leader) stepRegistrars(from string, input any) bool {
	switch m := input.(type) {
	case node.Tick:
		if l.ticks%tellTicks == 0 || l.awaitingWitnesses() && l.ticks%int(pollTime/TickEvery) == 0 {
			l.askRegistrars()
		}
	case node.Down:
		delete(l.lodgings, from)
	case *protocol.Witness:
		if !slices.Contains(l.registrars.names, from) {
			return false
		}
		g := &lodging{from: l.ticks}
		if s := m.Signed; s != nil {
			if g.shown = s.Head; len(s.Eras) <= protocol.MaxSignedEras && l.weighShown(from, m) {
				g.from += l.witnessTicks() // Another replica may yet own its key.
			}
		}
		l.lodgings[from] = g
		return true
	}
	return false
}

func (l *leader) askRegistrars() {
	for _, name := range l.registrars.names {
		if l.lodgings[name] == nil {
			l.out.Send(name, &protocol.Lodge{})
		}
	}
}

// registrarsAgree reports whether a quorum have answered, and shown nothing that stops the ledger.
func (l *leader) registrarsAgree() bool {
	n := 0
	for _, name := range l.registrars.names {
		if g := l.lodgings[name]; g != nil && l.ticks >= g.from {
			n++
		}
	}
	return n >= l.registrars.quorum()
}

// lodge sends the head once a second. While a member is away, one old disk is enough to lose a commit, so it then sends each.
func (l *leader) lodge() {
	index, urgent := l.book.History().Head().Index, !l.group.Whole()
	if l.awaitingWitnesses() || !urgent && l.ticks < l.lodgeTick {
		return
	}
	for _, name := range l.registrars.names {
		if g := l.lodgings[name]; g != nil && l.ticks >= g.from && g.lodged < index {
			g.lodged, l.lodgeTick = index, l.ticks+tellTicks
			if m := (&protocol.Lodge{Head: l.signedHead(), After: g.shown}); urgent {
				l.out.Send(name, m)
			} else {
				l.out.SendLazily(name, m)
			}
		}
	}
}

// answeringRegistrars returns them all, and their quorum, if this replica leads and has that many in touch.
func (r *Replica) answeringRegistrars() (names []string, quorum int) {
	if r.leader == nil || !r.leader.registrarsAgree() {
		return nil, 0
	}
	return r.registrars.names, r.registrars.quorum()
}

// A vouch is an operator's word for a disk, which the registrars have yet to be heard on.
type vouch struct {
	heads map[string]protocol.Head
	ticks int
}

// stepVouch takes every input.
func (r *Replica) stepVouch(from string, input any) {
	v := r.vouch
	if v == nil || !r.group.Vouched {
		return
	}
	switch m := input.(type) {
	case node.Tick:
		if v.ticks++; v.ticks%int(pollTime/TickEvery) == 0 {
			r.askAboutVouch()
		}
	case *protocol.Witness:
		if !slices.Contains(r.registrars.names, from) {
			return
		}
		if v.heads[from] = (protocol.Head{}); m.Signed != nil {
			v.heads[from] = m.Signed.Head
		}
	default:
		return
	}
	r.group.Reconsider()
}

func (r *Replica) askAboutVouch() {
	for _, name := range r.registrars.names {
		if _, answered := r.vouch.heads[name]; !answered {
			r.out.Send(name, &protocol.Lodge{})
		}
	}
}

// weighVouch compares the end of the best log with what the registrars have. If they are silent, the operator's word must do.
func (r *Replica) weighVouch(end uint64) replication.Weight {
	further := 0
	for _, head := range r.vouch.heads {
		if head.Index > end && !r.book.History().Covers(head) {
			further++
		}
	}
	switch heard := len(r.vouch.heads); {
	case further > r.registrars.f:
		return replication.Refuted
	case heard-further < r.registrars.quorum() && heard < len(r.registrars.names) && r.vouch.ticks < r.witnessTicks():
		return replication.Unweighed
	}
	return replication.Upheld
}
