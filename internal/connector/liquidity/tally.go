package liquidity

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/relay/internal/node/warm"
	"example.com/relay/protocol"
)

// A party names a sender, a receiver or a wallet's proposals in the records. It is never zero.
type party uint64

// partyOf depends on a secret, or a wallet could choose pseudonyms that fill one page. Pseudonyms count only
// within their origin, so a wallet that lies can harm none but its own customers.
func partyOf(secret *protocol.Hash, kind Kind, class Class, origin string, pseudonym uint64) party {
	data := append(make([]byte, 0, 128), secret[:]...)
	data = binary.BigEndian.AppendUint64(append(data, byte(kind), byte(class)), pseudonym)
	sum := sha256.Sum256(append(data, origin...))
	return party(max(binary.BigEndian.Uint64(sum[:]), 1))
}

// A tally has this many pages, of this many parties: 480 kB at most. When a page is full, its smaller half is forgotten.
const pages, perPage = 64, 512

// A tally keeps a number for each party, which fades with time. The numbers
// rank parties and are never money, so they need not be exact.
type tally struct {
	halfLife time.Duration
	at       protocol.Instant // Each value is kept as what it would have been then.
	parties  int

	faded   time.Duration // The last time since then that was asked about,
	remains float64       // and what is left of one after it.

	pages [pages]page
}

// A page is a hash table with linear probing, at most four fifths full.
type page struct {
	lines []line
	used  int
}

// A line is empty if its party is zero. That is in halves, so that a line takes 12 bytes.
type line struct {
	high, low uint32
	value     float32
}

func (l *line) party() party { return party(l.high)<<32 | party(l.low) }

func (p *page) start(who party) int { return int(uint64(who>>32) * uint64(len(p.lines)) >> 32) }

// probe returns a party's line, or the empty one in which it would go.
func (p *page) probe(who party) *line {
	for i := p.start(who); ; i++ {
		if i == len(p.lines) {
			i = 0
		}
		if l := &p.lines[i]; l.party() == who || l.party() == 0 {
			return l
		}
	}
}

// refill scales the values, keeps those that are then above some least, and leaves room for so many parties.
func (p *page) refill(room int, scale, least float32) {
	var space [perPage]line
	kept := space[:0]
	for _, l := range p.lines {
		if l.value *= scale; l.party() != 0 && l.value > least {
			kept = append(kept, l)
		}
	}
	if len(p.lines) != room*5/4 {
		p.lines = make([]line, room*5/4)
	}
	clear(p.lines)
	for _, l := range kept {
		*p.probe(l.party()) = l
	}
	p.used = len(kept)
}

func (p *page) room() int { return len(p.lines) * 4 / 5 }

func (p *page) median() float32 {
	values := make([]float32, 0, perPage)
	for _, l := range p.lines {
		if l.party() != 0 {
			values = append(values, l.value)
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// worth is what is left by now of a value of one.
func (t *tally) worth(now protocol.Instant) float64 {
	if faded := max(now.Sub(t.at), 0); faded != t.faded || t.remains == 0 {
		t.faded, t.remains = faded, math.Exp2(-float64(faded)/float64(t.halfLife))
	}
	return t.remains
}

// find returns a party's value, or nil.
func (t *tally) find(who party) *float32 {
	if t.parties == 0 || t.pages[who%pages].used == 0 {
		return nil
	}
	if l := t.pages[who%pages].probe(who); l.party() != 0 {
		return &l.value
	}
	return nil
}

// expect warms the line at which a search for a party begins.
func (t *tally) expect(who party) {
	if p := &t.pages[who%pages]; p.used > 0 {
		warm.Value(&p.lines[p.start(who)])
	}
}

func (t *tally) insert(who party, value float32) {
	p := &t.pages[who%pages]
	t.parties -= p.used
	switch p.used {
	case perPage:
		p.refill(perPage, 1, p.median())
	case p.room():
		p.refill(max(4*p.used, 8), 1, -1)
	}
	*p.probe(who) = line{uint32(who >> 32), uint32(who), value}
	p.used++
	t.parties += p.used
}

// age brings the values up to date once in a few half-lives, and forgets those that have faded away.
func (t *tally) age(now protocol.Instant) {
	if now.Sub(t.at).Abs() < 4*t.halfLife { // The clock may have been put back.
		return
	}
	worth := float32(t.worth(now))
	t.at, t.parties = now, 0
	for i := range t.pages {
		p := &t.pages[i]
		if p.used > 0 {
			p.refill(p.room(), worth, 1)
		}
		if t.parties += p.used; p.used == 0 {
			*p = page{}
		}
	}
}

func (t *tally) get(now protocol.Instant, who party) float64 {
	if v := t.find(who); v != nil {
		return float64(*v) * t.worth(now)
	}
	return 0
}

func (t *tally) add(now protocol.Instant, who party, value float64) {
	if value <= 0 {
		return
	}
	t.age(now)
	more := float32(value / t.worth(now))
	if v := t.find(who); v != nil {
		*v += more
	} else {
		t.insert(who, more)
	}
}

// take subtracts as much of a value as there is, and returns the rest.
func (t *tally) take(now protocol.Instant, who party, value float64) (rest float64) {
	if value <= 0 {
		return 0
	}
	t.age(now)
	v := t.find(who)
	if v == nil {
		return value
	}
	worth := t.worth(now)
	has := float64(*v) * worth
	*v = float32(max(has-value, 0) / worth)
	return max(value-has, 0)
}
