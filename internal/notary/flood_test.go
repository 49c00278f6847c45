package notary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node"
	"example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A flood is a way for a faulty member to make work of payments that it has made up.
type flood func(c *cast, member int, madeUp []*protocol.Submit) []wire.Value

var floods = map[string]flood{
	"entries": func(c *cast, member int, madeUp []*protocol.Submit) []wire.Value {
		return []wire.Value{c.signed(member, tally.Entry{Observations: c.declines(madeUp)})}
	},
	"forgeries": func(c *cast, member int, madeUp []*protocol.Submit) []wire.Value {
		forged := observations(madeUp)
		for i := range forged {
			forged[i].Details[0]++
		}
		return []wire.Value{c.signed(member, tally.Entry{Observations: forged})}
	},
	"padding": func(c *cast, member int, madeUp []*protocol.Submit) []wire.Value {
		answers := batch.Of(madeUp[0])
		answers.Answers = slices.Repeat(answers.Answers[:1], protocol.MaxAnswers)
		return []wire.Value{c.signed(member, tally.Entry{Carried: tally.Carried{Batches: slices.Repeat([]batch.Batch{*answers}, 44)}})}
	},
	"submits": func(_ *cast, _ int, madeUp []*protocol.Submit) (messages []wire.Value) {
		for _, m := range madeUp {
			messages = append(messages, m)
		}
		return messages
	},
}

func observations(submits []*protocol.Submit) (list []tally.Observation) {
	for _, m := range submits {
		list = append(list, tally.Observe(new(termsOf(m)), tally.Accepted, proofOf(m)))
	}
	return list
}

// declines are what other members take up at once. They take nobody's word for an acceptance.
func (c *cast) declines(submits []*protocol.Submit) (list []tally.Observation) {
	for _, m := range submits {
		list = append(list, tally.Observe(new(termsOf(m)), tally.Declined, proofOf(c.submit(termsOf(m), false))))
	}
	return list
}

// signed returns an entry that a member has signed, for its first life.
func (c *cast) signed(member int, e tally.Entry) *tally.Entry {
	e.Committee, e.Member, e.Life = c.committee.ID(), member, 1
	e.Signature = c.keys[c.names[member]].Sign(e.Digest())
	return &e
}

func (c *cast) makeUp(payments int, deadline protocol.Instant) (madeUp []*protocol.Submit) {
	for range payments {
		m := c.submit(c.terms(deadline), true)
		m.Audiences = nil
		madeUp = append(madeUp, m)
	}
	return madeUp
}

// passedOn counts the observations that n1 sends to the log from now on.
func (m *model) passedOn() *int {
	count := new(int)
	m.tamper = func(from, to string, message wire.Value) wire.Value {
		if e, ok := message.(*tally.Entry); ok && from == "n1" && to == "n2" {
			*count += len(e.Said())
		}
		return message
	}
	return count
}

func TestMadeUpPaymentsReachTheLogSlowly(t *testing.T) {
	slow.Medium(t)
	const madeUp = 2000
	for _, name := range []string{"entries", "submits"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 4)
			published := s.passedOn()
			for some := range slices.Chunk(s.makeUp(madeUp, s.now.Add(time.Hour)), 1000) {
				s.flood(name, some)
			}
			if s.run(500 * time.Millisecond); *published > madeUp/4+10 {
				t.Errorf("n1 has passed on %d in half a second", *published)
			}
			// Otherwise they would stay in memory, and hold up the next flush, for good.
			if s.run(2 * time.Second); name != "submits" && s.members[1].core.Status().Seats[0].Aborted != madeUp {
				t.Errorf("they were not all decided in the end: %+v", s.members[1].core.Status().Seats[0])
			}
		})
	}
}

// flood has n0 send the others some payments.
func (m *model) flood(name string, payments []*protocol.Submit) {
	for _, message := range floods[name](m.cast, 0, payments) {
		for _, to := range m.names[1:] {
			m.send("n0", to, message)
		}
	}
}

// A member puts a real payment into the log behind its own, and then falls silent.
func TestARealPaymentDoesNotWaitAmongMadeUpOnes(t *testing.T) {
	for _, outsider := range []string{"wallet", "ledger"} {
		s := newStory(t, 4)
		s.kill(0)
		honest := s.submit(s.terms(s.now.Add(time.Minute)), true)
		s.flood("entries", append(s.makeUp(1000, termsOf(honest).Deadline), honest))
		s.run(30 * time.Millisecond)
		s.tell(map[string]wire.Value{"wallet": honest, "ledger": ask(termsOf(honest))}[outsider], s.names...)
		s.run(50 * time.Millisecond)
		if _, decided := s.verdicts[idOf(honest)]; !decided {
			t.Errorf("the %s is still waiting", outsider)
		}
		if ahead := s.members[1].core.Status().Seats[0].Aborted; ahead > 250 {
			t.Errorf("%d of the made-up payments were decided by then, so it passed few", ahead)
		}
	}
}

// Wallets hold payments back when a committee says that it is behind.
func TestRumoursAreNoBacklog(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	m.kill(0)
	m.stalled = true
	payments := m.makeUp(5000, m.now.Add(time.Hour))
	for some := range slices.Chunk(payments, 1000) {
		m.blocks = append(m.blocks, [][]byte{m.forge(0, tally.Entry{Observations: m.declines(some)})})
	}
	if m.run(300 * time.Millisecond); m.charters(1).Behind {
		t.Error("a member's word was enough")
	}
	for _, p := range payments {
		m.tell(p, "n1")
	}
	m.heard = nil
	if m.run(300 * time.Millisecond); !m.charters(1).Behind {
		t.Error("the wallets' word was not enough")
	}
}

func TestSealsAreNoCheapPadding(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	m.stalled = true
	for range 100 {
		m.send("n3", "n1", floods["padding"](m.cast, 3, m.makeUp(1, m.now))[0])
	}
	if m.run(time.Millisecond); len(m.pool) > 30 {
		t.Errorf("%d entries of half a megabyte wait for a block", len(m.pool))
	}
}

// A flooder is n0's core. It votes for nothing, and sends the others what it is given.
type flooder struct {
	node.Core
	others   []string
	messages <-chan []wire.Value
}

func (f flooder) Step(now protocol.Instant, from string, input any) {
	if _, ok := input.(*protocol.Submit); !ok {
		f.Core.Step(now, from, input)
	}
}

func (f flooder) Ready(now protocol.Instant) node.Effects {
	effects := f.Core.Ready(now)
	select {
	case messages := <-f.messages:
		for _, to := range f.others {
			for _, m := range messages {
				effects.Send = append(effects.Send, node.Envelope{To: to, Message: m})
			}
		}
	default:
	}
	return effects
}

// BenchmarkFlood is BenchmarkCommittee with four members, one of which makes up 20,000 payments a second.
func BenchmarkFlood(b *testing.B) {
	for _, name := range []string{"none", "entries", "forgeries", "padding", "submits"} {
		b.Run(name, func(b *testing.B) {
			c, messages := newCluster(b, 4), make(chan []wire.Value)
			for i := range c.disks {
				c.disks[i], c.dirs[i] = vfs.Default, b.TempDir()
			}
			c.world = func(member int, w *node.World) {
				if member == 0 {
					w.Wrap = func(core node.Core) node.Core { return flooder{core, c.names[1:], messages} }
				}
			}
			c.start(c.everyone()...)
			c.found()
			c.pay()
			var all [][]wire.Value
			for len(all) < 120 && floods[name] != nil {
				all = append(all, floods[name](c.cast, 0, c.makeUp(1000, in(time.Hour))))
			}
			go func() {
				for _, some := range all {
					select {
					case messages <- some:
						time.Sleep(50 * time.Millisecond)
					case <-b.Context().Done():
					}
				}
			}()
			c.offer(b, 556, 500)
		})
	}
}

func TestAMemberShortOfRoomStillHelpsTheOthers(t *testing.T) {
	slow.Medium(t)
	m := newModel(t, 4)
	for range 12 {
		open := make([]tally.Observation, 1<<11) // So far from their deadlines that nobody else takes them up.
		for i := range open {
			open[i] = tally.Observe(new(m.terms(m.now.Add(time.Hour))), tally.Lapsed, nil)
		}
		m.pool = append(m.pool, m.forge(1, tally.Entry{Observations: open}))
		m.run(modelBlock)
	}
	for _, i := range []int{0, 2, 3} {
		m.kill(i)
	}
	m.pool = append(m.pool, m.forge(0, tally.Entry{Observations: m.declines(m.makeUp(500, m.now.Add(time.Hour)))}))
	if m.run(time.Second); m.members[1].core.Status().Seats[0].Aborted != 500 {
		t.Errorf("n1 has helped to decide %d of 500", m.members[1].core.Status().Seats[0].Aborted)
	}
}
