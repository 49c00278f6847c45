package notary_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/ledger/server/verdicts"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const (
	dawn       protocol.Instant = 1_800_000_000_000_000
	modelBlock                  = 20 * time.Millisecond
)

// A model is real cores over a modelled log, in which every message and every sync takes a millisecond.
type model struct {
	*cast
	t       testing.TB
	now     protocol.Instant
	members []*member
	starts  int

	blocks  [][][]byte
	pool    [][]byte
	floor   uint64 // Blocks below this are pruned.
	stalled bool
	// The entries of censored members are hidden, and not put in the pool.
	censored [protocol.MaxNotaries]bool
	hidden   [][]byte
	// open, if set, makes the cores in place of notary.New.
	open func(member int, openLog notary.OpenLog, nonce protocol.Hash) *notary.Notary
	// deliver, if set, replaces the one log that every member follows.
	deliver func(member int) []input

	// tamper may change a message, or drop it by returning nil.
	tamper func(from, to string, m wire.Value) wire.Value
	heard  func(from string, m wire.Value) // By the ledger, which hears whole what it has added up from votes.
	tally  *verdicts.Tally
}

type member struct {
	model *model
	core  *notary.Notary // Nil while it is down.
	disk  *memstore.Store
	inbox []input
	jobs  []node.Job
	wake  protocol.Instant
	skew  time.Duration
	stuck bool // Its syncs do not finish.

	seated    bool
	delivered uint64
	blocks    map[uint64][][]byte // Those delivered in this life.
	keep      uint64              // The first block that it last asked its log to keep.
}

type input struct {
	from string
	what any
}

func (m *member) Offer(author int, entry []byte) {
	if m.model.censored[author] {
		m.model.hidden = append(m.model.hidden, entry)
	} else if !slices.ContainsFunc(m.model.pool, func(e []byte) bool { return bytes.Equal(e, entry) }) {
		m.model.pool = append(m.model.pool, entry)
	}
}

func (*member) Receive(int, []byte) {}
func (m *member) Stop() func()      { m.seated = false; return func() {} }
func (*member) Lost(int)            {}

func (m *member) Kept() (_, _ uint64)            { return max(m.keep, 1), m.delivered }
func (m *member) Entries(height uint64) [][]byte { return m.blocks[height] }

func (m *member) Checkpoint(applied, keep uint64) {
	m.keep = keep
	m.delivered, m.model.floor = max(m.delivered, applied), max(m.model.floor, keep)
}

// newModel returns a committee that has been founded and has gone quiet.
func newModel(t testing.TB, members int) *model { return newTampered(t, members, nil) }

// newTampered tampers with messages from the founding on.
func newTampered(t testing.TB, members int, tamper func(from, to string, m wire.Value) wire.Value) *model {
	m := newUnfounded(t, members)
	m.tamper = tamper
	m.found()
	return m
}

// newUnfounded returns notaries that have just started, with no seat.
func newUnfounded(t testing.TB, members int) *model {
	m := &model{cast: newCast(t, members, func() string { return "" }), t: t, now: dawn}
	m.tally = m.newTally()
	m.clock = func() protocol.Instant { return m.now }
	for i := range members {
		m.members = append(m.members, &member{model: m})
		m.start(i, memstore.New())
	}
	return m
}

func (m *model) found() {
	for _, name := range m.names {
		m.send("wallet", name, &protocol.Found{Committee: m.committee})
	}
	m.run(time.Second)
}

func (m *model) start(i int, disk *memstore.Store) {
	m.starts++
	it := m.members[i]
	*it = member{model: m, disk: disk, wake: m.now}
	openLog := func(_ protocol.Committee, _ protocol.PrivateKey, applied uint64) notary.Log {
		it.seated, it.delivered = true, applied
		return it
	}
	if nonce := protocol.Digest("nonce", &m.starts); m.open != nil {
		it.core = m.open(i, openLog, nonce)
	} else {
		it.core = notary.New(m.config(m.names[i]), disk, openLog, nonce)
	}
}

func (m *model) kill(i int) {
	m.members[i].core = nil
	for _, other := range m.members {
		other.inbox = append(other.inbox, input{m.names[i], node.Down{}})
	}
}

func (m *model) send(from, to string, message wire.Value) {
	if m.tamper != nil {
		message = m.tamper(from, to, message)
	}
	copied, err := wire.DecodeMessage(wire.EncodeMessage(message))
	if err != nil && message != nil {
		m.t.Fatal(err)
	}
	if i := slices.Index(m.names, to); i >= 0 && copied != nil {
		m.members[i].inbox = append(m.members[i].inbox, input{from, copied})
	} else if to == "ledger" && m.addUp(m.tally, from, copied) {
		m.countVotes()
	} else if copied != nil && m.heard != nil {
		m.heard(from, copied)
	}
	if v, ok := copied.(*protocol.Verdicts); ok && to == "ledger" {
		m.settle(v)
	}
}

func (m *model) settle(v *protocol.Verdicts) {
	for _, leaf := range v.Leaves {
		m.tally.Settled(m.escrowOf(leaf.Payment))
	}
}

// countVotes is the ledger's round.
func (m *model) countVotes() {
	news := m.tally.Ready(m.now)
	for _, made := range news.Certified {
		if m.settle(made.Verdicts); m.heard != nil {
			m.heard("the tally", made.Verdicts)
		}
	}
	var overdue []protocol.Terms
	for _, id := range news.Overdue {
		overdue = append(overdue, m.made[id])
	}
	for _, name := range m.names {
		m.askAll("ledger", name, overdue, true)
	}
}

func (m *model) run(d time.Duration) {
	for end := m.now.Add(d); m.now < end; m.now = m.now.Add(time.Millisecond) {
		if m.now.Sub(dawn)%modelBlock == 0 && len(m.pool) > 0 && !m.stalled {
			m.blocks, m.pool = append(m.blocks, m.pool), nil
		}
		m.countVotes()
		inboxes := make([][]input, len(m.members))
		for i, it := range m.members {
			inboxes[i], it.inbox = append(it.inbox, m.fromLog(i)...), nil
		}
		for i, it := range m.members {
			if it.core != nil {
				m.round(i, inboxes[i])
			}
		}
	}
}

func (m *model) fromLog(i int) (inputs []input) {
	it, within := m.members[i], notary.Within{Committee: m.committee.ID()}
	heartbeat := m.now.Sub(dawn)%(100*time.Millisecond) == 0
	switch {
	case !it.seated && heartbeat:
		return []input{{m.names[(i+1)%len(m.names)], &notary.Packet{Within: within}}}
	case m.deliver != nil:
		return m.deliver(i)
	case it.seated && it.delivered+1 < m.floor && heartbeat:
		return []input{{"", &notary.Pruned{Within: within}}}
	}
	for it.seated && it.delivered+1 >= m.floor && it.delivered < uint64(len(m.blocks)) {
		it.delivered++
		inputs = append(inputs, input{"", &notary.Block{Within: within, Height: it.delivered, Entries: m.blocks[it.delivered-1]}})
	}
	return inputs
}

func (m *model) round(i int, inbox []input) {
	it := m.members[i]
	for ; len(it.jobs) > 0 && !it.stuck; it.jobs = it.jobs[1:] {
		result, err := it.jobs[0]()
		if err != nil {
			m.t.Fatal(err)
		}
		inbox = append(inbox, input{"", result})
	}
	now := m.now.Add(it.skew)
	if len(inbox) == 0 && now < it.wake {
		return
	}
	for _, in := range inbox {
		if b, ok := in.what.(*notary.Block); ok {
			if it.blocks == nil {
				it.blocks = map[uint64][][]byte{}
			}
			it.blocks[b.Height] = b.Entries
		}
		it.core.Step(now, in.from, in.what)
	}
	effects := it.core.Ready(now)
	it.wake, it.jobs = effects.Wake, append(it.jobs, effects.Jobs...)
	for _, e := range effects.Send {
		m.send(m.names[i], e.To, e.Message)
	}
}

// forge returns a signed entry as it is in the log.
func (m *model) forge(member int, e tally.Entry) []byte {
	return wire.Encode(m.signed(member, e))
}
