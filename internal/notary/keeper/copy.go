package keeper

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/relay/internal/files"
	"example.com/relay/internal/notary/closing"
	"example.com/relay/protocol"
)

// This file copies the closings that a member lacks, since it was down when they were made or has lost its disk.
// It goes on beside the member's other work, oldest first, from one other member at a time.
//
// A mark says how far the member has had them all. So it does not copy again what its operator has since moved elsewhere.
// The mark is kept with the closings at hand, and is lost when they are.

const (
	markFile = "whole-until"
	// sealTime is how long the member has to seal the latest closing itself.
	sealTime = 5 * time.Second
	// chunkTime is how long another has to answer.
	chunkTime = 10 * time.Second
	// A lap asks each of the others. After one in which some were silent it waits lapGap. It does without
	// those after patientLaps in which most were not.
	lapGap      = 5 * time.Second
	patientLaps = 60
	// maxFile is some ten times the largest closing that members ask for.
	maxFile = 512 << 20
)

// A Committee is what there is to copy of one.
type Committee struct {
	ID     protocol.CommitteeID
	Others []string
	// Its log has closed the deadlines up to Closed, and a quorum has had the closings up to Sealed.
	Closed, Sealed protocol.Instant
}

type track struct {
	Committee
	whole    protocol.Instant // The mark.
	latest   protocol.Instant // The end of the last closing that is known to have been on the shelf.
	surveyed bool             // The shelf has been looked at since the last change.
	due      protocol.Instant // When to ask the others.

	source        int              // Counts on through Others.
	tried, silent int              // In this lap.
	sealed        protocol.Instant // As it was when this lap began.
	laps          int
}

// A transfer is a closing on its way.
type transfer struct {
	*track
	from  string
	asked protocol.Instant
	Chunk // What is wanted next, and all that has come.
}

type copying struct {
	tracks   []*track // Those that are first have waited longest.
	transfer *transfer
	busy     bool       // With a job.
	writing  sync.Mutex // A job that has copied a closing may meet one that has sealed it.
}

func (k *Keeper) track(id protocol.CommitteeID) *track {
	for _, t := range k.tracks {
		if t.ID == id {
			return t
		}
	}
	return nil
}

// Follow takes the latest news of a committee.
func (k *Keeper) Follow(c Committee) {
	t := k.track(c.ID)
	if t == nil {
		t = new(track)
		k.tracks = append(k.tracks, t)
	}
	if c.Closed != t.Closed {
		t.surveyed = false
		if t.whole >= t.Closed {
			t.due = k.now.Add(sealTime)
		}
	}
	t.Committee = c
}

// Has reports whether the member has put on its shelf the closing of a committee that ends at an instant.
func (k *Keeper) Has(id protocol.CommitteeID, until protocol.Instant) bool {
	t := k.track(id)
	return t != nil && t.latest == until
}

// Behind counts the committees of whose closings the member has yet to copy some.
func (k *Keeper) Behind() (committees int) {
	for _, t := range k.tracks {
		if t.whole < t.Sealed {
			committees++
		}
	}
	return committees
}

// Lost says that the link to a member has ended.
func (k *Keeper) Lost(member string) {
	if x := k.transfer; x != nil && x.from == member {
		k.transfer = nil
		x.silent++
		k.pass(x.track)
	}
}

func (k *Keeper) copy() {
	if x := k.transfer; x != nil && k.now.Sub(x.asked) > chunkTime {
		k.Lost(x.from)
	}
	if k.busy || k.transfer != nil {
		return
	}
	k.tracks = slices.DeleteFunc(k.tracks, func(t *track) bool { return min(t.whole, t.Sealed) == protocol.Never })
	i := slices.IndexFunc(k.tracks, func(t *track) bool { return !t.surveyed && t.Closed > 0 || t.whole < t.Closed && t.due <= k.now })
	if i < 0 {
		return
	}
	t := k.tracks[i]
	k.tracks = append(slices.Delete(k.tracks, i, i+1), t)
	if t.tried == 0 {
		t.sealed = t.Sealed
	}
	switch {
	case !t.surveyed:
		k.survey(t, 0)
	case len(t.Others) == 0:
		k.pass(t)
	default:
		k.transfer = &transfer{track: t, from: t.Others[t.source%len(t.Others)], Chunk: Chunk{Fetch: Fetch{Committee: t.ID, After: t.whole}}}
		k.fetch()
	}
}

// survey moves the mark past what is on the shelf, and first past any hole that ends by skipTo.
func (k *Keeper) survey(t *track, skipTo protocol.Instant) {
	id, closed, whole := t.ID, t.Closed, t.whole
	k.busy, t.surveyed = true, true
	k.do(func(shelf closing.Shelf) Done {
		dir := shelf.Disk.PathJoin(shelf.Hand, id.String())
		text, _ := files.Read(shelf.Disk, shelf.Disk.PathJoin(dir, markFile)) // Without a mark it starts again.
		mark, _ := strconv.ParseUint(string(text), 10, 64)
		whole = max(whole, protocol.Instant(mark))
		if next, found := shelf.Next(id, whole); found {
			skipTo = min(skipTo, next.From)
		}
		if skipTo > whole {
			slog.Warn("no other member has some closings that this notary lacks, so it does without them", "committee", id, "from", whole.Time(), "until", skipTo.Time().String())
		}
		if whole = shelf.Reach(id, max(whole, skipTo)); whole != protocol.Instant(mark) {
			// It must not be lost once the operator has moved those closings, and if it cannot be written now it will be at the next.
			_ = errors.Join(shelf.Disk.MkdirAll(dir, 0o700), files.Replace(shelf.Disk, shelf.Disk.PathJoin(dir, markFile), strconv.AppendInt(nil, int64(whole), 10)))
		}
		last, _ := shelf.Next(id, closed-1)
		return func() {
			if whole > t.whole {
				t.tried, t.silent, t.laps = 0, 0, 0
			}
			k.busy, t.whole, t.latest = false, whole, max(t.latest, last.Until)
		}
	})
}

func (k *Keeper) fetch() {
	x := k.transfer
	x.asked, x.Offset = k.now, uint64(len(x.Data))
	k.out.Send(x.from, new(x.Fetch))
}

// pass goes on to the next member, since the last has not brought the closing that follows the mark.
func (k *Keeper) pass(t *track) {
	t.source++
	if t.tried++; t.tried < len(t.Others) {
		return
	}
	if 2*t.silent < len(t.Others) {
		t.laps++
	}
	if t.whole < t.sealed && (t.silent == 0 || t.laps >= patientLaps) {
		k.survey(t, t.sealed)
	} else {
		t.due = k.now.Add(lapGap)
	}
	t.tried, t.silent = 0, 0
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
	switch size := uint64(len(m.Data)); {
	case size == 0, m.Span != x.Span, m.Span.Until <= x.After, m.Size != x.Size, m.Size > maxFile, size != min(chunkSize, x.Size-x.Offset):
		k.transfer = nil
		k.pass(x.track)
	case uint64(len(x.Data)) < x.Size:
		k.fetch()
	default:
		k.transfer, k.busy = nil, true
		k.keep(x.track, x.Chunk)
	}
}

// keep takes any closing that is genuine. One beyond a hole shows where that ends, which nobody's word could.
func (k *Keeper) keep(t *track, m Chunk) {
	k.do(func(shelf closing.Shelf) Done {
		var failure error
		flaw := closing.Check(bytes.NewReader(m.Data), int64(m.Size), m.Committee, m.Span)
		if flaw == nil {
			failure = k.put(shelf, m.Committee, m.Span, m.Data)
		}
		return func() {
			if k.busy = false; flaw == nil {
				k.kept(m.Committee, m.Span, failure)
			}
			if failure != nil {
				t.due = k.now.Add(lapGap)
			} else if flaw != nil || m.Span.From > m.After {
				k.pass(t)
			}
		}
	})
}

// put is for jobs.
func (k *Keeper) put(shelf closing.Shelf, id protocol.CommitteeID, span closing.Span, file []byte) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	return shelf.Put(id, span, file)
}

func (k *Keeper) kept(id protocol.CommitteeID, span closing.Span, failure error) {
	k.note(unkept, failure)
	if t := k.track(id); t != nil && failure == nil {
		t.latest, t.surveyed = max(t.latest, span.Until), false
	}
}
