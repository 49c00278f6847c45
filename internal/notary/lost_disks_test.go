package notary_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// Real cores over the modelled log; members lose their disks one after another, each once
// the last has caught up, among power cuts, stuck syncs, censored entries and lost messages.
func TestDisksLostInTurn(t *testing.T) {
	slow.Heavy(t)
	for part := range uint64(8) {
		t.Run(fmt.Sprint(part), func(t *testing.T) { t.Parallel(); loseInTurn(t, 100*part, 100*(part+1)) })
	}
}

func loseInTurn(t *testing.T, first, end uint64) {
	var losses, verdicts, fast int
	for seed := first; seed < end; seed++ {
		r, s, behind := rand.New(rand.NewPCG(seed, 1)), newStory(t, 4), -1
		var payments []protocol.Terms
		for range 150 {
			i := r.IntN(4)
			if behind >= 0 && s.members[behind].core != nil {
				if seats := s.members[behind].core.Status().Seats; len(seats) > 0 && seats[0].CaughtUp {
					behind = -1
				}
			}
			switch r.IntN(14) {
			case 0, 1, 2:
				terms := s.terms(s.now.Add(time.Duration(400+r.IntN(300)) * time.Millisecond))
				payments, s.labels[terms.ID()] = append(payments, terms), fmt.Sprint("a payment of seed ", seed)
				for _, name := range s.names[:1+r.IntN(4)] {
					s.send("ledger", name, s.submit(terms, true))
				}
			case 3, 4:
				s.send("ledger", s.names[i], ask(payments...))
			case 5:
				if len(payments) > 0 { // A receiver that signs both ways.
					s.send("ledger", s.names[i], s.submit(payments[r.IntN(len(payments))], r.IntN(2) == 0))
				}
			case 6:
				s.dropped[[]string{"Leaves", "Entry", "Votes", "Endorsement"}[r.IntN(4)]+s.names[i]] = true
			case 7:
				s.censored[i], s.members[i].stuck = r.IntN(2) == 0, r.IntN(4) == 0
			case 8:
				s.do("heal", nil)
				s.do([]string{"reveal", "resume", "resume", "stall"}[r.IntN(4)], nil)
			case 9:
				s.copies[i] = s.members[i].disk.Synced()
			case 10:
				s.kill(i)
				s.start(i, s.members[i].disk.Synced())
			case 11, 12:
				if behind < 0 {
					disk := memstore.New()
					if s.copies[i] != nil && r.IntN(2) == 0 {
						disk = s.copies[i].Synced()
					}
					s.kill(i)
					s.start(i, disk)
					behind, losses = i, losses+1
				}
			}
			s.run(time.Duration(1+r.IntN(3)*r.IntN(60)) * time.Millisecond)
		}
		for _, verb := range []string{"heal", "reveal", "resume"} {
			s.do(verb, nil)
		}
		s.do("unstick", []string{"all"})
		for range 4 {
			s.run(2 * time.Second)
			for _, name := range s.names {
				s.send("ledger", name, ask(payments...))
			}
		}
		s.run(2 * time.Second)
		if len(s.verdicts) != len(payments) {
			t.Errorf("seed %d: %d of %d decided", seed, len(s.verdicts), len(payments))
		}
		verdicts += len(s.verdicts)
		for _, told := range s.told {
			if strings.Contains(told, "by votes") {
				fast++
			}
		}
	}
	t.Logf("%d disks lost in turn, %d verdicts, %d first heard by votes, none contradicted", losses, verdicts, fast)
}
