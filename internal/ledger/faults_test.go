package ledger

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

var seeds = flag.Int("seeds", 12, "how many seeds TestNothingConfirmedIsLost runs")

// A storm is a ledger under load and faults, and what its callers have been told.
type storm struct {
	*cluster
	calm      bool
	made      int
	confirmed map[protocol.EscrowID]*protocol.Prepare
	executed  []protocol.EscrowID
	last      protocol.Slot // Of the latest confirmed command.
	decided   map[protocol.PaymentID]bool
	streams   map[string]map[protocol.EscrowID]protocol.Escrow

	backups   map[*host]*memdisk.Disk
	amnesic   map[*host]bool             // Has lost its disk, and has not served since.
	awayUntil map[*host]protocol.Instant // Other faults leave it alone till then.
	needsDisk func(*host) bool           // If set, says whose disk the present members cannot do without.
	pace      time.Duration              // The most between two commands.
}

func TestNothingConfirmedIsLost(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runStorm(t, seed)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	slow.Medium(t)
	t.Parallel()
	if !bytes.Equal(runStorm(t, 1), runStorm(t, 1)) {
		t.Fatal("two runs of one seed sent different messages")
	}
}

func runStorm(t *testing.T, seed uint64) (trace []byte) {
	s := newStorm(t, []int{3, 5, 3, 1}[seed%4], seed)
	for range 25 {
		s.fault()
		s.pass(s.upTo(time.Second >> s.random.IntN(4)))
	}
	s.settle()
	return s.trace.Sum(nil)
}

func newStorm(t *testing.T, replicas int, seed uint64) *storm {
	return stormOver(newCluster(t, replicas, seed))
}

func stormOver(c *cluster) *storm {
	s := &storm{
		cluster: c, confirmed: map[protocol.EscrowID]*protocol.Prepare{},
		decided: map[protocol.PaymentID]bool{}, streams: map[string]map[protocol.EscrowID]protocol.Escrow{},
		backups: map[*host]*memdisk.Disk{}, amnesic: map[*host]bool{}, awayUntil: map[*host]protocol.Instant{}, pace: 40 * ms,
	}
	s.trip = []time.Duration{ms, 10 * ms, 60 * ms}[s.random.IntN(3)]
	s.sync = []time.Duration{ms, 10 * ms, 80 * ms}[s.random.IntN(3)]
	s.options.CheckpointBytes = 4 << 10 << s.random.IntN(5)
	s.up()
	s.member("wallet").ok(ours.charter(epoch.Add(time.Hour)))
	for _, name := range []string{"wallet", "carol", "operator"} {
		s.streams[name] = s.member(name).watch(protocol.Watch{Held: true, Proofs: true}, nil)
	}
	s.notary(s.member("n2"))
	s.load()
	return s
}

// settle ends the faults, and checks all that the callers were told.
func (s *storm) settle() {
	s.calm, s.ackDelay = true, 0
	s.pass(5 * time.Second)
	s.up()
	s.await("every command to be answered, and every escrow to settle", time.Minute, func() bool {
		leader := s.leader()
		return s.member("wallet").client.Pending()+s.member("carol").client.Pending() == 0 &&
			leader != nil && leader.replica.book.HeldCount() == 0
	})
	s.pass(5 * time.Second)
	s.audit()
}

// notary answers each question with a verdict, and always the same one.
func (s *storm) notary(m *member) {
	m.hear = func(from string, input any) {
		if ask, ok := input.(*protocol.Ask); ok {
			for _, execute := range []bool{true, false} {
				payments := slices.DeleteFunc(slices.Clone(ask.Payments), func(t protocol.Terms) bool { return t.Details[0]%2 == 0 != execute })
				for _, terms := range payments {
					s.decided[terms.ID()] = execute
				}
				if len(payments) > 0 {
					m.out.Send(from, ours.decide(execute, payments...))
				}
			}
		}
	}
}

func (s *storm) load() {
	if s.calm {
		return
	}
	s.after(s.upTo(s.pace), s.load)
	s.made++
	payer, payee, m := fmt.Sprint(s.random.IntN(100)), "carol", s.member("wallet")
	if s.made%2 == 0 {
		payer, payee, m = payee, payer, s.member("carol")
	}
	p := escrow(protocol.Mode(1+s.random.IntN(2)), slot(payer, s.made), payee, s.now.Add(s.upTo(3*time.Second)))
	command := wire.Value(p)
	switch s.random.IntN(4) {
	case 0:
		p = &protocol.Prepare{Slot: p.Slot, Payee: payee, Amount: 7}
		command = &protocol.Transfer{Slot: p.Slot, Payee: payee, Amount: 7}
	case 1:
		s.readLast()
	}
	m.do(command, func(r *protocol.Reply) {
		if r.Refusal == protocol.Expired {
			return
		}
		if _, shown := s.streams[m.host.name][p.On("L")]; r.Refusal != protocol.OK || !shown {
			s.t.Fatalf("the reply to a good command is %q, and its change came first: %v", r.Refusal, shown)
		}
		s.confirmed[p.On("L")], s.last = p, p.Slot
		if p.Terms.Mode == protocol.Universal && s.made%3 > 0 {
			m.do(claim(p), func(r *protocol.Reply) {
				if r.Refusal == protocol.OK {
					s.executed = append(s.executed, p.On("L"))
				} else if r.Refusal != protocol.AlreadyRefunded {
					s.t.Fatalf("a good claim got %q", r.Refusal)
				}
			})
		}
	})
}

// readLast checks that a read sees what was confirmed to another caller before it began.
func (s *storm) readLast() {
	if last := s.last; last.Payer != "" {
		s.member("operator").do(&protocol.Find{Payer: last.Payer, Key: last.Key}, func(r *protocol.Reply) {
			if r.Refusal != protocol.OK {
				s.t.Fatalf("a read of a confirmed escrow got %q", r.Refusal)
			}
		})
	}
}

func (s *storm) fault() {
	h := s.replicas[s.random.IntN(len(s.replicas))]
	if leader := s.leader(); leader != nil && s.random.IntN(2) == 0 {
		h = leader
	}
	for _, other := range s.replicas {
		if other.err != nil {
			s.t.Fatalf("%s stopped: %v", other.name, other.err)
		}
		if other.serving() {
			delete(s.amnesic, other)
		}
	}
	if s.now < s.awayUntil[h] {
		return
	}
	lasts := s.upTo(3 * time.Second >> s.random.IntN(6))
	switch s.random.IntN(12) {
	case 0:
		s.kill(h)
	case 1:
		s.powerOff(h, 0)
	case 2:
		for _, h := range s.replicas {
			s.powerOff(h, 0)
		}
	case 3, 4, 5:
		s.loseDisk(h)
	case 6:
		s.backups[h] = h.disk.CrashClone(vfs.CrashCloneCfg{})
	case 7, 8:
		h.cut = true
		s.after(lasts, func() { h.cut = false })
	case 9:
		h.paused = s.now.Add(lasts)
	case 10:
		s.hangUp(h, s.hosts[s.directory.Members[s.random.IntN(len(s.directory.Members))].Name])
	case 11:
		s.ackDelay = lasts
		s.after(lasts, func() { s.ackDelay = 0 })
	}
	for _, h := range s.replicas {
		if h.core == nil {
			s.after(s.upTo(lasts), func() {
				if h.core == nil && s.now >= s.awayUntil[h] {
					s.start(h)
				}
			})
		}
	}
}

// loseDisk gives a replica an old or empty disk, unless a majority would then have done so.
func (s *storm) loseDisk(h *host) {
	if !s.amnesic[h] && 2*(len(s.amnesic)+1) > len(s.replicas) || s.needsDisk != nil && s.needsDisk(h) {
		return
	}
	s.kill(h)
	h.disk, s.amnesic[h] = memdisk.New(), true
	if old := s.backups[h]; old != nil && s.random.IntN(3) > 0 {
		h.disk = old.CrashClone(vfs.CrashCloneCfg{})
	}
}

func (s *storm) audit() {
	escrows := s.export(s.replicas[0])
	final, balances := map[protocol.EscrowID]protocol.Escrow{}, map[string]protocol.Amount{}
	for _, e := range escrows {
		if _, twice := final[e.ID]; twice {
			s.t.Fatalf("%s is in the history twice", e.ID)
		}
		if final[e.ID] = e; e.State == protocol.Executed {
			balances[e.Payer] -= e.Amount
			balances[e.Payee] += e.Amount
		}
		if e.Terms.Mode == protocol.Atomic && (s.decided[e.Terms.ID()] != (e.State == protocol.Executed) || !e.Certificate.Proves(e.Verdict(), &ours.Committee)) {
			s.t.Fatalf("%s is %v without that verdict", e.ID, e.State)
		}
	}
	for _, h := range s.replicas {
		if !reflect.DeepEqual(s.export(h), escrows) {
			s.t.Fatalf("%s and %s have different histories", h.name, s.replicas[0].name)
		}
		for name, change := range balances {
			if b := h.replica.book.Balance(name); b.Available != opening+change || b.Held != 0 {
				s.t.Fatalf("%s has %+v, and the history says %d", h.name, b, opening+change)
			}
		}
		var want, got []uint64
		for _, e := range escrows {
			want = append(want, e.Cursor) // Carol is a party to them all.
		}
		for _, backward := range []bool{false, true} {
			for r := range h.replica.store.History("carol", map[bool]uint64{true: protocol.Present}[backward], backward) {
				got = append(got, r.Cursor)
			}
			if !slices.Equal(got, want) {
				s.t.Fatalf("%s lists an account's history as %v, and not %v", h.name, got, want)
			}
			got = nil
			slices.Reverse(want)
		}
	}
	for id, p := range s.confirmed {
		if e := final[id]; e.Payee != p.Payee || e.Amount != p.Amount || e.Terms != p.Terms {
			s.t.Fatalf("%s was confirmed, and is lost", id)
		}
	}
	for _, id := range s.executed {
		if final[id].State != protocol.Executed {
			s.t.Fatalf("the claim of %s was confirmed, and is lost", id)
		}
	}
	for name, stream := range s.streams {
		if len(stream) != len(final) {
			s.t.Fatalf("%s was shown %d escrows of %d", name, len(stream), len(final))
		}
		for id, e := range stream {
			if f := final[id]; f.State != e.State || f.Cursor != e.Cursor || f.SettledAt != e.SettledAt {
				s.t.Fatalf("%s was shown %+v, and the ledger has %+v", name, e, f)
			}
		}
	}
	if len(s.confirmed) < 20 {
		s.t.Fatalf("only %d commands were confirmed, which tests nothing", len(s.confirmed))
	}
}
