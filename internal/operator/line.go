// Package operator is a ledger's operator at work: its line to the ledger, the reports that it reads from its book, and its freezes.
// It keeps nothing. All is read from the ledger, so a report is the same from any machine, and after any takeover.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// firstPause is how long a line keeps silent after it is first cut off, at least.
const firstPause = 250 * time.Millisecond

// newsTakes is how long the directory's news may take to come, once the ledger has answered.
const newsTakes = 2 * time.Second

// ErrSilent says that the ledger has not answered in time. It may yet carry out a command.
var ErrSilent = errors.New("the ledger has not answered")

func refuse(code protocol.Refusal, format string, args ...any) error {
	return &client.Error{Code: string(code), Message: fmt.Sprintf(format, args...)}
}

// A Line speaks to one ledger with a member's own key. A replica keeps one link for each key, so the line
// is up only while somebody holds it, and takes turns with other processes on this machine. It is safe for concurrent use.
type Line struct {
	config *config.Node
	ledger *config.Ledger

	gate    chan struct{} // Held to change the holders, which may take as long as another process has the key.
	holders int
	turn    *os.File

	mu   sync.Mutex
	call *call
}

// NewLine takes the settings of a member that is not running as a node.
func NewLine(c *config.Node, ledger *config.Ledger) *Line {
	return &Line{config: c, ledger: ledger, gate: make(chan struct{}, 1)}
}

// Hold waits until no other process on this machine is using the key. The line may then be asked, until release is called.
func (l *Line) Hold(ctx context.Context) (release func(), err error) {
	busy := refuse(protocol.Busy, "another command is still using the key of %s, so this one was not sent", l.config.Name)
	select {
	case l.gate <- struct{}{}:
	default: // A caller whose time has already run out is told of another only if there is one.
		select {
		case l.gate <- struct{}{}:
		case <-ctx.Done():
			return nil, busy
		}
	}
	defer func() { <-l.gate }()
	if l.holders == 0 {
		if l.turn, err = files.AwaitKey(ctx, l.config.Resolve(l.config.KeyFile)); err != nil && ctx.Err() != nil {
			return nil, busy
		} else if err != nil {
			return nil, err
		}
	}
	l.holders++
	return l.release, nil
}

func (l *Line) release() {
	l.gate <- struct{}{}
	defer func() { <-l.gate }()
	if l.holders--; l.holders > 0 {
		return
	}
	if l.call != nil {
		l.call.hangUp()
		<-l.call.ended
	}
	l.turn.Close()
}

// Ask sends a request to the ledger's leader, and returns its reply and the era of that.
func (l *Line) Ask(ctx context.Context, request wire.Value) (*protocol.Reply, protocol.EraID, error) {
	type answer struct {
		protocol.Reply
		era protocol.EraID
	}
	for pause := firstPause; ; pause *= 2 {
		c, answered := l.dial(), make(chan answer, 1)
		ask := func(now protocol.Instant) {
			c.Do(now, request, func(r *protocol.Reply) { answered <- answer{*r, c.Era()} })
		}
		go func() { _ = c.shell.Post(c.life, ask) }() // It fails only if the call has ended.
		select {
		case a := <-answered:
			return &a.Reply, a.era, nil
		case <-ctx.Done():
			return nil, protocol.EraID{}, ErrSilent
		case <-c.ended:
		}
		switch {
		case len(answered) > 0:
			a := <-answered
			return &a.Reply, a.era, nil
		case c.shutOut():
			return nil, protocol.EraID{}, refuse(protocol.Unsupported, "%v: use the program that runs %s", link.OtherReleaseError(c.shell.OtherRelease()), l.ledger.ID)
		case c.err != nil, !node.Sleep(ctx, pause+rand.N(pause)):
			return nil, protocol.EraID{}, cmp.Or(c.err, ErrSilent)
		}
	}
}

// Find returns a member that this machine's directory lacks, or nil. It follows an Ask, whose links bring the directory's news.
func (l *Line) Find(ctx context.Context, name string) *config.Member {
	ctx, cancel := context.WithTimeout(ctx, newsTakes)
	defer cancel()
	for c := l.dial(); node.Sleep(ctx, 10*time.Millisecond); {
		if heard := c.heard.Load(); heard != nil && heard.Member(name) != nil {
			return heard.Member(name)
		}
	}
	return nil
}

// dial returns the call that is under way, or begins one.
func (l *Line) dial() *call {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.call != nil && l.call.life.Err() == nil {
		return l.call
	} else if l.call != nil {
		<-l.call.ended
	}
	c := &call{answered: map[string]bool{}, cut: map[string]bool{}, ended: make(chan struct{}), shell: node.NewShell(l.config, node.Real())}
	c.Client, l.call = ledgerclient.New(l.ledger, &c.out), c
	c.life, c.hangUp = context.WithCancel(context.Background())
	go func() {
		defer close(c.ended)
		defer c.hangUp()
		c.err = c.shell.Run(c.life, c)
	}()
	return c
}

// A call is a core that is nothing but a ledger's client. It ends if most of the replicas cut it off. They do
// that when another machine dials with the same key, and to dial again at once would cut off that one in turn.
type call struct {
	*ledgerclient.Client
	out           node.Outbox
	answered, cut map[string]bool // The replicas that have answered, and those of them whose links have ended since.

	heard atomic.Pointer[config.Directory] // The latest that the replicas have brought.

	shell  *node.Shell
	life   context.Context
	hangUp func()
	ended  chan struct{}
	err    error
}

// shutOut reports whether no replica can have had a request, since every one runs another release.
func (c *call) shutOut() bool {
	return len(c.answered) == 0 && len(c.shell.OtherRelease()) >= len(c.Ledger.Replicas)
}

func (c *call) Step(now protocol.Instant, from string, input any) {
	switch m := input.(type) {
	case func(protocol.Instant):
		m(now)
	case node.Reload:
		c.heard.Store(m.Config.Network)
		c.Relist(m.Config.Network.Ledger(c.Ledger.ID))
	case *protocol.Leading:
		c.answered[from] = true
	case node.Down:
		if c.answered[from] {
			c.cut[from] = true
		}
	}
	if len(c.cut) > len(c.Ledger.Replicas)/2 || c.shutOut() {
		c.hangUp()
	}
	c.Client.Step(now, from, input)
}

func (c *call) Ready(now protocol.Instant) node.Effects {
	c.Client.Ready(now)
	return c.out.Take()
}
