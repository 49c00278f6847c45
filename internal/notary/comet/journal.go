package comet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/relay/internal/notary/store"
	"example.com/relay/internal/protocol"
	"example.com/relay/internal/wire"
)

// A journal is the engine's write-ahead log. Replaying it restores the engine's
// lock, which is what lets a whole committee survive a power cut. Only what led
// to a signature matters, so it is written with each signature, in one sync.
//
// The engine shows it every step and every message of its own, so this is also
// where the log learns of those.
type journal struct {
	engine  *engine
	key     ed25519.PrivKey
	height  int64
	unsaved []consensus.WALMessage
	last    signed
}

// signed is the last thing that the member signed.
type signed struct {
	height, round, step int64
	digest              protocol.Hash
	chunks              uint64 // How many rows of the journal are for this height.
}

func (s *signed) Code(c *wire.Coder) { c.Fields(&s.height, &s.round, &s.step, &s.digest, &s.chunks) }

func openJournal(e *engine, height int64) *journal {
	seed := e.log.Key.Seed()
	j := &journal{engine: e, key: ed25519.PrivKey(voi.NewKeyFromSeed(seed[:])), height: height}
	if data := e.log.Store.Get(store.LastSigned.Key(e.log.id)); data != nil {
		must(wire.Decode(data, &j.last))
	}
	return j
}

func (j *journal) Write(m consensus.WALMessage) error {
	j.engine.drainStats()
	switch m := m.(type) {
	case types.EventDataRoundState:
		j.engine.stepped()
	case consensus.EndHeightMessage:
		j.height, j.unsaved = m.Height+1, nil
	default:
		j.unsaved = append(j.unsaved, m)
	}
	return nil
}

// WriteSync is given the member's own proposals and votes, which sign has already made safe to send.
func (j *journal) WriteSync(m consensus.WALMessage) error {
	if own := sure(consensus.WALToProto(m)).GetMsgInfo(); own != nil {
		j.engine.log.send(everyone, consensusPacket, uint64(j.height-1), sure(own.Msg.Marshal()))
	}
	return j.Write(m)
}

func (j *journal) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != j.height-1 {
		return nil, false, nil
	}
	l := j.engine.log
	var saved bytes.Buffer
	for i := uint64(0); j.last.height == j.height && i < j.last.chunks; i++ {
		saved.Write(l.Store.Get(store.Journal.Key(l.id, i)))
	}
	return io.NopCloser(&saved), true, nil
}

func (*journal) FlushAndSync() error { return nil }
func (*journal) Start() error        { return nil }
func (*journal) Stop() error         { return nil }
func (*journal) Wait()               {}

var errSignedOther = errors.New("something else was signed at or after this step")

// sign never signs two things at one step, nor goes back a step. The engine's
// messages are longer than a Hash, so they cannot pass for the protocol's own.
func (j *journal) sign(next signed, message []byte) ([]byte, error) {
	next.digest = sha256.Sum256(message)
	switch cmp.Or(cmp.Compare(next.height, j.last.height), cmp.Compare(next.round, j.last.round), cmp.Compare(next.step, j.last.step)) {
	case -1:
		return nil, errSignedOther
	case 0:
		if next.digest != j.last.digest {
			return nil, errSignedOther
		}
	case 1:
		j.save(next)
	}
	if err := j.engine.log.Store.Sync(); err != nil {
		return nil, err
	}
	return j.key.Sign(message)
}

func (j *journal) save(next signed) {
	if next.height == j.last.height {
		next.chunks = j.last.chunks
	}
	var chunk bytes.Buffer
	for _, m := range j.unsaved {
		must(consensus.NewWALEncoder(&chunk).Encode(&consensus.TimedWALMessage{Msg: m}))
	}
	l := j.engine.log
	row := store.Journal.Key(l.id, next.chunks)
	next.chunks++
	l.Store.Write(store.Change{Key: row, Value: chunk.Bytes()}, store.Change{Key: store.LastSigned.Key(l.id), Value: wire.Encode(&next)})
	j.last, j.unsaved = next, nil
}

// A signer is the member's key, as the engine wants it.
type signer struct{ *journal }

func (s signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s signer) SignProposal(chain string, p *cmtproto.Proposal) (err error) {
	p.Signature, err = s.sign(signed{height: p.Height, round: int64(p.Round)}, types.ProposalSignBytes(chain, p))
	return err
}

func (s signer) SignVote(chain string, v *cmtproto.Vote) (err error) {
	v.Timestamp = blockTime(v.Height + 1)
	v.Signature, err = s.sign(signed{height: v.Height, round: int64(v.Round), step: int64(v.Type)}, types.VoteSignBytes(chain, v))
	return err
}
