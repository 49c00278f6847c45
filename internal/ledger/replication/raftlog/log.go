// Package raftlog is a replica's raft log, with its term and vote. Checkpoints
// keep the log short, so all of it is in memory, and the disk is read only at start.
package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/relay/protocol/wire"
)

// A Position names an entry, and so all that comes before it.
type Position struct{ Index, Term uint64 }

func (p *Position) Code(c *wire.Coder) { c.Fields(&p.Index, &p.Term) }

// Behind reports whether a log that ends at p is worse, as raft's votes judge, than one that ends at q.
func (p Position) Behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// An Entry is one entry of the log. Its index is its place.
type Entry struct {
	Term uint64
	Data []byte
}

func (e *Entry) Code(c *wire.Coder) { c.Fields(&e.Term, &e.Data) }

// overhead is about what an entry takes in memory beyond its data.
const overhead = 160

// Size is how much memory an entry with this data takes.
func Size(data []byte) int { return len(data) + overhead }

// A Log changes in memory at once, and on disk with the next Sync.
type Log struct {
	term, vote uint64
	base       Position // Just before the first entry.
	entries    []*pb.Entry
	size       int
	disk
}

// Vote returns the current term, and who got the vote in it.
func (l *Log) Vote() (term, vote uint64) { return l.term, l.vote }

// SetVote changes the term and the vote.
func (l *Log) SetVote(term, vote uint64) {
	if term != l.term || vote != l.vote {
		l.term, l.vote, l.dirty = term, vote, true
	}
}

// Base is the position just before the first entry.
func (l *Log) Base() Position { return l.base }

// End is the position of the last entry.
func (l *Log) End() Position {
	if len(l.entries) == 0 {
		return l.base
	}
	last := l.entries[len(l.entries)-1]
	return Position{*last.Index, *last.Term}
}

// Size is how much memory the entries take.
func (l *Log) Size() int { return l.size }

// SizeAfter is the Size of those after an index, which must not be before the base.
func (l *Log) SizeAfter(index uint64) int { return total(l.entries[index-l.base.Index:]) }

// Has reports whether p is the base or one of the entries.
func (l *Log) Has(p Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// Entry returns an entry that is in the log.
func (l *Log) Entry(index uint64) Entry {
	e := l.entries[index-l.base.Index-1]
	return Entry{*e.Term, e.Data}
}

// After returns the entries after an index, stopping once they come to size bytes.
func (l *Log) After(index uint64, size int) (entries []Entry) {
	for end := l.End().Index; index < end && size > 0; index++ {
		e := l.Entry(index + 1)
		entries, size = append(entries, e), size-Size(e.Data)
	}
	return entries
}

// Raft converts the entries that follow an index to raft's type.
func Raft(after uint64, entries []Entry) []*pb.Entry {
	converted := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		converted[i] = &pb.Entry{Index: new(after + 1 + uint64(i)), Term: new(e.Term), Data: e.Data}
	}
	return converted
}

// Append adds entries, in place of any at or after the first one's index.
func (l *Log) Append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	after := *entries[0].Index - 1
	if keep := int(after - l.base.Index); keep < len(l.entries) {
		l.size -= total(l.entries[keep:])
		l.entries = slices.Clip(l.entries[:keep]) // Raft may still be looking at the rest.
		l.unwrite(after)
	}
	l.entries, l.size, l.dirty = append(l.entries, entries...), l.size+total(entries), true
}

// Checkpointed says that the state up to p is safe elsewhere, so that the disk
// need not keep the log up to there. A log that does not lead to p starts afresh from it.
func (l *Log) Checkpointed(p Position) {
	l.keep = false
	if !l.Has(p) {
		l.base, l.entries, l.size = p, nil, 0
		l.unwrite(p.Index)
	}
	l.checkpoint, l.rewrite = p, true
}

// Trim frees the oldest entries, up to the checkpoint, until size bytes are left.
func (l *Log) Trim(size int) {
	n := 0
	for ; l.size > size && l.base.Index < l.checkpoint.Index; n++ {
		e := l.entries[n]
		l.base, l.size = Position{*e.Index, *e.Term}, l.size-Size(e.Data)
	}
	if n > 0 {
		l.entries = slices.Clone(l.entries[n:])
	}
}

func total(entries []*pb.Entry) (size int) {
	for _, e := range entries {
		size += Size(e.Data)
	}
	return size
}

// The remaining methods are those of raft.Storage that read entries.

func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }
func (l *Log) LastIndex() (uint64, error)  { return l.base.Index + uint64(len(l.entries)), nil }

func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index-l.base.Index > uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.Entry(index).Term, nil
}

func (l *Log) Entries(low, high, size uint64) ([]*pb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	entries, sum := l.entries[low-l.base.Index-1:high-l.base.Index-1], uint64(0)
	for i, e := range entries {
		sum += uint64(Size(e.Data))
		if sum > size && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}
