package segment

import (
	"cmp"
	"slices"

	"example.com/relay/internal/node/warm"
)

// A part is a segment that is not yet closed. Its index is in memory, and has no pointers.
type part struct {
	file             // Its Digest is as of the last flush.
	frames    []pair // Each block's number and place.
	heads     heads
	links     []link
	unwritten []Block // The last of its blocks.
	reopened  bool    // It was found at a start, and its files can only be read.
	lender    *Lender // Nil unless it has one, and was begun in this process.
	linked    bool    // That has its second name.
}

// A link is one of a key's frames, and the one before it. Each is named by its place from 1, but most keys have one frame, so a key's first needs
// no link: its name is that frame's place, with the bit firstOfKey.
type link struct{ frame, previous uint32 }

const firstOfKey = 1 << 31

func (p *part) follow(name uint32) link {
	if name&firstOfKey != 0 {
		return link{frame: name &^ firstOfKey}
	}
	return p.links[name-1]
}

func newPart(s Summary) *part {
	return &part{file: file{footer: footer{Summary: s}}}
}

func (p *part) add(b Block) {
	p.index(b.Number, p.Size, b.Keys)
	if p.Size == 0 {
		p.Earliest = b.Time
	}
	b.Keys, p.Last, p.Earliest, p.Latest = nil, b.Number, min(p.Earliest, b.Time), max(p.Latest, b.Time)
	p.Size, p.Extra = p.Size+uint64(b.frameSize()), p.Extra+uint64(len(b.Extra))
	p.unwritten = append(p.unwritten, b)
}

func (p *part) index(number, at uint64, keys []uint64) {
	frame, before := uint32(len(p.frames)), uint32(len(p.links))
	p.frames = append(p.frames, pair{number, at})
	p.heads.update(keys, func(head uint32) uint32 {
		switch {
		case head == 0:
			return frame | firstOfKey
		case head == frame|firstOfKey, before < head && head < firstOfKey:
			return head // The block lists the key twice.
		}
		p.links = append(p.links, link{frame, head})
		return uint32(len(p.links))
	})
}

// expect warms the last links of some keys that the part has.
func (p *part) expect(keys []uint64) {
	for _, key := range keys {
		p.heads.expect(key)
	}
	for _, key := range keys {
		if head := p.heads.get(key); head < firstOfKey {
			warm.Value(&p.links[head-1])
		}
	}
}

// numbers appends those of the blocks that have a key, from the last back to low.
func (p *part) numbers(key, low uint64, into []uint64) []uint64 {
	for at := p.heads.get(key); at != 0; at = p.follow(at).previous {
		number := p.frames[p.follow(at).frame].key
		if number < low {
			break
		}
		into = append(into, number)
	}
	return into
}

// search returns the place among the frames of the first block whose number is at least one.
func (p *part) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(p.frames, number, func(f pair, n uint64) int { return cmp.Compare(f.key, n) })
}
