package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/space"
	"example.com/relay/internal/standing"
	"example.com/relay/protocol"
)

// mostBehind is how much of the log a replica may have yet to apply, and still stand in for another.
const mostBehind = time.Second

// polled is what a replica knows of its latest poll, beyond who is ready.
type polled struct {
	time   protocol.Instant   // In its log, when it asked.
	routes map[[2]string]bool // By whom the question was passed on, if anybody, and who answered.
}

// AskPeers asks the other replicas whether they are ready, for MayStop.
func (r *Replica) AskPeers(poll protocol.Hash) {
	r.poll.Begin(poll)
	r.polled = polled{r.book.Now(), map[[2]string]bool{}}
	r.poll.Ask(&r.out, protocol.CommitteeID{}, r.otherVoters())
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
	for _, a := range others {
		for _, b := range others {
			if routes := r.polled.routes; a != b && routes[[2]string{"", a}] && routes[[2]string{"", b}] && !routes[[2]string{a, b}] {
				return fmt.Errorf("ledger %s needs this node, since %s does not reach %s", r.ledger.ID, a, b)
			}
		}
	}
	full := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return r.shortages.Level(name) == space.Ample })
	if votes := len(others) < len(r.group.Voters()); votes && r.gauge.Level == space.Ample && len(others)-len(full) == r.group.Size()/2 {
		return fmt.Errorf("ledger %s would refuse new work without this node, since these are short of space: %s", r.ledger.ID, strings.Join(full, ", "))
	}
	return nil
}

func (r *Replica) answerStanding(from string, m *standing.Question) {
	answer := &standing.Answer{Question: *m, CaughtUp: r.Unready() == nil, Time: max(r.book.Now(), 1)}
	switch {
	case !slices.Contains(r.ledger.Replicas, from):
	case m.For == "":
		r.out.Send(from, answer)
		for _, name := range r.otherVoters() {
			if name != from {
				r.out.Send(name, &standing.Question{Poll: m.Poll, For: from})
			}
		}
	case m.For != r.name && slices.Contains(r.ledger.Replicas, m.For):
		answer.Via = from
		r.out.Send(m.For, answer)
	}
}

func (r *Replica) hearStanding(from string, m standing.Answer) {
	if !r.poll.Concerns(&m) || !slices.Contains(r.ledger.Replicas, from) {
		return
	}
	if m.Time != 0 {
		r.polled.routes[[2]string{m.Via, from}] = true
		m.CaughtUp = m.CaughtUp && m.Time >= r.polled.time.Add(-mostBehind)
	}
	if m.Via == "" {
		r.poll.Hear(from, &m)
	}
}

func (r *Replica) otherVoters() []string {
	return slices.DeleteFunc(r.group.Voters(), func(name string) bool { return name == r.name })
}
