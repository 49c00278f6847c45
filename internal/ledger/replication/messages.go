package replication

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/internal/ledger/raftlog"
	"example.com/relay/internal/ledger/store"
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
}

// Raft is one of raft's messages. The link says who it is from and to.
type Raft struct {
	Type    uint8
	Term    uint64
	At      raftlog.Position // Raft's Index and LogTerm; in MsgSnap, the leader's checkpoint.
	Entries []raftlog.Entry
	Commit  uint64
	Reject  bool
	Hint    uint64
	Reads   uint64           // In a heartbeat and its answer: how many read barriers that confirms.
	Clock   protocol.Instant // The sender's, or zero. In a heartbeat, the time on which the clocks agree.
	// The incarnations of the sender, and of the receiver as the sender knows it. A message with nothing else tells a process that it is superseded.
	From, To uint64
	Format   uint64           // The latest version of an entry that the sender can read. An earlier release leaves it zero.
	Setback  protocol.Instant // The latest that the sender knows of.
}

func (m *Raft) Code(c *wire.Coder) {
	wire.Enum(c, &m.Type, uint8(pb.MsgPreVoteResp))
	c.Fields(&m.Term, &m.At, wire.List(&m.Entries), &m.Commit, &m.Reject, &m.Hint, &m.Reads, &m.Clock, &m.From, &m.To, &m.Format, &m.Setback)
}

func (m *Raft) kind() pb.MessageType { return pb.MessageType(m.Type) }

// IsAcknowledgement reports whether a message is a follower's word that it has
// synced some entries. Delaying just those slows commits and nothing else.
func IsAcknowledgement(message any) bool {
	m, ok := message.(*Raft)
	return ok && m.kind() == pb.MsgAppResp && !m.Reject
}

func fromRaft(m *pb.Message) *Raft {
	r := &Raft{
		Type: uint8(m.GetType()), Term: m.GetTerm(), At: raftlog.Position{Index: m.GetIndex(), Term: m.GetLogTerm()},
		Commit: m.GetCommit(), Reject: m.GetReject(), Hint: m.GetRejectHint(),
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
	if m.Reads != 0 {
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

// A Survey is a starting replica's question to every other, and that of one which was paused.
type Survey struct {
	Nonce       uint64
	Incarnation uint64 // The sender's.
	Vouched     bool   // If so, the incarnation is taken only in place of one that Lineage accounts for.
	Lineage
}

func (m *Survey) Code(c *wire.Coder) {
	c.Fields(&m.Nonce, &m.Incarnation, &m.Vouched, &m.Confirmed, &m.Previous)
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
	Past
	Incarnations []uint64         // The latest that the sender knows of, for each replica in order.
	Vouched      bool             // The sender waits to rejoin on an operator's word.
	Remains      raftlog.Position // The end of the best log that the sender set aside, as far as it can be read.
	Sure         bool             // The sender is in raft, and has no pause to account for.
	Heard        uint64           // The incarnation under the asker's name that it has lately heard in raft, or zero.
	Paused       bool             // The sender had rejoined, was paused, and has yet to hear that it was not replaced.
}

// noKeys is what an earlier release answers. It counts, or replicas could not be upgraded one at a time.
var noKeys protocol.Hash

func (m *Standing) Code(c *wire.Coder) {
	c.Fields(&m.Nonce, &m.Life, &m.Genesis, &m.Term, &m.End, &m.Leading, &m.Keys, &m.Founders, &m.Unfilled, &m.SetAside, &m.Incarnations, &m.Vouched,
		&m.Remains, &m.Sure, &m.Heard, &m.Paused)
}

// Fetch asks for the Stretch of log after a position. If the log no longer goes
// back that far, the answer is the first part of a Snapshot.
type Fetch struct {
	Nonce    uint64
	After    raftlog.Position
	Cursor   uint64 // The asker has the history up to here.
	Part     int    // If not zero, it asks instead for this part of the snapshot already begun.
	Founders []uint64
	Halvings uint64 // How many times to halve the usual size of the answer. An earlier release ignores it.
}

func (m *Fetch) Code(c *wire.Coder) {
	c.Fields(&m.Nonce, &m.After, &m.Cursor, &m.Part, &m.Founders, &m.Halvings)
}

// A Stretch is part of a log. It has no entries if the Fetch cannot be answered.
type Stretch struct {
	Nonce   uint64
	Term    uint64
	End     raftlog.Position // Of the whole log.
	Entries []raftlog.Entry
}

func (m *Stretch) Code(c *wire.Coder) { c.Fields(&m.Nonce, &m.Term, &m.End, wire.List(&m.Entries)) }

// A Snapshot is one part of a checkpoint.
type Snapshot struct {
	Nonce uint64
	store.Chunk
}

func (m *Snapshot) Code(c *wire.Coder) { c.Fields(&m.Nonce, &m.Chunk) }
