package bench

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/client/ledgerclient"
	"example.com/relay/internal/node"
	"example.com/relay/lab/history"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// An operator watches one ledger with its operator's key, and times each
// change as it arrives. It can also put questions to single replicas.
type operator struct {
	*progress
	ledger *config.Ledger
	shell  *node.Shell
	log    *history.Writer[history.Shown]
	proofs *history.Proofs
	opened bool // The ledger has many accounts with no money, which the history only counts.

	// Only the shell's goroutine touches these.
	out       node.Outbox
	client    *ledgerclient.Client
	holding   map[protocol.EscrowID]struct{}
	questions map[uint64]*question
	tag       uint64
	chore     *chore

	mu   sync.Mutex
	view view
}

// A view is what an operator knows of its ledger.
type view struct {
	live       bool
	cursor     uint64 // Of the latest change.
	used       bool   // It has had a change, other than the record that a wallet leaves at its start.
	leader     string
	term       uint64
	committees map[protocol.CommitteeID]protocol.Committee
	escrows    map[protocol.CommitteeID]int // How many changes were under each.
	recent     map[protocol.CommitteeID]int // The same, but halved each second,
	halved     protocol.Instant             // up to this time.
}

type question struct {
	replica string
	body    wire.Value
	reply   chan *protocol.Reply // Closed if the link ends first.
}

func newOperator(c *config.Node, ledger string, folder history.Folder, proofs *history.Proofs, p *progress) *operator {
	o := &operator{
		progress: p, ledger: c.Network.Ledger(ledger), shell: node.NewShell(c, node.Real()), proofs: proofs,
		log:     history.Log[history.Shown](folder, history.ShownFile(ledger)),
		holding: map[protocol.EscrowID]struct{}{}, questions: map[uint64]*question{},
		tag:  1 << 62, // Clear of the client's own tags.
		view: view{committees: map[protocol.CommitteeID]protocol.Committee{}, escrows: map[protocol.CommitteeID]int{}, recent: map[protocol.CommitteeID]int{}},
	}
	o.client = ledgerclient.New(o.ledger, &o.out)
	o.client.Watch(protocol.Watch{Places: protocol.MaxPlaces, Bare: true}, o.changes)
	return o
}

func (o *operator) Step(now protocol.Instant, from string, input any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	lost := false
	switch m := input.(type) {
	case *chore:
		o.chore = m
	case *question:
		o.tag++
		o.questions[o.tag] = m
		o.out.Send(m.replica, &protocol.Request{Tag: o.tag, Body: m.body})
	case *protocol.Reply:
		if q := o.questions[m.Tag]; q != nil {
			q.reply <- m
			delete(o.questions, m.Tag)
		}
	case *protocol.Leading:
		lost = m.Term == 0
		if !lost && m.Term >= o.view.term {
			o.view.leader, o.view.term = from, m.Term
		}
	case node.Down:
		lost = true
		for tag, q := range o.questions {
			if q.replica == from {
				close(q.reply)
				delete(o.questions, tag)
			}
		}
	}
	if lost && o.view.leader == from {
		o.view.leader = ""
	}
	o.client.Step(now, from, input)
	o.view.live = o.client.Live()
}

func (o *operator) Ready(now protocol.Instant) node.Effects {
	if o.chore != nil {
		o.advance(now, o.chore)
	}
	o.client.Ready(now)
	return o.out.Take()
}

func (o *operator) changes(m *protocol.Changes) {
	at, before := now(), len(o.holding)
	for _, charter := range m.Charters {
		o.proofs.Committee(charter.Committee)
		o.view.committees[charter.Committee.ID()] = charter.Committee
	}
	o.view.age(at)
	line, run := &history.Shown{At: at}, 0
	for i := range m.Escrows {
		e := &m.Escrows[i]
		line.Change = history.ChangeIn(e, o.client.Payments()[i])
		o.log.Add(line)
		o.view.cursor = max(o.view.cursor, e.Cursor)
		o.view.used = true
		if run++; i+1 == len(m.Escrows) || m.Escrows[i+1].Terms.Committee != e.Terms.Committee {
			o.view.escrows[e.Terms.Committee] += run
			o.view.recent[e.Terms.Committee] += run
			run = 0
		}
		if e.State == protocol.Prepared {
			o.holding[e.ID] = struct{}{}
		} else {
			delete(o.holding, e.ID)
		}
	}
	if len(m.Escrows) > 0 {
		o.held.Add(int64(len(o.holding) - before))
		o.changed.Store(int64(at))
	}
}

func (v *view) age(at protocol.Instant) {
	if seconds := at.Sub(v.halved) / time.Second; seconds > 0 {
		for id := range v.recent {
			v.recent[id] >>= seconds
		}
		v.halved = at
	}
}

func (o *operator) look() view {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.view.age(now())
	v := o.view
	v.committees, v.escrows, v.recent = maps.Clone(v.committees), maps.Clone(v.escrows), maps.Clone(v.recent)
	return v
}

// ask puts a question to one replica, again and again until it is answered or ctx ends.
func ask[T any](ctx context.Context, o *operator, replica string, body wire.Value) (*T, error) {
	why := "it did not answer"
	for ; ctx.Err() == nil; node.Sleep(ctx, retryPause) {
		q := &question{replica, body, make(chan *protocol.Reply, 1)}
		if o.shell.Post(ctx, q) != nil {
			break
		}
		select {
		case reply := <-q.reply:
			if reply == nil {
				why = "it cannot be reached"
			} else if answer, ok := any(reply.Body).(*T); ok && reply.Refusal == protocol.OK {
				return answer, nil
			} else {
				why = fmt.Sprintf("it answered %q", reply.Refusal)
			}
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("asking %s for %T: %s", replica, body, why)
}
