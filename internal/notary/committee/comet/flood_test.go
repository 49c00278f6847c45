package comet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sys/unix"

	"example.com/relay/internal/flow"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol/wire"
)

// floods returns the costliest packets that we know of, for a committee that has decided some blocks and is idle.
func (c *committee) floods() map[string][]byte {
	chain := c.logs[victim].chain
	last := chain.height()
	next := int64(last + 1)
	block, commit, err := chain.verify(chain.load(last))
	must(err)
	full := func(items ...[]byte) []byte {
		return wire.Encode(&packet{consensusPacket, last, slices.Repeat(items, max(maxItems/len(items), 1))})
	}
	forged := func(height int64, round int32) []byte {
		vote := commit.GetVote(int32(slices.IndexFunc(commit.Signatures, func(s types.CommitSig) bool { return s.Signature != nil })))
		vote.Height, vote.Round = height, round
		return full(encode(&consensus.VoteMessage{Vote: vote}))
	}
	parts := func(change func(*cmtproto.Block)) []byte {
		raw := sure(block.ToProto())
		change(raw)
		var items [][]byte
		set := types.NewPartSetFromData(sure(raw.Marshal()), types.BlockPartSizeBytes)
		for i := range int(set.Total()) {
			items = append(items, encode(&consensus.BlockPartMessage{Height: next, Part: set.GetPart(i)}))
		}
		return full(items...)
	}
	proof := cmtcons.BlockPart{Height: next}
	proof.Part.Proof.Aunts = make([][]byte, 60_000)
	return map[string][]byte{
		"empty items":   append(binary.AppendUvarint([]byte{byte(consensusPacket), 0}, 4e6), make([]byte, 4e6)...),
		"forged votes":  forged(next, 0),
		"far rounds":    forged(next, 1<<30),
		"later heights": forged(next+1, 0),
		"long proofs":   full(sure(proof.Wrap().(*cmtcons.Message).Marshal())),
		"small blocks":  parts(func(*cmtproto.Block) {}),
		"full blocks":   parts(func(b *cmtproto.Block) { holding(b, make([]byte, maxBlock)) }),
		"empty txs":     parts(func(b *cmtproto.Block) { b.Data.Txs = make([][]byte, maxBlock/2) }),
		"long commits":  parts(func(b *cmtproto.Block) { b.LastCommit.Signatures = make([]cmtproto.CommitSig, maxBlock/16) }),
		"fetches":       wire.Encode(&packet{kind: fetchPacket}),
		"hellos":        wire.Encode(&packet{kind: helloPacket}),
	}
}

// flooded returns a member that is alone, so that its height stays the same, and the packets to flood it with.
func flooded(t testing.TB) (*committee, map[string][]byte) {
	c := newCommittee(t)
	c.commit(string(make([]byte, MaxEntry)))
	c.commit("small")
	time.Sleep(time.Second)
	c.cut(1, 2, 3)
	return c, c.floods()
}

// What is allocated stands in for CPU time, which a test cannot measure steadily. See BenchmarkFlood for that.
func TestAFloodUsesOnlyItsSendersShare(t *testing.T) {
	slow.Test(t)
	simulate(t, func(t *testing.T) {
		c, floods := flooded(t)
		for name, data := range floods {
			time.Sleep(time.Second)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for range 1000 {
				for range min(1+(32<<10)/len(data), 50) {
					c.logs[victim].Receive(traitor, data)
				}
				time.Sleep(time.Millisecond)
				runtime.ReadMemStats(&after)
				if after.TotalAlloc-before.TotalAlloc > 512<<20 {
					t.Fatalf("a second of %s allocated over 512 MB", name)
				}
			}
			t.Logf("%s: %d MB", name, (after.TotalAlloc-before.TotalAlloc)>>20)
		}
	})
}

// BenchmarkFlood reports the part of a core that a member loses to each flood.
func BenchmarkFlood(b *testing.B) {
	cpu := func() time.Duration {
		var usage unix.Rusage
		must(unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	c, floods := flooded(b)
	for name, data := range floods {
		b.Run(name, func(b *testing.B) {
			began, before := time.Now(), cpu()
			for b.Loop() {
				for range min(1+(320<<10)/len(data), 500) {
					c.logs[victim].Receive(traitor, data)
				}
				time.Sleep(10 * time.Millisecond)
			}
			b.ReportMetric(float64(cpu()-before)/float64(time.Since(began)), "cores")
		})
	}
}

func TestAVoteWaitsForOnePacketOfAFlood(t *testing.T) {
	b, now := newInbox(), time.Now()
	for b.add(now, traitor, wire.Encode(&packet{consensusPacket, 0, make([][]byte, maxItems)})) {
	}
	b.next()
	b.add(now, 1, wire.Encode(&packet{consensusPacket, 0, [][]byte{make([]byte, 200)}}))
	first, _ := b.next()
	second, _ := b.next()
	if first.from != 1 && second.from != 1 {
		t.Error("the vote waited behind the flood")
	}
}

// A faulty member claims to be ahead, and answers each fetch as late as it can.
func TestASlowAnswerHoldsUpNoOtherFetch(t *testing.T) {
	c := newCommittee(t)
	l := c.logs[victim]
	c.cut(0, 1, 2, 3)
	l.peers[traitor].asked = time.Now().Add(-time.Minute)
	l.adopt(time.Now(), traitor, packet{})
	if wait := l.fetchWait(); wait > lagAfter {
		t.Errorf("the next member is asked only after %v", wait)
	}
}

func TestAProposerFillsOnlyItsShareOfTheLog(t *testing.T) {
	slow.Test(t)
	simulate(t, func(t *testing.T) {
		const seconds = 3
		c := newCommittee(t)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()
		unlimited := flow.Limit{PerSecond: 1 << 40, Burst: 1 << 40}
		c.logs[traitor].space = space{authors: unlimited, equal: unlimited, own: unlimited, seen: unlimited}
		for start, i := time.Now(), 0; time.Since(start) < seconds*time.Second; i++ {
			c.forgive()
			c.logs[traitor].Offer(traitor, fmt.Append(make([]byte, MaxEntry-1<<10), i))
			c.commit(fmt.Sprint(i))
		}
		got, share := 0, (seconds+2)*blockRate
		for height := range c.logs[victim].chain.height() {
			got += len(c.logs[victim].chain.load(height + 1))
		}
		if got > share || got < share/2 {
			t.Errorf("its blocks came to %d bytes, and its share is %d", got, share)
		}
	})
}

// A block needs only two of the three honest votes. The proposer keeps each block from another member, which fetches it once it is decided.
func TestAProposerGainsNoRoomByLeavingOutEachMemberInTurn(t *testing.T) {
	slow.Test(t)
	simulate(t, func(t *testing.T) {
		c := newCommittee(t)
		c.commit("first")
		time.Sleep(time.Second)
		synctest.Wait()
		unlimited := flow.Limit{PerSecond: 1 << 40, Burst: 1 << 40}
		c.logs[traitor].space = space{authors: unlimited, equal: unlimited, own: unlimited, seen: unlimited}
		c.setLoss(func(from, to int, data []byte) bool {
			return from == traitor && to == len(c.blocks)/4%3 && slices.ContainsFunc(messages(data), isPart)
		})
		start := time.Now()
		for i := 0; time.Since(start) < 3*time.Second; i++ {
			c.forgive()
			c.logs[traitor].Offer(traitor, fmt.Append(bytes.Repeat([]byte("x"), MaxEntry-1<<10), i))
			c.commit(fmt.Sprint(i))
		}
		got, share := 0, int((time.Since(start).Seconds()+2)*blockRate)
		for height := range c.logs[victim].chain.height() {
			entries, _ := c.logs[victim].chain.entries(height + 1)
			if size := len(slices.Concat(entries...)); size > smallBlock {
				got += size
			}
		}
		if t.Logf("its entries came to %d bytes, and its share is %d", got, share); got > share || got < share/2 {
			t.Error("it did not get its share")
		}
	})
}

// A member that has caught up has been charged for many seconds' blocks at once.
func TestBlocksThatAreLearnedLateLeaveADebtOfOnlyOne(t *testing.T) {
	s, now := newSpace(4), time.Now()
	for range 100 {
		s.settle(now, 0, nil, maxBlock)
	}
	if !s.allow(now.Add(time.Second), 0, maxBlock) {
		t.Error("its proposer is still refused a second later")
	}
}

// The first block is small enough to pay for its lookup. The second must be paid for too, however the requests are timed.
func TestAMemberThatKeepsAskingIsSentOnlyItsShare(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c, sent := newCommittee(t), 0
		c.commit("small")
		c.commit(string(make([]byte, MaxEntry)))
		c.cut(1, 2)
		c.setLoss(func(from, _ int, data []byte) bool {
			if from == victim && kind(data[0]) == blocksPacket {
				sent += len(data)
			}
			return true
		})
		for range 1000 {
			c.logs[victim].Receive(traitor, wire.Encode(&packet{kind: fetchPacket}))
			time.Sleep(time.Millisecond)
		}
		c.setLoss(nil)
		if share := answerRate + 3*maxFetchBytes; sent > share || sent < maxFetchBytes {
			t.Errorf("it was sent %d bytes in a second, and its share is %d", sent, share)
		}
	})
}

func TestAnHonestProposerIsNeverRefused(t *testing.T) {
	const members = 7
	proposer, voter, random := newSpace(members), newSpace(members), rand.New(rand.NewPCG(1, 2))
	now, arrived, p := time.Now(), time.Now(), newPool(members)
	for i := range 30 * members {
		p.add(i%members, make([]byte, random.IntN(150<<10)))
	}
	for range 500 {
		now = now.Add(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		at := now.Add(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
		if at.After(arrived) {
			arrived = at
		}
		if !voter.allow(arrived, 0, len(proposer.fill(now, p, random.IntN(members), skipNobody))) {
			t.Fatal("refused")
		}
	}
}

func TestAnAuthorFillsOnlyItsShareOfAProposersBlocks(t *testing.T) {
	const members, seconds = 4, 10
	s, p, start, got := newSpace(members), newPool(members), time.Now(), 0
	for range 50 {
		p.add(traitor, make([]byte, 100<<10))
	}
	for i := range 10 * seconds {
		got += len(s.fill(start.Add(time.Duration(i)*100*time.Millisecond), p, 0, skipNobody))
	}
	if share := seconds*blockRate/members + maxBlock; got > share || got < share/2 {
		t.Errorf("it got %d bytes, and its share is %d", got, share)
	}
}

func skipNobody(bool) uint64 { return 0 }
