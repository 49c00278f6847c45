package admin

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/node"
)

const (
	// announceEvery is long enough that a node which has business with other firms has met one by then.
	announceEvery = 2 * time.Second
	busyTurns     = 15
	// lonelyAfter is when a node that has met no other firm first says so.
	lonelyAfter = 10 * time.Second
)

// announce has a node call on other firms until one has answered, since a new notary would otherwise dial nobody. It logs what the node waits for.
// A replica's firm is announced by its wallet.
func (s *server) announce() {
	var said time.Time
	node.Sleep(s.ctx, announceEvery/2) // The first turn may come at once.
	for turns := 1; node.SleepInStep(s.ctx, announceEvery); turns++ {
		if s.lonely() && announces(s.config.Load(), turns) {
			_ = s.shell.Load().Post(s.ctx, node.Announce{}) // There is another turn.
		}
		if a := s.admission(); a.Waiting != "" && time.Since(said) >= remindEvery {
			slog.Warn("waiting "+a.Waiting, "cause", a.Cause)
			said = time.Now()
		}
	}
}

// announces reports whether a lonely node calls on strangers in some turn. A wallet, or a connector with pairs, is dialling other firms
// already. If none has answered, the likeliest cause is that the network is starting or its lines are full, and more calls would make that worse.
func announces(c *config.Node, turns int) bool {
	return c.Wallet == nil && (c.Connector == nil || len(c.Connector.Pairs) == 0) || turns%busyTurns == 0
}

func (s *server) lonely() bool {
	shell, c := s.shell.Load(), s.config.Load()
	met, _ := shell.Reception()
	return !met && c.Self().Role != config.Replica && !shell.Waits() && c.Network.Signed != nil
}

func (s *server) admission() (a client.Admission) {
	switch a.Met, a.RefusedBy = s.shell.Load().Reception(); {
	case len(a.RefusedBy) > 0:
		a.Waiting, a.Cause = client.ToBeAdmitted, refusedBy(a.RefusedBy).Error()
	case s.lonely() && time.Since(s.started) > lonelyAfter && hasOthers(s.config.Load()):
		a.Waiting, a.Cause = client.ToReachAnotherFirm, "no other firm's node has answered: check that this machine can reach their addresses in the directory"
	}
	return a
}

func hasOthers(c *config.Node) bool {
	own, _, _ := strings.Cut(c.Name, "/")
	for _, m := range c.Network.All() {
		if house, _, _ := strings.Cut(m.Name, "/"); house != own && m.Address != "" {
			return true
		}
	}
	return false
}

func refusedBy(peers []string) error {
	const named = 5
	who := strings.Join(peers[:min(len(peers), named)], ", ")
	if len(peers) > named {
		who += fmt.Sprintf(" and %d more", len(peers)-named)
	}
	return fmt.Errorf("this node is refused by %s, though it presents its admission: "+
		"ask the directory's keeper for its latest file, and whether it has expelled the firm or the key has been revoked", who)
}
