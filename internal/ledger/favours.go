package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/server/callers"
	"example.com/relay/internal/node"
)

// This file has a replica read first what claims wait for.

const (
	// Those whose escrows expire soon share dueTime of each round, so that their claims are read as fast as they fall due.
	dueTime = 8 * time.Millisecond
	// replicaTime is the same for each other replica: no claim counts until the log has carried it.
	replicaTime = 6 * time.Millisecond
)

// favourPayees shares dueTime among those who may soon need to claim, by how many claims they may have.
func (r *Replica) favourPayees() {
	payees, total := r.book.FallingDue(r.clock, callers.DueWithin(r.ledger.Bounds()))
	r.favoured = r.favoured[:0]
	for _, account := range slices.Sorted(maps.Keys(payees)) {
		holders := r.book.Holders(account)
		claimers := []*config.Member{r.directory.Identified(holders.Owner), r.directory.Identified(holders.Watcher), nil, nil}
		if owner := claimers[0]; owner != nil && owner.Standby != "" {
			claimers[2], claimers[3] = r.directory.Member(config.Duty{}.WaitingName(owner.Name)), r.directory.Member(config.SecondOf(owner.Name))
		}
		for _, m := range claimers {
			if m != nil && r.greeted[m.Name] && payees[account] > 0 {
				r.favoured = append(r.favoured, node.Favour{Sender: m.Name, Time: dueTime * time.Duration(payees[account]) / time.Duration(total)})
			}
		}
	}
}

// favour asks that the next round read what claims wait for, whoever else has sent anything.
func (r *Replica) favour() {
	for _, name := range r.ledger.Replicas {
		r.out.Favour(node.Favour{Sender: name, Time: replicaTime})
	}
	r.out.Favour(r.favoured...)
	if r.leader != nil {
		r.leader.asker.Favour()
	}
}
