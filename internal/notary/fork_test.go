package notary_test

// Four real notaries (notary.Run, CometBFT, Pebble, TLS on loopback). One lies; one honest
// member loses power and comes back with all that it had synced; the network delays.
// All of that is within docs/promises.md. If the member comes back without its lock, one
// height is decided twice, and the payment may get both certificates.
// The second test is the control: the same schedule without the liar's one extra vote.

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/internal/link"
	"example.com/relay/internal/node"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

const memberY, memberV, memberX, memberL = 0, 1, 2, 3 // V loses power, and L lies.

type logPacket struct {
	kind   uint8 // 0 is a status, and 2 consensus.
	height uint64
	items  [][]byte
}

func (p *logPacket) Code(c *wire.Coder) { wire.Enum(c, &p.kind, 5); c.Fields(&p.height, &p.items) }

type cuttable struct {
	net.Conn
	cut func() bool
}

func (c cuttable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.cut() {
		return 0, errors.New("cut")
	}
	return n, err
}

func (c cuttable) Write(p []byte) (int, error) {
	if c.cut() {
		return 0, errors.New("cut")
	}
	return c.Conn.Write(p)
}

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// decisions watches the log itself, since the notaries' own rules may keep a fork from showing in their verdicts.
type decisions struct {
	voters map[string]map[int]bool
	blocks map[int64]string
}

// note takes an honest member's vote. Two precommits for a block decide it, since the liar will add a third.
func (d decisions) note(t *testing.T, member int, v *types.Vote) {
	if v.Type != cmtproto.PrecommitType || !v.BlockID.IsComplete() {
		return
	}
	block := v.BlockID.String()
	key := fmt.Sprint(v.Height, v.Round, block)
	if d.voters[key] == nil {
		d.voters[key] = map[int]bool{}
	}
	d.voters[key][member] = true
	if len(d.voters[key]) < 2 {
		return
	}
	if before := d.blocks[v.Height]; before != "" && before != block {
		t.Errorf("height %d was decided twice: %s and %s", v.Height, before, block)
	}
	d.blocks[v.Height] = block
}

func TestOneLiarAndOnePowerCutGiveBothVerdicts(t *testing.T) {
	slow.Test(t)
	fork(t, true, false)
}

func TestOneLiarAndOnePowerCutControl(t *testing.T) {
	slow.Test(t)
	fork(t, false, false)
}

// A member syncs a block before it endorses a verdict, and then has no need of its lock.
// So here the liar keeps the deciding precommit to itself, and only the journal protects the block.
func TestOneLiarAndOnePowerCutDecideNoHeightTwice(t *testing.T) {
	slow.Test(t)
	fork(t, true, true)
}

func fork(t *testing.T, voteTwice, hideDecision bool) {
	c := newCluster(t, 4)
	var isolated atomic.Int64 // The honest member that the other two cannot reach just now.
	isolated.Store(-1)
	c.world = func(me int, w *node.World) {
		w.Tap = func(peer string, conn net.Conn) net.Conn {
			other := slices.Index(c.names, peer)
			return cuttable{conn, func() bool {
				away := int(isolated.Load())
				return other >= 0 && other != memberL && me != memberL && (me == away || other == away)
			}}
		}
	}
	c.start(c.everyone()...)
	c.found()
	c.pay()
	c.listen(2*time.Second, func() bool { return false }) // The log goes quiet.
	c.kill(memberL)                                       // From here on L's key is in the liar's hands.

	ctx, cancel := context.WithCancel(t.Context())
	var liar sync.WaitGroup
	defer liar.Wait()
	defer cancel()
	id, key := c.committee.ID(), c.keys[c.names[memberL]]
	within, chain, seed := notary.Within{Committee: id}, base64.RawURLEncoding.EncodeToString(id[:]), key.Seed()
	cometKey := ed25519.PrivKey(voi.NewKeyFromSeed(seed[:]))
	var validators []*types.Validator
	for _, k := range c.committee.Identities() {
		validators = append(validators, types.NewValidator(ed25519.PubKey(k[:]), 10))
	}
	index, _ := types.NewValidatorSet(validators).GetByAddress(cometKey.PubKey().Address())
	encode := func(m consensus.Message) []byte {
		return sure(sure(consensus.MsgToProto(m)).(p2p.Wrapper).Wrap().(*cmtcons.Message).Marshal())
	}
	vote := func(like *types.Vote, block types.BlockID) []byte {
		v := like.Copy()
		v.BlockID, v.ValidatorAddress, v.ValidatorIndex = block, cometKey.PubKey().Address(), index
		v.Signature = sure(cometKey.Sign(types.VoteSignBytes(chain, v.ToProto())))
		return encode(&consensus.VoteMessage{Vote: v})
	}

	terms := c.terms(in(4 * time.Second))
	accept := c.submit(terms, true)
	verdicts := []protocol.Verdict{{Payment: terms.ID(), Execute: true}, {Payment: terms.ID()}}
	certificates := make(chan protocol.Certificate, 2)
	var second, agreed, decided atomic.Bool
	decisions := decisions{voters: map[string]map[int]bool{}, blocks: map[int64]string{}}

	mesh := sure(link.New(ctx, key, c.network))
	if err := mesh.Listen(c.network.Member(c.names[memberL]).Address); err != nil {
		t.Fatal(err)
	}
	say := func(to int, kind uint8, items ...[]byte) {
		mesh.Send(c.names[to], &notary.Packet{Within: within, Data: wire.Encode(&logPacket{kind, 0, items})})
	}
	precommits := map[int]*types.Vote{} // The last for a block, in the first part.
	signed, done := map[protocol.Hash]map[int]protocol.Signature{}, [2]bool{}
	hear := func(name string, message any) {
		from := slices.Index(c.names, name)
		switch m := message.(type) {
		case *deliver.Endorsement: // L adds its own to any that it can get.
			for i, verdict := range verdicts {
				tree := protocol.NewTree([]protocol.Verdict{verdict}, protocol.Digest("history", &m.History))
				seal := protocol.Seal{Committee: id, Height: m.Height}
				if !c.committee.Members[from].Key.Signed(seal.Statement(tree.Root()), m.Signature) {
					continue
				}
				if from == memberY && verdict.Execute {
					agreed.Store(true)
				}
				if done[i] {
					continue
				}
				if signed[seal.Statement(tree.Root())] == nil {
					signed[seal.Statement(tree.Root())] = map[int]protocol.Signature{memberL: key.Sign(seal.Statement(tree.Root()))}
				}
				signers := signed[seal.Statement(tree.Root())]
				signers[from] = m.Signature
				own := *m
				own.Signature, own.Reply = signers[memberL], true
				for member := range 4 {
					if s, ok := signers[member]; ok {
						seal.Votes = append(seal.Votes, protocol.Vote{Member: member, Signature: s})
					} else if member != memberX {
						mesh.Send(c.names[member], &own)
					}
				}
				done[i] = len(seal.Votes) >= 3
				if done[i] {
					certificates <- protocol.Certificate{Seal: seal, Path: tree.Path(0)}
				}
			}
		case *notary.Packet:
			var p logPacket
			if wire.Decode(m.Data, &p) != nil || p.kind != 2 || from == int(isolated.Load()) {
				return
			}
			for _, item := range p.items {
				var raw cmtcons.Message
				_ = raw.Unmarshal(item)
				vm, ok := sure(consensus.MsgFromProto(sure(raw.Unwrap()))).(*consensus.VoteMessage)
				if !ok || string(vm.Vote.ValidatorAddress) != string(validators[from].Address) {
					continue
				}
				v, last := vm.Vote, precommits[memberV]
				decisions.note(t, from, v)
				switch {
				case second.Load() && v.Height == last.Height && v.Round <= last.Round:
				case !second.Load() && voteTwice && from == memberV && v.Type == cmtproto.PrevoteType && v.BlockID.IsComplete():
					// The trick: prevote nil, claim a quorum for the block, prevote the block. The claim is not journalled.
					claim := &consensus.VoteSetMaj23Message{Height: v.Height, Round: v.Round, Type: v.Type, BlockID: v.BlockID}
					say(from, 2, vote(v, types.BlockID{}), encode(claim), vote(v, v.BlockID))
				default: // Otherwise L agrees with whatever each member says.
					if !second.Load() && v.Type == cmtproto.PrecommitType && v.BlockID.IsComplete() {
						precommits[from] = v
						if hideDecision {
							decided.Store(len(decisions.blocks) > 0)
							continue
						}
					}
					say(from, 2, vote(v, v.BlockID))
				}
			}
		}
	}
	liar.Go(func() {
		no := &tally.Entry{Committee: within.Committee, Member: memberL, Life: 1, Observations: []tally.Observation{tally.Observe(&terms, tally.Lapsed, nil)}}
		no.Signature = key.Sign(no.Digest())
		for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; mesh.Flush() {
			select {
			case <-ctx.Done():
			case e := <-mesh.Urgent():
				mesh.Handle(e, hear)
			case e := <-mesh.Events():
				mesh.Handle(e, hear)
			case <-ticks:
				for member := range memberL {
					say(member, 0)
					if second.Load() && member != memberX { // End the old round without a decision, and say no.
						v, x := precommits[memberV], precommits[memberX]
						say(member, 2, vote(v, types.BlockID{}), encode(&consensus.VoteMessage{Vote: v}), encode(&consensus.VoteMessage{Vote: x}))
						mesh.Send(c.names[member], no)
					}
				}
			}
		}
	})
	await := func(verdict protocol.Verdict, patience time.Duration) bool {
		for end := time.Now().Add(patience); time.Now().Before(end); {
			select {
			case cert := <-certificates:
				var by []string
				for _, v := range cert.Seal.Votes {
					by = append(by, "YVXL"[v.Member:v.Member+1])
				}
				t.Logf("execute=%v at height %d, signed by %v, valid=%v", verdict.Execute, cert.Seal.Height, by, cert.Proves(verdict, &c.committee))
				return cert.Proves(verdict, &c.committee)
			case <-time.After(200 * time.Millisecond):
				if second.Load() {
					c.send(ask(terms), memberY)
					c.mesh.Flush()
				}
			}
		}
		return false
	}

	// 1. Y is out of reach. The acceptance gets to V and X, and V, X and L decide: execute.
	isolated.Store(memberY)
	time.Sleep(700 * time.Millisecond)
	c.send(accept, memberV, memberX)
	c.mesh.Flush()
	if hideDecision {
		c.until("a decision", func() {}, decided.Load)
	} else if !await(verdicts[0], 10*time.Second) {
		t.Fatal("no first certificate")
	}
	// 2. V loses power, and keeps all that it had synced. The deadline passes, and Y is asked.
	c.kill(memberV)
	time.Sleep(time.Until(terms.Deadline.Time()))
	c.send(ask(terms), memberY)
	c.mesh.Flush()
	// 3. Now X is out of reach. V is back without its lock, and V, Y and L decide the same height again.
	c.stops[memberX]() // Simply slow would do; this keeps it from telling Y while the cut moves.
	isolated.Store(memberX)
	second.Store(true)
	c.start(memberV)
	if await(verdicts[1], 8*time.Second) && !hideDecision {
		t.Fatal("PROMISE 1 BROKEN: one payment has a genuine execute certificate and a genuine abort certificate, with one faulty notary of four")
	}
	t.Logf("at most one certificate; Y came to endorse the first verdict: %v", agreed.Load())
}
