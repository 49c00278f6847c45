package segment

import (
	"cmp"
	"fmt"
	"slices"
)

// maxOpened bounds the closed segments that are kept open.
const maxOpened = 32

func (l *Log) name(index uint64, suffix string) string { return nameOf(index, l.after(index), suffix) }

// after is the number of the last block before a segment that is closed, or is the first that is not.
func (l *Log) after(index uint64) uint64 {
	if index == l.closed() {
		return l.parts[0].After
	}
	return l.afters[index-l.first]
}

// segment returns a closed one. It stays open until the next call, at least.
func (l *Log) segment(index uint64) (*file, error) {
	i := slices.IndexFunc(l.opened, func(f *file) bool { return f.Index == index })
	if i < 0 {
		f, err := l.openSegment(index)
		if err != nil {
			return nil, err
		}
		if len(l.opened) == maxOpened {
			l.opened[maxOpened-1].close()
			l.opened = l.opened[:maxOpened-1]
		}
		i, l.opened = len(l.opened), append(l.opened, f)
	}
	f := l.opened[i]
	copy(l.opened[1:], l.opened[:i])
	l.opened[0] = f
	return f, nil
}

// Another replica's files may have the same names and ranges as these, and other blocks, so that an index would lead to the wrong one.
// So each file is tied to the End by digests: a run by the run after it, and a segment by its run.
const misplaced = "belongs in another place, or to another history"

// openSpan opens a file whose footer must be that of these of the log's segments.
func (l *Log) openSpan(name string, first, end uint64) (*file, error) {
	f, err := l.openClosed(name)
	if err == nil && (f.Index != end-1 || f.After != l.after(first) || f.Last != l.after(end)) {
		f.close()
		return nil, damaged(f.path, misplaced)
	}
	return f, err
}

// openRuns opens one, unless it is open.
func (l *Log) openRuns(from int) error {
	if l.runs[from].file != nil {
		return nil
	}
	return l.openAll(from)
}

// openAll opens the runs from one on.
func (l *Log) openAll(from int) error {
	defer l.shareFilterRoom()
	digest := l.parts[0].Previous
	for _, r := range slices.Backward(l.runs[from:]) {
		if r.file == nil {
			f, err := l.openSpan(r.name, r.first, r.end())
			if err != nil {
				return err
			}
			if f.Digest != digest {
				f.close()
				return damaged(f.path, misplaced)
			}
			r.file = f
		}
		digest = r.file.Previous
	}
	return nil
}

func (l *Log) openSegment(index uint64) (*file, error) {
	i := slices.IndexFunc(l.runs, func(r *run) bool { return index < r.end() })
	if err := l.openRuns(i); err != nil {
		return nil, err
	}
	stamp, err := l.runs[i].file.stampOf(index, &l.cursor)
	if err != nil {
		return nil, err
	}
	f, err := l.openSpan(l.name(index, closedSuffix), index, index+1)
	if err == nil && f.stamp() != stamp {
		f.close()
		return nil, damaged(f.path, misplaced)
	}
	if err == nil && slices.Contains(l.folded, index) {
		f.close()
		return l.openSpan(l.name(index, wholeSuffix), index, index+1)
	}
	return f, err
}

// stampOf returns that of one of a run's segments.
func (f *file) stampOf(index uint64, c *cursor) (uint64, error) {
	if index == f.Index {
		return f.stamp(), nil
	}
	if c.seek(f, &f.Frames, pair{key: index}, false); !c.valid() {
		return 0, cmp.Or(c.err, damaged(f.path, fmt.Sprint("lacks segment ", index)))
	}
	return c.pair().value, nil
}

// Locate returns the number of the first block from one on, or backward of the last up to it. It is zero if there is none.
func (l *Log) Locate(number uint64, backward bool) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	left := l.after(l.first)
	switch last := l.open().Last; {
	case last == left, backward && number <= left, !backward && number > last:
		return 0, nil
	case backward && number >= last:
		return last, nil
	}
	f, _, at, err := l.locate(max(number, left+1), backward)
	if err == nil && at.key == 0 && f.After > left {
		return f.After, nil
	}
	return at.key, err
}

// locate finds a frame in the segment that covers a number, and the block too if that is unwritten. Backward there may be none.
func (l *Log) locate(number uint64, backward bool) (f *file, unwritten *Block, frame pair, err error) {
	for _, p := range slices.Backward(l.parts) {
		if number <= p.After {
			continue
		}
		i, exact := p.search(number)
		if backward && !exact {
			i--
		}
		if first := len(p.frames) - len(p.unwritten); i >= first {
			unwritten = &p.unwritten[i-first]
		}
		if i >= 0 {
			frame = p.frames[i]
		}
		return &p.file, unwritten, frame, nil
	}
	index, _ := slices.BinarySearch(l.afters, number)
	if f, err = l.segment(l.first + uint64(index-1)); err != nil {
		return nil, nil, frame, err
	}
	c := &l.cursor
	if c.err == nil && c.table == &f.Frames && len(c.pairs) > 0 && c.pairs[0].key <= number && number <= c.pairs[len(c.pairs)-1].key { // A walk stays on one page for long.
		i, exact := slices.BinarySearchFunc(c.pairs, number, func(p pair, n uint64) int { return cmp.Compare(p.key, n) })
		if backward && !exact {
			i--
		}
		return f, nil, c.pairs[i], nil
	}
	if c.seek(f, &f.Frames, bound(number, 0, f.Size, backward), backward); c.valid() {
		return f, nil, c.pair(), nil
	} else if c.err == nil && !backward {
		return f, nil, frame, damaged(f.path, fmt.Sprint("lacks block ", number))
	}
	return f, nil, frame, c.err
}

// bound is where to begin reading a key's values from low to high.
func bound(key, low, high uint64, backward bool) pair {
	if backward {
		return pair{key, high}
	}
	return pair{key, low}
}

// Read fills in the first block from a number on, and reports whether there is one. It uses the block's slices again, and they must not be written to.
func (l *Log) Read(number uint64, b *Block) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number = max(number, l.after(l.first)+1); number > l.open().Last {
		return false, nil
	}
	f, unwritten, at, err := l.locate(number, false)
	if err != nil {
		return false, err
	}
	if u := unwritten; u != nil {
		*b = Block{Number: u.Number, Time: u.Time, Data: u.Data, Extra: u.Extra, Loans: u.Loans, Segment: f.Index, lent: true}
		return true, nil
	} else if b.lent {
		*b = Block{}
	}
	header, _, err := f.readFrame(at.value, b)
	if b.Segment = f.Index; err == nil && b.Number != at.key {
		err = damaged(f.path, fmt.Sprint("has the wrong block at byte ", at.value))
	}
	if err == nil && f.Index >= l.shed {
		err = l.readExtra(f, header, b)
	}
	return err == nil, err
}

// Peek returns up to so many bytes from the start of a block's data, or none if that fails. They are not checked, so their reader needs
// a checksum of its own. It uses the room again.
func (l *Log) Peek(number uint64, size int, room *[]byte) []byte {
	const usual = 1 << 10 // A header, and some loans.
	l.mu.Lock()
	defer l.mu.Unlock()
	if number <= l.after(l.first) || number > l.open().Last {
		return nil
	}
	f, unwritten, at, err := l.locate(number, false)
	if err != nil || at.key != number {
		return nil
	} else if unwritten != nil {
		return unwritten.Data[:min(size, len(unwritten.Data))]
	}
	read := func(from uint64, size int) []byte {
		if *room = resize(*room, int(min(uint64(size), f.Size-min(from, f.Size)))); f.read(*room, from) != nil {
			return nil
		}
		return *room
	}
	start, data := uint64(headerSize), read(at.value, usual+size)
	if len(data) >= headerSize+4 && frame(data).hasLoans() {
		start += 4 + loanSize*uint64(order.Uint32(data[headerSize:]))
	}
	if start > usual {
		return read(at.value+start, size)
	}
	return data[min(int(start), len(data)):min(int(start)+size, len(data))]
}

// Lookup appends the numbers, from low to high or backward, of the blocks that have a key. It stops when the slice is at its capacity.
// For a key that no block has, it allocates nothing, and as a rule reads nothing.
func (l *Log) Lookup(key, low, high uint64, backward bool, into []uint64) (_ []uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expect(key)
	all := len(l.runs) + len(l.parts)
	for n := 0; n < all && len(into) < cap(into) && err == nil; n++ {
		i := n
		if backward {
			i = all - 1 - n
		}
		if i >= len(l.runs) {
			into = l.lookInPart(l.parts[i-len(l.runs)], key, low, high, backward, into)
		} else if r := l.runs[i]; l.after(r.first) < high && low <= l.after(r.end()) {
			if err = l.openRuns(i); err == nil {
				into, err = l.lookInRun(r, key, low, high, backward, into)
			}
		}
	}
	return into, err
}

func (l *Log) lookInPart(p *part, key, low, high uint64, backward bool, into []uint64) []uint64 {
	if l.numbers = p.numbers(key, low, l.numbers[:0]); !backward {
		slices.Reverse(l.numbers)
	}
	for _, number := range l.numbers {
		if number <= high && len(into) < cap(into) {
			into = append(into, number)
		}
	}
	return into
}

func (l *Log) lookInRun(r *run, key, low, high uint64, backward bool, into []uint64) ([]uint64, error) {
	c := &l.cursor
	if maybe, err := r.mayHave(key, &c.page); !maybe {
		return into, err
	}
	for c.seek(r.file, &r.file.Keys, bound(key, low, high, backward), backward); c.valid(); c.step(backward) {
		p := c.pair()
		if p.key != key || p.value < low || p.value > high {
			break
		}
		if into = append(into, p.value); len(into) == cap(into) {
			break
		}
	}
	return into, c.err
}
