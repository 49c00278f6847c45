package cheats

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/comet"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/firms"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A socket hands each packet that is written to it to a member's log.
type socket struct {
	net.Conn
	receive func(packet []byte)
}

func (s socket) Write(frame []byte) (int, error) {
	message, err := wire.DecodeMessage(frame[4:])
	must(err)
	s.receive(message.(*notary.Packet).Data)
	return len(frame), nil
}

// firstEntries runs real logs, of which only the first member's has any entries, and cheats. The last
// member is down, so a block needs the cheat's own votes. It returns the first that an honest member gets.
// With two of four faulty, a proposal that is late can stop the log for good, so the time is simulated.
func firstEntries(t *testing.T, will Will, entries ...[]byte) (first [][]byte) {
	// The race detector of Go 1.26 can crash if two threads fire timers of one bubble at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) { first = runLogs(t, will, entries) })
	return first
}

func runLogs(t *testing.T, will Will, entries [][]byte) [][]byte {
	var keys []protocol.PrivateKey
	for i := range 4 {
		keys = append(keys, protocol.KeyFromSeed(protocol.Digest(fmt.Sprint("member ", i))))
	}
	slices.SortFunc(keys, func(a, b protocol.PrivateKey) int { return a.Public().Compare(b.Public()) })
	var committee protocol.Committee
	for _, key := range keys {
		committee.Members = append(committee.Members, firms.Member(key.Public()))
	}

	logs, links, delivered := make([]*comet.Log, 3), make([]net.Conn, 3), make(chan [][]byte, 1)
	var writing sync.Mutex
	for me := range logs {
		links[me] = Consensus(socket{receive: func(packet []byte) { logs[me].Receive(0, packet) }}, "peer", keys[0], will)
		logs[me] = comet.New(comet.Config{
			Committee: committee, Key: keys[me], Store: memstore.New(), Pruned: func() {}, Failed: func(err error) { t.Error(err) },
			Send: func(to int, data []byte) {
				if to < len(logs) && me != 0 {
					logs[to].Receive(me, data)
				} else if to < len(logs) {
					var message wire.Value = &notary.Packet{Within: notary.Within{Committee: committee.ID()}, Data: data}
					frame := wire.EncodeMessage(message)
					writing.Lock()
					defer writing.Unlock()
					sure(links[to].Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)))
				}
			},
			Deliver: func(_ uint64, entries [][]byte) {
				if me == 1 && len(entries) > 0 && len(delivered) == 0 {
					delivered <- entries
				}
			},
		})
	}
	for _, entry := range entries {
		logs[0].Offer(0, entry)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for _, log := range logs {
		running.Go(func() { log.Run(ctx) })
	}
	select {
	case entries := <-delivered:
		return entries
	case <-ctx.Done():
		return nil
	}
}

// A cheat whose forgeries were malformed would be no more than a silent one.
func TestHonestMembersDecideOnASwappedBlock(t *testing.T) {
	entry := func(finding tally.Finding) []byte {
		return wire.Encode(&tally.Entry{Observations: []tally.Observation{{Finding: finding}}})
	}
	yes, no := entry(tally.Accepted), entry(tally.Lapsed)
	will := Will{Wants: func() []How { return []How{Censor} }, Count: func(string) {}}
	if got := firstEntries(t, will, no, yes); len(got) != 1 || !slices.Equal(got[0], no) {
		t.Errorf("the block holds %x, and not only the lapse", got)
	}
}

// Both honest members are in one half here, which by some seed is the half that gets the other block.
func TestHonestMembersDecideOnTheOtherOfTwoBlocks(t *testing.T) {
	for seed := range uint64(20) {
		will := Will{Seed: seed, Wants: func() []How { return []How{Equivocate} }, Count: func(string) {}}
		got := firstEntries(t, will, []byte("first"), []byte("second"))
		if len(got) == 0 {
			t.Fatal("no block was decided")
		} else if string(got[0]) == "second" {
			return
		}
	}
	t.Error("they only ever decide on the block that the cheat's engine made")
}
