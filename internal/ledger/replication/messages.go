package replication

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/internal/ledger/replication/raftlog"
	"example.com/relay/internal/ledger/replication/roster"
	"example.com/relay/internal/ledger/replication/superblock"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// This file is the conversation among one ledger's replicas.

func init() {
	wire.Register[Raft](100)
	wire.Register[Survey](101)
	wire.Register[Standing](102)
	wire.Register[Fetch](103)
	wire.Register[Stretch](104)
	wire.Register[Snapshot](105)
	wire.Register[Piece](106)
	wire.Register[Pulse](108)
}

// Raft is one of raft's messages. The link says who it is from and to.
type Raft struct {
	Type    uint8
	Term    uint64
	At      raftlog.Position // Raft's Index and LogTerm; in MsgSnap, the leader's checkpoint.
	Entries []raftlog.Entry
	Commit  uint64
	Reject  bool // In MsgTimeoutNow and MsgVote, where raft has no use for it: the leader hands over, or did, because it is slow.
	Hint    uint64
	Handed  bool             // In a request for a vote: the leader has asked the sender to stand. In MsgSnap: the sender offers its whole log.
	Reads   uint64           // In a heartbeat and its answer: how many read barriers that confirms.
	Clock   protocol.Instant // The sender's, or zero. In a heartbeat, the time on which the clocks agree.

	// The latest that the sender knows of. A message with nothing else tells a process that it is superseded.
	Incarnations roster.Numbers
	Roster       raftlog.Position // Of the last record that the sender knows to be committed.
	Stays        roster.Numbers   // The latest that the sender knows of, except in an append and its answer.
	Demoted      bool             // In a heartbeat: the receiver does not count. It may lack the record that says so.
	Witnessed    bool             // Except in an append and its answer: see Group.Witnessed.
}

func (m *Raft) Code(c *wire.Coder) {
	wire.Enum(c, &m.Type, uint8(pb.MsgPreVoteResp))
	c.Fields(&m.Term, &m.At, wire.List(&m.Entries), &m.Commit, &m.Reject, &m.Hint, &m.Reads, &m.Clock, &m.Incarnations, &m.Roster, &m.Stays, &m.Demoted, &m.Handed, &m.Witnessed)
}

func (m *Raft) kind() pb.MessageType { return pb.MessageType(m.Type) }

// Pulse times the round trip to another replica. A follower that has one from its leader sends its own.
type Pulse struct {
	Sent   protocol.Instant // By the asker's clock.
	Answer bool

	// In an answer:
	Slowness time.Duration // What the sender's line and processor would add to a commit if it led. Zero if it cannot say, or should not lead.
	Crowding node.Crowding // Of its machine.
	Excuses  bool          // It has lately handed the lead over because of those.
}

func (m *Pulse) Code(c *wire.Coder) {
	c.Fields(&m.Sent, &m.Answer, &m.Slowness, &m.Excuses, (*uint64)(&m.Crowding))
}

// IsAcknowledgement reports whether a message is a follower's word that it has
// synced some entries. Delaying just those slows commits and nothing else.
func IsAcknowledgement(message any) bool {
	m, ok := message.(*Raft)
	return ok && m.kind() == pb.MsgAppResp && !m.Reject
}

// handedContext is how raft marks a vote that may be granted though the leader is alive.
const handedContext = "CampaignTransfer"

func fromRaft(m *pb.Message) *Raft {
	r := &Raft{
		Type: uint8(m.GetType()), Term: m.GetTerm(), At: raftlog.Position{Index: m.GetIndex(), Term: m.GetLogTerm()},
		Commit: m.GetCommit(), Reject: m.GetReject(), Hint: m.GetRejectHint(), Handed: string(m.Context) == handedContext,
		Entries: make([]raftlog.Entry, len(m.Entries)),
	}
	for i, e := range m.Entries {
		r.Entries[i] = raftlog.Entry{Term: e.GetTerm(), Data: e.Data}
	}
	if len(m.Context) == 8 {
		r.Reads = binary.LittleEndian.Uint64(m.Context)
	}
	if at := m.GetSnapshot().GetMetadata(); at != nil {
		r.At = raftlog.Position{Index: at.GetIndex(), Term: at.GetTerm()}
	}
	return r
}

func (m *Raft) toRaft(from, to uint64) *pb.Message {
	r := &pb.Message{
		Type: m.kind().Enum(), From: &from, To: &to, Term: &m.Term, Index: &m.At.Index, LogTerm: &m.At.Term,
		Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.Hint, Entries: raftlog.Raft(m.At.Index, m.Entries),
	}
	if m.Handed && m.kind() == pb.MsgVote {
		r.Context = []byte(handedContext)
	} else if m.Reads != 0 {
		r.Context = binary.LittleEndian.AppendUint64(nil, m.Reads)
	}
	return r
}

// ordered reports whether entries could follow a position in a log of some term.
func ordered(after raftlog.Position, entries []raftlog.Entry, term uint64) bool {
	last := after.Term
	for _, e := range entries {
		if e.Term < last || e.Term == 0 {
			return false
		}
		last = e.Term
	}
	return last <= term && (after.Index == 0) == (after.Term == 0)
}

// A Survey is a starting replica's question to every other, that of one which was paused, and a leader's roll call.
type Survey struct {
	Nonce       uint64
	Incarnation uint64 // The sender's.
	Vouched     bool   // If so, the incarnation is taken only in place of one that Lineage accounts for.
	Lineage
	Stay   uint64 // The sender's, with an incarnation.
	Oldest *Oldest
}

func (m *Survey) Code(c *wire.Coder) {
	c.Fields(&m.Nonce, &m.Incarnation, &m.Vouched, &m.Confirmed, &m.Previous, &m.Stay, wire.Optional(&m.Oldest))
}

// A Standing answers a Survey. What it reports is synced.
type Standing struct {
	Nonce   uint64
	Life    uint64 // Chosen at random at each start.
	Genesis protocol.Hash
	Term    uint64
	End     raftlog.Position
	Leading bool
	Keys    protocol.Hash // A digest of the replicas' keys, as the directory on the sender's disk has them.

	Past       superblock.Past
	FirstStart bool             // Its operator has marked the disk for the ledger's founding.
	SetAside   raftlog.Position // While it is unfilled: how far the logs that it set aside as corrupt may go,
	Remains    raftlog.Position // and how far the best can be read.
	View       roster.View

	Incarnations roster.Numbers // The latest that the sender knows of.
	Vouched      bool           // The sender waits to rejoin on an operator's word.
	Sure         bool           // The sender is in raft, and has no pause to account for.
	Heard        uint64         // The incarnation under the asker's name that it has lately heard in raft, or zero.
	Stays        roster.Numbers // The latest that it knows of. Its own is where it runs.
	Reads        uint64         // The latest revision of the format that its program reads.
	Oldest       *Oldest
	Without      []string // The silent voters, if the sender has had their demoted peers recalled.
}

func (m *Standing) Code(c *wire.Coder) {
	c.Fields(&m.Nonce, &m.Life, &m.Genesis, &m.Term, &m.End, &m.Leading, &m.Keys, &m.Past, &m.FirstStart, &m.SetAside, &m.Remains, &m.View,
		&m.Incarnations, &m.Vouched, &m.Sure, &m.Heard, &m.Stays, &m.Reads, wire.Optional(&m.Oldest), &m.Without)
}

// Fetch asks for a Piece of a stream, and opens the stream if the offset is zero. That has the Stretches of log
// from After to Until, each behind its length. If the log no longer goes back so far, it has the parts of a Snapshot instead.
type Fetch struct {
	Stream       uint64 // Chosen at random.
	After, Until raftlog.Position
	Reach        settled.Reach // How much of the history the asker has.
	Founders     []uint64
	Received     uint64 // It will not ask again for the bytes before this.
	Offset, Size uint64
}

func (m *Fetch) Code(c *wire.Coder) {
	c.Fields(&m.Stream, &m.After, &m.Until, &m.Reach, &m.Founders, &m.Received, &m.Offset, &m.Size)
}

// A Piece answers a Fetch. One that begins beyond the end of the stream gets no answer.
type Piece struct {
	Stream uint64
	Offset uint64
	Data   []byte
	Last   bool
	Gone   bool // The source no longer has the stream.
}

func (m *Piece) Code(c *wire.Coder) { c.Fields(&m.Stream, &m.Offset, &m.Data, &m.Last, &m.Gone) }

// BeginsSnapshot reports whether a piece is the first of a checkpoint's stream.
func (m *Piece) BeginsSnapshot() bool {
	return m.Offset == 0 && len(m.Data) > lengthSize && m.Data[lengthSize] == wire.EncodeMessage(new(Snapshot))[0]
}

// A Stretch is the next part of a log.
type Stretch struct {
	Term         uint64
	End          raftlog.Position // Of the whole log.
	Entries      []raftlog.Entry
	Incarnations roster.Numbers
}

func (m *Stretch) Code(c *wire.Coder) {
	c.Fields(&m.Term, &m.End, wire.List(&m.Entries), &m.Incarnations)
}

// A Snapshot is the next part of a checkpoint.
type Snapshot struct {
	Chunk        store.Chunk
	Incarnations roster.Numbers
	Roster       roster.Record // No older than the checkpoint's.
}

func (m *Snapshot) Code(c *wire.Coder) { c.Fields(&m.Chunk, &m.Incarnations, &m.Roster) }
