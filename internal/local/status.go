package local

import (
	"context"
	"fmt"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// Statuses asks replicas how they are. Those that cannot be reached, or take
// longer than patience, are left out. Callers take turns, or they would end each other's links.
func (n *Network) Statuses(ctx context.Context, replicas []string, patience time.Duration) (map[string]*protocol.Status, error) {
	monitor, err := n.Config(Monitor)
	if err != nil || len(replicas) == 0 {
		return nil, err
	}
	turn, err := files.AwaitKey(ctx, monitor.Resolve(monitor.KeyFile))
	if err != nil {
		return nil, fmt.Errorf("waiting for a turn with the key of %s: %w", Monitor, err)
	}
	defer turn.Close()
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	s := &survey{stop: stop, tries: map[string]int{}, answers: map[string]*protocol.Status{}}
	for _, replica := range replicas {
		s.ask(replica)
	}
	return s.answers, node.NewShell(monitor, node.Real()).Run(ctx, s)
}

// A survey is a core that asks for statuses.
type survey struct {
	out     node.Outbox
	stop    func()
	tries   map[string]int // Of the replicas still to answer.
	answers map[string]*protocol.Status
}

func (s *survey) ask(replica string) {
	s.tries[replica]++
	s.out.Send(replica, &protocol.Request{Body: &protocol.GetStatus{}})
}

func (s *survey) Step(_ protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case *protocol.Reply:
		if status, ok := m.Body.(*protocol.Status); ok {
			s.answers[from] = status
		}
		delete(s.tries, from)
	case node.Down:
		if s.tries[from] == 1 { // The replica may have just restarted.
			s.ask(from)
		} else {
			delete(s.tries, from)
		}
	}
}

func (s *survey) Ready(protocol.Instant) node.Effects {
	if len(s.tries) == 0 {
		s.stop()
	}
	return s.out.Take()
}
