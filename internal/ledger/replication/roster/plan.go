package roster

import (
	"cmp"
	"slices"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
)

// A Listing is what a ledger's entry in the directory asks for. Leaders bring the roster into line with it.
type Listing struct {
	Serial              uint64
	All, Voters, Spares []string // In order. The rest of All are followers.
}

// Listed reads a ledger's listing.
func Listed(d *config.Directory, ledger string) (l Listing) {
	l.All = slices.Sorted(slices.Values(d.Ledger(ledger).Replicas))
	for _, name := range l.All {
		m := d.Member(name)
		switch l.Serial = m.Firm.Serial; m.Duty {
		case directory.Voter:
			l.Voters = append(l.Voters, name)
		case directory.Spare:
			l.Spares = append(l.Spares, name)
		}
	}
	return l
}

// First is the roster with which a history begins.
func (l Listing) First() Roster {
	r := Roster{Serial: l.Serial}
	for _, name := range l.Voters {
		r.Members = append(r.Members, Member{ID: ID(name), Name: name})
	}
	return r
}

// Choose returns the members that a ledger should have next, which may be those that it has.
// Fit says whether a replica is in touch and keeps up.
//
// It has as many as the listing has voters. The best are those voters, and then the spares. A demoted member keeps its
// place only until one of those can take it, and likewise one that the listing no longer wants. The ledger's size changes only
// when all the newcomers are fit, so that it does not stop at members which nobody asked for.
func (l Listing) Choose(now Roster, fit func(id uint64) bool) Roster {
	if l.Serial < now.Serial {
		return now // This directory is behind an earlier leader's.
	}
	const voter, spare, demoted, unwanted, demotedAndUnwanted = 0, 1, 2, 3, 4
	rank := func(m Member) int {
		switch votes, waits := slices.Contains(l.Voters, m.Name), slices.Contains(l.Spares, m.Name); {
		case !votes && !waits && m.Demoted:
			return demotedAndUnwanted
		case !votes && !waits:
			return unwanted
		case m.Demoted:
			return demoted
		case waits:
			return spare
		}
		return voter
	}
	all := slices.Clone(now.Members)
	for _, name := range slices.Concat(l.Voters, l.Spares) {
		if id := ID(name); !now.Has(id) && fit(id) {
			all = append(all, Member{ID: id, Name: name})
		}
	}
	slices.SortStableFunc(all, func(a, b Member) int { return cmp.Compare(rank(a), rank(b)) })
	size := len(l.Voters)
	if size > len(all) || rank(all[size-1]) >= unwanted {
		size = len(now.Members)
	}
	return Roster{Serial: l.Serial, Revision: now.Revision, Descent: now.Descent, Proviso: now.Proviso}.with(all[:size]...)
}

// Towards returns the next roster on the way to another. Only the members that stay may lead during a change,
// so every quorum must have one. If too few would stay, the newcomers are first added, and the others removed afterwards.
func (r Roster) Towards(goal Roster) Roster {
	if r.majority(goal.Has) || goal.majority(r.Has) {
		return goal
	}
	return goal.with(slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return goal.Has(m.ID) })...)
}

func (r Roster) with(members ...Member) Roster {
	r.Members = slices.Concat(r.Members, members)
	slices.SortFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return r
}

// CanCommit reports whether a majority of the members count and are fit.
func (r Roster) CanCommit(fit func(id uint64) bool) bool {
	return r.majority(func(id uint64) bool { return fit(id) && !r.demotes(id) })
}
