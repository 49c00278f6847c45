package flood

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.com/relay/internal/config"
	"example.com/relay/internal/notary"
	answers "example.com/relay/internal/notary/committee/batch"
	"example.com/relay/internal/notary/committee/deliver"
	"example.com/relay/internal/notary/committee/tally"
	"example.com/relay/internal/notary/rejoin/statesync"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

func (m *member) within() notary.Within { return notary.Within{Committee: m.committee} }

// asks are about payments that have lapsed, and each notary is asked about different ones.
func (a *aim) asks() source {
	return anew(func(int) wire.Value {
		ask := &protocol.Ask{Payments: make([]protocol.Terms, protocol.MaxAsk)}
		for i := range ask.Payments {
			ask.Payments[i] = a.terms(protocol.Atomic, 1)
		}
		return ask
	})
}

// submits accept payments that no ledger has. Every fourth is forged, which spoils a batch of checks.
func (a *aim) submits() source {
	return anew(func(n int) wire.Value {
		if n%4 == 3 {
			forged := &protocol.Submit{Signature: a.forgery, Fast: true}
			forged.Fill([]protocol.Response{{Terms: a.terms(protocol.Atomic, a.end), Accept: true}})
			return forged
		}
		return a.repeatable(n)
	})
}

// repeatable signs only so many batches, and then replays them: a notary that ignores them must not cost us a core.
func (a *aim) repeatable(n int) *protocol.Submit { return a.acceptance(n % 2000) }

// foundings ask for new committees, and forge those of others.
func (a *aim) foundings() source {
	var keys []protocol.Member
	for _, m := range a.Network.All() {
		if m.Role == config.Notary {
			keys = append(keys, m.Seat(now()))
		}
	}
	random := rand.New(rand.NewPCG(uint64(a.Event), 0)) // The same for every victim, so that some are founded.
	return replay(fill(func(i int) wire.Value {
		random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		c := protocol.Committee{Members: slices.SortedFunc(slices.Values(keys[:len(a.Committee.Members)]), protocol.Member.Compare), Founded: protocol.Instant(i)}
		if a.Role == config.Notary {
			return &notary.Founding{Committee: c, Founders: a.forgedVotes()}
		}
		return &protocol.Found{Committee: c}
	}))
}

// entries rejoin again and again, and then fill the log with rumours: lapses, acceptances and forgeries.
// Each attack goes through more lives than the last, so it need not know where the log has got to.
func (a *aim) entries() source {
	lives, observed := 32*(a.Event+1), 0
	var unsent []tally.Observation
	return anew(func(n int) wire.Value {
		e := &tally.Entry{Committee: a.within().Committee, Member: a.Committee.Place(a.Self().Identity()), Life: uint64(lives), Seen: a.height.Load()}
		if n < lives {
			e.Life, e.Nonce = uint64(n+1), a.fresh()
		}
		for i := 0; n >= lives && i < 1<<(n%11); i++ {
			terms := a.terms(protocol.Atomic, now())
			o := tally.Observe(&terms, tally.Lapsed, nil)
			if n%3 == 1 {
				if len(unsent) == 0 {
					unsent, observed = observations(a.repeatable(observed)), observed+1
				}
				o, unsent = unsent[0], unsent[1:]
			} else if n%3 == 2 {
				o = tally.Observe(&terms, tally.Accepted, &protocol.Proof{Signature: a.forgery})
			}
			e.Observations = append(e.Observations, o)
		}
		e.Signature = a.Key.Sign(e.Digest())
		return e
	})
}

func observations(m *protocol.Submit) (list []tally.Observation) {
	tree := protocol.NewTree(m.Verdicts())
	for i := range m.Lines {
		list = append(list, tally.Observe(new(m.Terms(i)), tally.Accepted, &protocol.Proof{Path: tree.Path(i), Signature: m.Signature}))
	}
	return list
}

// batches are made up: forged votes for as many as a round may have, their leaves, and forged seals for the log.
func (a *aim) batches() source {
	me := slices.IndexFunc(a.Committee.Members, func(m protocol.Member) bool { return m.Key == a.Key.Public() })
	return anew(func(n int) wire.Value {
		votes := &protocol.Votes{Committee: a.committee, Fast: true, Member: me, Signature: a.forgery}
		leaves := &protocol.Leaves{Committee: a.committee, Root: a.fresh()}
		for range protocol.MaxRoots {
			id := protocol.PaymentID(a.fresh())
			votes.Roots, votes.Payments = append(votes.Roots, protocol.Hash(id)), append(votes.Payments, id)
			leaves.Leaves = append(leaves.Leaves, protocol.Leaf{Payment: id, Path: votes.Roots[:min(len(votes.Roots), protocol.MaxAnswerPath)]})
		}
		batch := a.repeatable(n / 3)
		e := &tally.Entry{Committee: a.within().Committee, Member: me, Life: uint64(32 * (a.Event + 1)), Seen: a.height.Load()}
		if n%3 == 2 {
			logged := answers.Of(batch)
			e.Carried.Batches = []answers.Batch{*logged}
			for _, v := range a.forgedVotes() {
				e.Carried.Votes = append(e.Carried.Votes, tally.Vote{Member: v.Member, Roots: []protocol.Hash{logged.Tree().Root()}, Signature: v.Signature})
			}
			e.Signature = a.Key.Sign(e.Digest())
		}
		return []wire.Value{votes, leaves, e}[n%3]
	})
}

// The kinds of packet in a committee's log.
const helloPacket, consensusPacket, fetchPacket, lackPacket = 1, 2, 3, 5

func (a *aim) packet(kind byte, height uint64, items ...[]byte) wire.Value {
	data := binary.AppendUvarint(binary.AppendUvarint([]byte{kind}, height), uint64(len(items)))
	for _, item := range items {
		data = append(binary.AppendUvarint(data, uint64(len(item))), item...)
	}
	return &notary.Packet{Within: a.within(), Data: data}
}

// votes are forged, each a little different, for the heights that the log is at and about to reach.
func (a *aim) votes() source {
	return anew(func(n int) wire.Value {
		height, items := a.height.Load(), make([][]byte, 32)
		for i := range items {
			member, block := i%len(a.Committee.Members), a.fresh()
			address := protocol.Hash(sha256.Sum256(a.Committee.Members[member].Key[:]))
			vote := &cmtproto.Vote{
				Type: cmtproto.PrevoteType, Height: int64(height) + 1 + int64(n%2), Round: int32(n / 2 % 2), Timestamp: time.Now(),
				BlockID:          cmtproto.BlockID{Hash: block[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: block[:]}},
				ValidatorAddress: address[:20], ValidatorIndex: int32(a.validatorIndex(member)), Signature: a.forgery[:],
			}
			items[i], _ = (&cmtcons.Message{Sum: &cmtcons.Message_Vote{Vote: &cmtcons.Vote{Vote: vote}}}).Marshal() // Every field can be encoded.
		}
		if n%4 == 0 { // A log drops a longer packet unread, so these take the place of votes.
			copy(items, a.emptyProposals(height))
		}
		return a.packet(consensusPacket, height, items...)
	})
}

// emptyProposals have no blocks. One is for our next turn, and may win back the time that the others wait for a proposer.
func (a *aim) emptyProposals(height uint64) (items [][]byte) {
	for i := range a.Committee.Members {
		block := a.fresh()
		proposal := cmtproto.Proposal{
			Type: cmtproto.ProposalType, Height: int64(height) + 1 + int64(i), PolRound: -1, Timestamp: time.Now(), Signature: a.forgery[:],
			BlockID: cmtproto.BlockID{Hash: block[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: block[:]}},
		}
		item, _ := (&cmtcons.Message{Sum: &cmtcons.Message_Proposal{Proposal: &cmtcons.Proposal{Proposal: proposal}}}).Marshal()
		items = append(items, item)
	}
	return items
}

// validatorIndex is a member's place in the engine's own order, which is by the hash of its key.
func (a *aim) validatorIndex(member int) (index int) {
	own := protocol.Hash(sha256.Sum256(a.Committee.Members[member].Key[:]))
	for _, m := range a.Committee.Members {
		if own.Compare(sha256.Sum256(m.Key[:])) > 0 {
			index++
		}
	}
	return index
}

// packets are lists of empty consensus messages.
func (a *aim) packets() source {
	return a.once(func() []burst {
		return []burst{
			cycle(a.packet(consensusPacket, 0, make([][]byte, 1<<8)...)),
			cycle(a.packet(consensusPacket, 0, make([][]byte, 1<<14)...)),
			burstOf(a.packet(consensusPacket, 0, make([][]byte, largest)...)),
		}
	})
}

// fetches ask for old blocks, pages, snapshots and signatures.
func (a *aim) fetches() source {
	return anew(func(n int) wire.Value {
		height := a.height.Load()
		old := uint64(n) % (height + 1)
		switch n % 8 {
		case 0:
			return a.packet(fetchPacket, old)
		case 1:
			return a.packet(lackPacket, height)
		case 2:
			return a.packet(helloPacket, height+1<<20)
		case 3:
			return &statesync.Fetch{Committee: a.within().Committee, Page: old + 1}
		case 4:
			return &statesync.Fetch{Committee: a.within().Committee, Height: height &^ 0xff}
		case 5:
			if n%16 == 5 { // It would seem to be keeping up, and be trusted to push verdicts.
				old = 1 << 40
			}
			return &deliver.Endorsement{Committee: a.within().Committee, Page: old, Signature: a.forgery, Reply: true}
		case 6:
			return &notary.Renewal{Within: a.within(), Until: 2 * now(), Signature: a.forgery, Reply: true}
		}
		return &notary.Stranger{Within: a.within()}
	})
}
