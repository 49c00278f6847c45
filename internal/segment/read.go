package segment

import (
	"fmt"
	"slices"
)

// maxOpened bounds the closed segments that are kept open.
const maxOpened = 32

func (l *Log) name(index uint64, suffix string) string { return nameOf(index, l.afters[index], suffix) }

// after is the number of the last block before a segment that is closed, or is the first that is not.
func (l *Log) after(index uint64) uint64 {
	if index == uint64(len(l.afters)) {
		return l.parts[0].After
	}
	return l.afters[index]
}

// segment returns a closed one. It stays open until the next call, at least.
func (l *Log) segment(index uint64) (*file, error) {
	i := slices.IndexFunc(l.opened, func(f *file) bool { return f.Index == index })
	if i < 0 {
		f, err := l.openEnding(l.name(index, closedSuffix), index)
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

// openEnding opens a file whose footer must be that of one of this log's segments.
func (l *Log) openEnding(name string, index uint64) (*file, error) {
	f, err := l.openClosed(name)
	if err == nil && (f.Index != index || f.After != l.after(index) || f.Last != l.after(index+1)) {
		f.close()
		return nil, damaged(f.path, "belongs in another place, or to another history")
	}
	return f, err
}

// Locate returns the number of the first block from one on, or backward of the last up to it. It is zero if there is none.
func (l *Log) Locate(number uint64, backward bool) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch last := l.open().Last; {
	case backward && (number >= last || number == 0):
		return min(number, last), nil
	case number > last || last == 0:
		return 0, nil
	}
	f, _, at, err := l.locate(max(number, 1), backward)
	if err == nil && at.key == 0 {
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
	if f, err = l.segment(uint64(index - 1)); err != nil {
		return nil, nil, frame, err
	}
	c := &l.cursor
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
	if number = max(number, 1); number > l.open().Last {
		return false, nil
	}
	f, unwritten, at, err := l.locate(number, false)
	if err != nil {
		return false, err
	}
	if u := unwritten; u != nil {
		*b = Block{Number: u.Number, Time: u.Time, Data: u.Data, Extra: u.Extra, lent: true}
		return true, nil
	} else if b.lent {
		*b = Block{}
	}
	header, _, err := f.readFrame(at.value, b)
	if err == nil && b.Number != at.key {
		err = damaged(f.path, fmt.Sprint("has the wrong block at byte ", at.value))
	}
	if err == nil && f.Index >= l.shed {
		err = l.readExtra(f, header, b)
	}
	return err == nil, err
}

// Lookup appends the numbers, from low to high or backward, of the blocks that have a key. It stops when the slice is at its capacity.
// For a key that no block has, it allocates nothing, and as a rule reads nothing.
func (l *Log) Lookup(key, low, high uint64, backward bool, into []uint64) (_ []uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.touched = l.touch(key)
	all := len(l.runs) + len(l.parts)
	for n := 0; n < all && len(into) < cap(into) && err == nil; n++ {
		i := n
		if backward {
			i = all - 1 - n
		}
		if i >= len(l.runs) {
			into = l.lookInPart(l.parts[i-len(l.runs)], key, low, high, backward, into)
		} else if r := l.runs[i]; l.after(r.first) < high && low <= l.after(r.end()) {
			into, err = l.lookInRun(r, key, low, high, backward, into)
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

func (l *Log) lookInRun(r *run, key, low, high uint64, backward bool, into []uint64) (_ []uint64, err error) {
	if r.file == nil {
		if r.file, err = l.openEnding(r.name, r.end()-1); err != nil {
			return into, err
		}
		l.shareFilterRoom()
	}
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
