package closings

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

// This file copies the closings that a member lacks, since it was down when they were made or has lost a disk.
// It goes oldest first, from one other member at a time.

const (
	// fileTime is how long another has to send a closing. It doubles after each lap that some member began and did not finish.
	fileTime = 10 * time.Second
	// chunkTime is how long it may be silent meanwhile.
	chunkTime = 10 * time.Second
	// A lap asks each of the others, and the next follows after lapGap. A quorum had each closing, so one that most of the others
	// lack is lost or was moved away. The member then does without it, and asks again after forgoneGap, unless the horizon is short.
	lapGap     = 5 * time.Second
	forgoneGap = time.Minute
	// maxFile is some ten times the largest closing that members ask for. It doubles after each lap in which more than f offer a larger one.
	maxFile = 512 << 20
	// gatherEvery is how much of a file that is larger than that stays in memory.
	gatherEvery = 16 * chunkSize
)

// A gap is deadlines for which the shelf has no sound closing.
type gap struct {
	closing.Span
	search
}

type search struct {
	due     protocol.Instant // When to ask the others.
	forgone protocol.Instant // The member does without the closings up to here.

	source        int              // Counts on through Others.
	tried, silent int              // In this lap.
	slow          bool             // One of those ran out of time.
	sealed        protocol.Instant // As it was when this lap began.
	large         int              // In this lap, those whose file was too large.

	slowLaps, largeLaps int
}

// awaited reports whether the member still waits for some of the gap's closings up to an instant.
func (g *gap) awaited(until protocol.Instant) bool {
	return max(g.From, g.forgone) < min(g.Until, until)
}

// A transfer is a closing on its way.
type transfer struct {
	*track
	from           string
	asked, expires protocol.Instant
	Chunk                 // What is wanted next, and what has come since
	gathered       uint64 // so many bytes went to the disk.
}

type copying struct {
	tracks   []*track // Those that are first have waited longest.
	transfer *transfer
	busy     bool             // With a job.
	idle     protocol.Instant // When it last was not.
	writing  sync.Mutex       // A job that has copied a closing may meet one that has sealed it.
}

// Lost says that the link to a member has ended.
func (k *Keeper) Lost(member string) {
	if x := k.transfer; x != nil && x.from == member {
		k.transfer = nil
		if g := x.gapAt(x.After + 1); g != nil {
			g.silent, g.slow = g.silent+1, g.slow || len(x.Data) > 0
		}
		k.pass(x.track, x.After)
	}
}

var errHung = errors.New("it has waited for over a minute")

// watchJob raises an alarm while a job does not return, as on a network's disk that is gone.
func (k *Keeper) watchJob() {
	if !k.busy {
		k.idle = k.now
		k.note(hung, nil)
	} else if k.now.Sub(k.idle) > time.Minute {
		k.note(hung, errHung)
	}
}

func (k *Keeper) copy() {
	k.watchJob()
	if x := k.transfer; x != nil && x.from != "" && k.now > min(x.asked.Add(chunkTime), x.expires) {
		k.Lost(x.from)
	}
	// Committees that go on come first, since the member's votes wait for those.
	for _, over := range []bool{false, true} {
		for i := 0; i < len(k.tracks) && !k.busy; i++ {
			if t := k.tracks[i]; over == (t.Sealed == protocol.Never) && k.attend(t) {
				k.tracks = append(slices.Delete(k.tracks, i, i+1), t)
				return
			}
		}
	}
}

// attend starts what is due for a committee, and reports whether anything was.
func (k *Keeper) attend(t *track) bool {
	if t.next <= k.now {
		k.survey(t)
		return true
	}
	if k.transfer != nil || t.unread != nil { // It may have them, and a whole archive would fill the data folder.
		return false
	}
	closed := t.Closed
	if k.now < t.grace.Add(-sealTime) {
		closed = min(closed, t.owed)
	}
	i := slices.IndexFunc(t.gaps, func(g *gap) bool { return g.due <= k.now && g.awaited(closed) })
	if i < 0 {
		i = slices.IndexFunc(t.gaps, func(g *gap) bool { return g.due <= k.now && g.From < closed })
	}
	if i < 0 {
		return false
	}
	g := t.gaps[i]
	if g.tried == 0 {
		g.sealed = t.Sealed
	}
	if len(t.Others) == 0 {
		k.pass(t, g.From)
		return true
	}
	k.transfer = &transfer{track: t, from: t.Others[g.source%len(t.Others)], expires: k.now.Add(fileTime << min(g.slowLaps, 10))}
	k.transfer.Fetch = Fetch{Committee: t.ID, After: g.From}
	k.fetch()
	return true
}

func (k *Keeper) fetch() {
	x := k.transfer
	x.asked, x.Offset = k.now, x.gathered+uint64(len(x.Data))
	k.out.Send(x.from, new(x.Fetch))
}

// pass goes on to the next member, since the last has not brought the closing that follows an instant.
func (k *Keeper) pass(t *track, after protocol.Instant) {
	g := t.gapAt(after + 1)
	if g == nil {
		return
	}
	g.source++
	if g.tried++; g.tried < len(t.Others) {
		return
	}
	if 3*g.large > len(t.Others) {
		g.largeLaps++
	} else if g.silent == 0 || 2*g.silent < len(t.Others) {
		g.forgone = min(g.sealed, t.Sealed)
		k.review()
	}
	if g.due = k.now.Add(lapGap); !g.awaited(t.Closed) {
		g.due = k.now.Add(min(k.horizon/4, forgoneGap))
	}
	if g.slow {
		g.slowLaps++
	}
	g.tried, g.silent, g.large, g.slow = 0, 0, 0, false
}

// Chunk takes a member's. It insists on whole ones, or a liar could send a byte at a time.
func (k *Keeper) Chunk(member string, m *Chunk) {
	x := k.transfer
	if x == nil || x.from != member || m.Fetch != x.Fetch {
		return
	}
	if x.Offset == 0 {
		x.Span, x.Size = m.Span, m.Size
	}
	x.Data = append(x.Data, m.Data...)
	g := x.gapAt(x.After + 1)
	switch size := uint64(len(m.Data)); {
	case g == nil, size == 0, m.Span != x.Span, m.Span.Until <= x.After, m.Span.From >= g.Until,
		m.Size != x.Size, size != min(chunkSize, x.Size-x.Offset):
		k.transfer = nil
		k.pass(x.track, x.After)
	case m.Size>>g.largeLaps > maxFile:
		k.transfer = nil
		g.large++
		k.pass(x.track, x.After)
	case x.Offset+size == x.Size:
		k.keep(x)
	case x.Size > maxFile && len(x.Data) >= gatherEvery: // So no liar alone can have anything written.
		k.gather(x)
	default:
		k.fetch()
	}
}

// gather moves what has come of a large closing to the disk, and then asks for more.
func (k *Keeper) gather(x *transfer) {
	from, offset, piece := x.from, x.gathered, x.Data
	x.from, x.gathered, x.Data = "", offset+uint64(len(piece)), nil
	k.do(func(shelf closing.Shelf) Done {
		failure := shelf.Gather(int64(offset), piece)
		return func() {
			if x.from = from; failure == nil {
				k.fetch()
			} else {
				k.end(x, nil, failure)
			}
		}
	})
}

// keep takes any closing that is genuine. One beyond a hole shows where that ends, which nobody's word could.
func (k *Keeper) keep(x *transfer) {
	m, gathered := x.Chunk, int64(x.gathered)
	x.from = "" // It lasts until the file is kept, but nobody is waited for.
	k.do(func(shelf closing.Shelf) Done {
		var flaw, failure error
		if gathered == 0 {
			if flaw = closing.Check(bytes.NewReader(m.Data), int64(m.Size), m.Committee, m.Span); flaw == nil {
				failure = k.put(shelf, m.Committee, m.Span, bytes.NewReader(m.Data))
			}
		} else if failure = shelf.Gather(gathered, m.Data); failure == nil {
			flaw, failure = shelf.PutGathered(m.Committee, m.Span)
		}
		return func() { k.end(x, flaw, failure) }
	})
}

// end is given any flaw in the file that came, and any failure to keep it.
func (k *Keeper) end(x *transfer, flaw, failure error) {
	if k.transfer = nil; flaw == nil {
		k.kept(x.Fetch.Committee, x.Span, failure)
	}
	if g := x.gapAt(x.After + 1); g != nil && failure != nil {
		g.due = k.now.Add(lapGap)
	} else {
		k.pass(x.track, x.After) // Unless it has just been filled.
	}
}

// put is for jobs.
func (k *Keeper) put(shelf closing.Shelf, id protocol.CommitteeID, span closing.Span, file io.WriterTo) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	return shelf.Put(id, span, file)
}

func (k *Keeper) kept(id protocol.CommitteeID, span closing.Span, failure error) {
	k.note(unkept, failure)
	if t := k.track(id); t != nil && failure == nil {
		t.arrived = append(t.arrived, span)
		t.fill(span)
		k.review()
	}
}
