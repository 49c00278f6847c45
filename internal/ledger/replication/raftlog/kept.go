package raftlog

import "math/bits"

// A busy ledger's history points into the log's files, and copies nothing from them. It gives each a second name, so the log
// knows nothing of how long they last. It only never writes over such a file, and goes on in it past checkpoints.

// A File is one that may be kept. It has its path until the second Checkpointed or Keep from now.
type File struct{ Path string }

// A keptFile is the one that is being written, if it is of that kind.
type keptFile struct {
	*File
	offsets map[uint64]uint64 // Of the data of each entry that has yet to be asked for.
	writing *record
}

// wrote takes note that the last record ends at an offset. An entry is its term, its length and its data.
func (k *keptFile) wrote(end uint64) {
	size := func(n uint64) uint64 { return uint64(bits.Len64(n|1)+6) / 7 }
	r := k.writing
	if k.writing = nil; k.File == nil || r == nil {
		return
	}
	for i := len(r.Entries); i > 0; i-- {
		e := r.Entries[i-1]
		end -= uint64(len(e.Data))
		k.offsets[r.After.Index+uint64(i)] = end
		end -= size(uint64(len(e.Data))) + size(e.Term)
	}
}

// Keep is Checkpointed, but that the next file may be kept.
func (l *Log) Keep(p Position) {
	l.Checkpointed(p)
	l.keep = true
}

// Passed is Checkpointed for a log that has p, and goes on in the same file.
func (l *Log) Passed(p Position) { l.checkpoint = p }

// Keeping reports whether the file that later entries go to may be kept.
func (l *Log) Keeping() bool { return l.keep }

// Place says, once, where the data of an entry that is synced is. The file is nil unless that may be kept, and is still being written.
func (l *Log) Place(index uint64) (_ *File, offset uint64) {
	offset, ok := l.kept.offsets[index]
	if delete(l.kept.offsets, index); !ok || l.rewrite {
		return nil, 0
	}
	return l.kept.File, offset
}

// WitnessPath is that of a small file beside the log's. Any goroutine may call it.
func (l *Log) WitnessPath() string { return l.fs.PathJoin(l.dir, witnessFile) }
