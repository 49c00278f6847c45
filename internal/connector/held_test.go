package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/connector/claims"
	"example.com/relay/protocol"
)

// dueOnA returns A's notice of an escrow, and another ledger's word that it has been paid out.
func dueOnA(n int, expiry protocol.Instant) (protocol.Notice, protocol.Escrow) {
	out := executed(n, 1)
	in := onA(protocol.PaymentID(out.Key), protocol.Prepare{Payee: "C", Terms: dustTerms, Expiry: expiry})
	out.Key = protocol.Hash(in.ID)
	return in.Notice(), out
}

// notice has A give such a notice.
func (d *desk) notice(n int, expiry protocol.Instant) protocol.Escrow {
	notice, out := dueOnA(n, expiry)
	d.step("A/0", &protocol.Changes{Stream: d.streams["A/0"], Live: true, Due: []protocol.Notice{notice}})
	return out
}

// A siege is a connector or a standby between A, B and the liar X. Others flood A, which now reads nothing.
type siege struct {
	*truthfulLedgers
	links map[string][]protocol.EscrowID // The claims that each of A's replicas has been sent.
}

func eachSiege(t *testing.T, run func(*testing.T, *siege)) {
	for name, form := range map[string]struct{ standby, replicated bool }{
		"connector": {}, "standby": {standby: true}, "connector, with a follower": {replicated: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, vfs.NewMem())
			d.withLiar()
			s := &siege{links: map[string][]protocol.EscrowID{}}
			s.truthfulLedgers = start(t, d.config, form.standby, vfs.NewMem(), d.clock, nil)
			if form.replicated {
				d.join("A/1", config.Replica, protocol.KeyFromSeed([32]byte{2}))
				if err := s.core.(*Connector).Configure(s.now, d.config); err != nil {
					t.Fatal(err)
				}
			}
			run(t, s)
		})
	}
}

func (s *siege) tell(ledger string, m protocol.Changes) {
	m.Stream, m.Live = s.streams[ledger], true
	s.core.Step(s.now, ledger+"/0", &m)
	s.pass(time.Second)
}

func (s *siege) pass(d time.Duration) {
	const rounds = 20
	for range rounds {
		s.now = s.now.Add(d / rounds)
		for _, e := range s.core.Ready(s.now).Send {
			if r, ok := e.Message.(*protocol.Request); ok {
				if claim, ok := r.Body.(*protocol.Claim); ok {
					s.links[e.To] = append(s.links[e.To], claim.Escrow)
				}
			}
		}
	}
}

// dust returns many such pairs.
func dust(expiry protocol.Instant) (notices []protocol.Notice, outs []protocol.Escrow) {
	for i := range 500 {
		notice, out := dueOnA(i+1, expiry)
		notices, outs = append(notices, notice), append(outs, out)
	}
	return notices, outs
}

func (s *siege) wantNearTheFront(t *testing.T, out protocol.Escrow) {
	t.Helper()
	if i := slices.Index(s.links["A/0"], protocol.EscrowID(out.Key)); i < 0 || i > 32 {
		t.Errorf("the true claim has place %d, of %d in the link", i, len(s.links["A/0"]))
	}
}

func TestOnlyAClaimThatEarnsTimeOvertakes(t *testing.T) {
	for name, fill := range map[string]func(*siege){
		"made-up executions": func(s *siege) {
			_, outs := dust(s.now)
			s.tell("X", protocol.Changes{Escrows: outs})
		},
		"an honest ledger's executions that have long been claimed": func(s *siege) {
			_, outs := dust(s.now)
			s.tell("B", protocol.Changes{Escrows: outs})
		},
		"real escrows that a liar says are urgent": func(s *siege) {
			notices, outs := dust(s.now.Add(24 * time.Hour))
			s.tell("A", protocol.Changes{Due: notices})
			s.tell("X", protocol.Changes{Escrows: outs})
		},
		"escrows that another settles while their claims wait": func(s *siege) {
			notices, outs := dust(s.now.Add(time.Hour))
			s.tell("A", protocol.Changes{Due: notices})
			s.tell("B", protocol.Changes{Escrows: outs})
			var settled []protocol.EscrowID
			for _, n := range notices {
				settled = append(settled, n.On("A"))
			}
			s.tell("A", protocol.Changes{Settled: settled})
			s.pass(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSiege(t, func(t *testing.T, s *siege) {
				fill(s)
				notice, out := dueOnA(0, s.now.Add(5*time.Second))
				s.tell("B", protocol.Changes{Escrows: []protocol.Escrow{out}})
				s.tell("A", protocol.Changes{Due: []protocol.Notice{notice}})
				s.wantNearTheFront(t, out)
			})
		})
	}
}

// X knows the true signature, and tells it first. It says that there is no hurry, and has every claim on its word dropped.
func TestALiarCannotUseUpAnEscrowsProof(t *testing.T) {
	eachSiege(t, func(t *testing.T, s *siege) {
		notice, out := dueOnA(0, s.now.Add(time.Hour))
		s.tell("A", protocol.Changes{Due: []protocol.Notice{notice}})
		_, lies := dust(s.now)
		lie := out
		lie.Expiry = s.now.Add(24 * time.Hour)
		s.tell("X", protocol.Changes{Escrows: append(lies, lie)})
		if c, ok := s.core.(*Connector); ok {
			c.accounts["A"].claims.For(&c.accounts["X"].venue).Close()
		}
		s.tell("B", protocol.Changes{Escrows: []protocol.Escrow{out}})
		s.pass(time.Hour - 10*time.Second)
		s.wantNearTheFront(t, out)
	})
}

func TestParkedDustKeepsNoEscrowFromBeingKnown(t *testing.T) {
	eachSiege(t, func(t *testing.T, s *siege) {
		var a *venue
		switch core := s.core.(type) {
		case *Connector:
			a = &core.accounts["A"].venue
		case *Standby:
			a = core.watched["A"]
		}
		for i := range claims.MaxShown {
			a.claims.Hold(protocol.EscrowID(executed(i, 0).Key), protocol.PaymentID{}, 0, claims.MaxShown)
		}
		notice, out := dueOnA(0, s.now.Add(5*time.Second))
		_, lies := dust(s.now)
		s.tell("X", protocol.Changes{Escrows: lies})
		s.tell("A", protocol.Changes{Due: []protocol.Notice{notice}})
		s.tell("B", protocol.Changes{Escrows: []protocol.Escrow{out}})
		s.wantNearTheFront(t, out)
	})
}

// A thief would fill the link to A while that holds nothing to claim, and only then bring its universal escrow.
func TestTheLinkIsKeptShortThoughThereIsNothingToClaim(t *testing.T) {
	d, sent := newDesk(t, vfs.NewMem()), 0
	for range 500 {
		d.accounts["A"].ledger.Do(d.clock, &protocol.Void{}, nil)
	}
	for _, e := range d.Ready(d.clock).Send {
		if _, ok := e.Message.(*protocol.Request); ok {
			sent++
		}
	}
	if sent == 0 || sent > 32 {
		t.Errorf("%d requests of 500 are sent", sent)
	}
}

func TestAFewClaimsOvertakeOnceTheyAreOverdue(t *testing.T) {
	eachSiege(t, func(t *testing.T, s *siege) {
		notices, outs := dust(s.now.Add(time.Hour))
		s.tell("A", protocol.Changes{Due: notices[:16]})
		s.tell("B", protocol.Changes{Escrows: outs[:16]})
		if s.pass(4 * time.Minute); !slices.Contains(s.links["A/0"], protocol.EscrowID(outs[15].Key)) {
			t.Errorf("the leader has read nothing for two of its commits, and only %d claims have left", len(s.links["A/0"]))
		}
	})
}
