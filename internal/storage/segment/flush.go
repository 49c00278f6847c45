package segment

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/node/warm"
	"example.com/relay/internal/storage/files"
)

// A batch is one segment's share of a flush.
type batch struct {
	part    *part
	summary Summary // As it will be, but for the digests.
	blocks  []Block
	full    bool
}

// Unflushed says how many bytes the next flush would write, and whether it would close a segment.
func (l *Log) Unflushed() (bytes int, closes bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.parts {
		for _, b := range p.unwritten {
			bytes += len(b.Data) + len(b.Extra)
			for _, data := range b.Brings {
				bytes += len(data)
			}
		}
	}
	return bytes, len(l.parts) > 1
}

// Flush returns a job that makes all the blocks so far durable. The job must be run, and must end before the next Flush.
// If it fails, the log can only be closed.
func (l *Log) Flush() func() (End, error) {
	// Merges must outrun what is added, and go on when little is.
	const mergeRatio, leastMerge = 3, 1 << 14
	l.mu.Lock()
	defer l.mu.Unlock()
	var batches []batch
	for _, p := range l.parts {
		batches = append(batches, batch{p, p.Summary, slices.Clip(p.unwritten), p != l.open()})
	}
	for ; l.removed < l.saved; l.removed++ {
		l.garbage = append(l.garbage, l.name(l.removed, extraSuffix))
	}
	end, garbage, pairs := End{Shed: l.shed, First: l.first}, l.garbage, mergeRatio*l.added+leastMerge
	l.saved, l.garbage, l.left, l.added = l.shed, l.left, nil, 0
	return func() (End, error) {
		err := l.remove(garbage)
		for i := 0; i < len(batches) && err == nil; i++ {
			b := &batches[i]
			if err = l.write(b); err == nil && b.full {
				err = l.closeSegment(b.part)
			}
			end.Summary = b.summary
		}
		if err == nil {
			err = l.mergeSome(pairs)
		}
		return end, err
	}
}

// remove is durable, since the names may be used again.
func (d folder) remove(names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := d.disk.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return files.SyncDir(d.disk, d.dir)
}

// write appends a batch's blocks to their segment.
func (l *Log) write(b *batch) error {
	p, s := b.part, &b.summary
	s.Previous, s.Digest = p.Previous, p.Digest
	if len(b.blocks) == 0 && !b.full {
		return nil
	}
	if err := errors.Join(l.link(b), l.writeLoans(b)); err != nil {
		return err
	}
	if err := l.makeWritable(p, s); err != nil {
		return err
	}
	at, extraAt := s.Size, s.Extra
	for _, block := range b.blocks {
		at, extraAt = at-uint64(block.frameSize()), extraAt-uint64(len(block.Extra))
	}
	var frame []byte
	hasExtras := extraAt < s.Extra
	data, extra := trickle{p.data, at}, trickle{p.extra, extraAt}
	for _, block := range b.blocks {
		if err := errors.Join(data.reached(at), extra.reached(extraAt)); err != nil {
			return err
		}
		frame = appendFrame(frame[:0], &block, extraAt)
		s.Digest = chain(s.Digest, frame)
		_, err := p.data.WriteAt(frame, int64(at))
		if err == nil && len(block.Extra) > 0 {
			_, err = p.extra.WriteAt(block.Extra, int64(extraAt))
		}
		if err != nil {
			return err
		}
		at, extraAt = at+uint64(len(frame)), extraAt+uint64(len(block.Extra))
	}
	if hasExtras {
		if err := p.extra.SyncData(); err != nil {
			return err
		}
	}
	if !b.full { // Closing it will.
		if err := p.data.SyncData(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	p.Digest, p.unwritten = s.Digest, append([]Block(nil), p.unwritten[len(b.blocks):]...)
	return nil
}

// makeWritable gives a part the files that it needs.
func (l *Log) makeWritable(p *part, s *Summary) (err error) {
	path := l.path(s.name(openSuffix))
	if p.reopened && p.path != path { // It had been closed, and its owner never stored that.
		if err := l.rename(s.name(closedSuffix), s.name(openSuffix)); err != nil {
			return err
		}
	}
	for _, want := range []struct {
		file *vfs.File
		path string
		size uint64
	}{{&p.data, path, s.Size}, {&p.extra, l.path(s.name(extraSuffix)), s.Extra}} {
		if want.size == 0 || *want.file != nil && !p.reopened {
			continue
		}
		f, err := l.disk.OpenReadWrite(want.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.mu.Lock()
		closeAll(want.file)
		*want.file, p.path = f, path
		l.mu.Unlock()
		if err := files.SyncDir(l.disk, l.dir); err != nil {
			return err
		}
	}
	p.reopened = false
	return nil
}

// closeSegment is for a part that is full and written, and so no longer changes.
func (l *Log) closeSegment(p *part) error {
	info, err := p.data.Stat()
	if err != nil {
		return err
	}
	// A crash may have left more in the file. It cannot be cut off, and the footer must come last.
	at := max(p.Size, uint64(info.Size()))
	if at > p.Size {
		if _, err := p.data.WriteAt(make([]byte, at-p.Size), int64(p.Size)); err != nil {
			return err
		}
	}
	if err := p.writeIndexes(p.data, at); err != nil {
		return err
	}
	if err := l.rename(p.name(openSuffix), p.name(closedSuffix)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	p.close()
	l.afters, l.parts = append(l.afters, p.After), slices.Delete(l.parts, 0, 1)
	l.parts[0].Previous, l.parts[0].Digest = p.Digest, p.Digest
	l.coverRest()
	return nil
}

func (p *part) writeIndexes(to sink, at uint64) (err error) {
	f := footer{Summary: p.Summary}
	if f.Frames, err = writeTable(to, p.stamp(), at, p.frames); err != nil {
		return err
	}
	keys := p.heads.sortedKeys()
	index := newIndexWriter(to, p.stamp(), f.Frames.end(), uint64(len(keys)), p.After)
	var numbers []uint64
	for i, key := range keys {
		p.expect(warm.Next(keys, i))
		numbers = p.numbers(key, 0, numbers[:0])
		for _, number := range slices.Backward(numbers) {
			index.add(pair{key, number})
		}
	}
	return index.finish(f)
}

// Unsaved is about how many bytes the log's files lack: of blocks with their indexes, and of extras.
func (l *Log) Unsaved() (blocks, extras int) {
	const perKey, perLink = 10, 2
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.parts {
		blocks += perKey*p.heads.len + perLink*(p.heads.len+len(p.links))
		for _, b := range p.unwritten {
			blocks, extras = blocks+b.frameSize(), extras+len(b.Extra)
		}
	}
	return blocks, extras
}
