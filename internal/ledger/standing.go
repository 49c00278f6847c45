package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/node/maystop"
	"example.com/relay/internal/storage/space"
	"example.com/relay/protocol"
)

// mostBehind is how much of the log a replica may have yet to apply, and still stand in for another.
const mostBehind = time.Second

// AskPeers asks the other replicas whether they are ready, for MayStop.
func (r *Replica) AskPeers(poll protocol.Hash) {
	r.poll.Begin(poll)
	r.polled = r.book.Now()
	r.poll.Ask(&r.out, protocol.CommitteeID{}, r.otherVoters())
	r.AskArchives(poll)
}

// MayStop says why the ledger could not do without this replica, by the answers since AskPeers, or is nil.
// A majority must be left, and a replica rejoins only once all the others that vote have answered it.
func (r *Replica) MayStop() error {
	if err := r.Unready(); err != nil {
		return fmt.Errorf("only a node that is ready can tell: %w", err)
	}
	others := r.otherVoters()
	if err := r.poll.Short(protocol.CommitteeID{}, others, max(len(others), r.group.Size()/2+1)); err != nil {
		return fmt.Errorf("ledger %s %w", r.ledger.ID, err)
	}
	full := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return r.shortages.Level(name) == space.Ample })
	if votes := len(others) < len(r.group.Voters()); votes && r.gauge.Level == space.Ample && len(others)-len(full) == r.group.Size()/2 {
		return fmt.Errorf("ledger %s would refuse new work without this node, since these are short of space: %s", r.ledger.ID, strings.Join(full, ", "))
	}
	return r.MayRemove([]string{r.name})
}

func (r *Replica) answerStanding(from string, m *maystop.Question) {
	if slices.Contains(r.ledger.Replicas, from) && (m.For == "" || m.For != r.name && slices.Contains(r.ledger.Replicas, m.For)) {
		maystop.Answer{Question: *m, CaughtUp: r.Unready() == nil, Time: r.book.Now()}.Send(&r.out, from, r.otherVoters())
	} else if r.directory.Is(from, config.Notary) && m.For == "" {
		// Whatever a replica has applied is committed, and no later entry of the era can undo this answer.
		r.out.Send(from, &maystop.Answer{Question: *m, CaughtUp: r.Unready() == nil && r.book.DoneWith(m.Group), Time: r.book.Now()})
	}
}

func (r *Replica) hearStanding(from string, m maystop.Answer) {
	m.CaughtUp = m.CaughtUp && m.Time >= r.polled.Add(-mostBehind)
	r.poll.Hear(from, &m)
}

// HasVote implements node.Voting. A demoted member has one too, since it may be promoted.
func (r *Replica) HasVote(name string) bool { return r.group.HasMember(name) }

// HasLeavers implements node.Voting.
func (r *Replica) HasLeavers() bool { return r.group.HasUnlisted() }

func (r *Replica) otherVoters() []string {
	return slices.DeleteFunc(r.group.Voters(), func(name string) bool { return name == r.name })
}
