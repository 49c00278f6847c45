// The notaries here run in the test's own process, where the race detector would slow them many times over.

//go:build !race

package notary_test

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/relay/internal/flow"
	"example.com/relay/internal/link"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/comet"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A faulty member takes part in the log as it should, but fills each block that it proposes
// with its own observations of invented payments, and gives each other member different ones for theirs.
func TestPaddedBlocksDelayNoVerdict(t *testing.T) {
	slow.Timed(t)
	for name, invent := range map[string]func(*cluster, *protocol.Terms) tally.Observation{
		"lapses": func(_ *cluster, terms *protocol.Terms) tally.Observation {
			return tally.Observe(terms, tally.Lapsed, nil)
		},
		"true signatures": func(c *cluster, terms *protocol.Terms) tally.Observation {
			return tally.Observe(terms, tally.Accepted, proofOf(c.submit(*terms, true)))
		},
		"false signatures": func(c *cluster, terms *protocol.Terms) tally.Observation {
			return tally.Observe(terms, tally.Accepted, proofOf(c.submit(*terms, false)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const liar, bound = 3, 2 * time.Second
			c := newCluster(t, 4)
			junk := make([]tally.Observation, 1<<16)
			for i := range junk {
				terms := c.terms(in(0))
				junk[i] = invent(c, &terms)
			}
			c.start(c.everyone()...)
			c.found()
			c.pay()
			c.kill(liar)
			proposed := c.pad(liar, junk)

			var worst time.Duration
			// The log skips a proposer that spoils its turns, so the liar may need longer to have enough of them.
			for start := time.Now(); time.Since(start) < 10*time.Second || proposed() < 1<<20 && time.Since(start) < 2*time.Minute; {
				terms := c.terms(in(300 * time.Millisecond))
				c.expect(terms, false, ask(terms), 0, 1, 2)
				worst = max(worst, time.Since(terms.Deadline.Time()))
			}
			t.Logf("the liar proposed %d MB, and the latest verdict came %v after its deadline", proposed()>>20, worst)
			if proposed() < 1<<20 {
				t.Error("the liar never got its turn")
			}
			if worst > bound {
				t.Errorf("PROMISE 4 BROKEN: a verdict came %v after its deadline", worst)
			}
		})
	}
}

// pad runs a member's log with no notary behind it, and keeps its pool full. It returns a count of the bytes sent to each member.
func (c *cluster) pad(member int, junk []tally.Observation) (proposed func() int64) {
	ctx, cancel := context.WithCancel(context.Background())
	key, within := c.keys[c.names[member]], notary.Within{Committee: c.committee.ID()}
	mesh := sure(link.New(ctx, key, c.network))
	if err := mesh.Listen(c.network.Member(c.names[member]).Address); err != nil {
		c.t.Fatal(err)
	}
	var (
		running      sync.WaitGroup
		sent, height atomic.Int64
	)
	c.t.Cleanup(func() { cancel(); running.Wait() })
	log := comet.New(comet.Config{
		Committee: c.committee, Key: key, Store: memstore.New(),
		Send: func(to int, data []byte) {
			mesh.SendNow(c.committee.Members[to].Identity, &notary.Packet{Within: within, Data: data})
			if len(data) >= 8<<10 { // Only a part of a padded block is so large, so votes and claims do not count.
				sent.Add(int64(len(data) / member))
			}
		},
		Deliver: func(h uint64, _ [][]byte) { height.Store(int64(h)) },
		Pruned:  func() {}, Failed: func(err error) { c.t.Error(err) },
	})
	for _, name := range []string{"authors", "own"} { // The liar keeps to no limit on its blocks.
		limit := reflect.ValueOf(log).Elem().FieldByName("space").FieldByName(name)
		*(*flow.Limit)(limit.Addr().UnsafePointer()) = flow.Limit{PerSecond: 1 << 40, Burst: 1 << 40}
	}
	hear := func(name string, message any) {
		if p, ok := message.(*notary.Packet); ok {
			log.Receive(slices.Index(c.names, name), p.Data)
		}
	}
	running.Go(func() { log.Run(ctx) })
	running.Go(func() {
		for _, name := range c.names[:member] {
			mesh.Send(name, &notary.Packet{Within: within})
		}
		for mesh.Flush(); ctx.Err() == nil; mesh.Flush() {
			select {
			case <-ctx.Done():
			case e := <-mesh.Urgent():
				mesh.Handle(e, hear)
			case e := <-mesh.Events():
				mesh.Handle(e, hear)
			}
		}
	})
	running.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			e := &tally.Entry{Committee: within.Committee, Member: member, Life: 1, Renew: protocol.Instant(i), Observations: junk[i<<10%len(junk):][:1<<10]}
			e.Signature = key.Sign(e.Digest())
			log.Offer(member, wire.Encode(e))
			mesh.SendNow(c.committee.Members[i%member].Identity, e)
			// Any message of a height starts it, so the others keep making blocks and the liar's turn comes often.
			claim := cmtcons.VoteSetMaj23{Height: height.Load() + 1, Type: cmtproto.PrevoteType}
			item := sure(claim.Wrap().(*cmtcons.Message).Marshal())
			for other := range member {
				log.Send(other, wire.Encode(&logPacket{2, 0, [][]byte{item}}))
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return sent.Load
}
