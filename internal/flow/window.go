package flow

import (
	"time"

	"example.com/relay/protocol"
)

const (
	// QueueTime is how long a line may need for what a Window has let into it, beyond its published round trip.
	QueueTime = 250 * time.Millisecond
	// LeastWindow is the size of a window whose line has shown nothing better lately. A line of 56 kbit/s carries it in under half a second.
	// A queue of much more would have the idle connections that share the line taken for dead, and their handshakes would fill it.
	LeastWindow = 3 << 10

	// maxGrowth bounds a window, as a multiple of the bytes that proved it. A shaper may let a short burst through at any speed.
	maxGrowth = 4
	// proofLasts is short, since a line may slow while it is idle. A proof counts for this long at least, and twice this at most.
	proofLasts = time.Second
	// batchesPerWindow is about how many batches cover a window's time. What is sent within the same one counts as sent together.
	batchesPerWindow = 32
)

// A Window bounds how long a line needs for the bytes that are in it, so that whatever is sent next waits no longer than that.
//
// Bytes that were sent after some time, and are now known to have been read, show what the line carries.
// The window is what it carries at that rate in QueueTime and a round trip. Late acknowledgements can only make
// that smaller, and so can a reader that is slow. An idle line starts small, and grows fourfold in each round trip.
//
// The zero value is ready for use.
type Window struct {
	// Trip is the longest round trip that the line may have when it is empty.
	Trip time.Duration
	// Lag is how long either end may wait for a CPU. That is not taken for a slow line.
	Lag time.Duration
	// Most, unless zero, bounds the window whatever the line has shown. It is for a line that may slow at any moment.
	Most int

	sent, marked, read uint64
	batches            []batch // Those that are unread or recent.

	proven [2]int // The largest window from since on, and in the proofLasts before.
	since  protocol.Instant
}

type batch struct {
	from uint64
	at   protocol.Instant
}

// Open reports whether one more message may be sent, of whatever size.
func (w *Window) Open(now protocol.Instant) bool { return w.Unread() < w.Size(now) }

// Unread is how many bytes may still be in the line.
func (w *Window) Unread() int { return int(w.sent - w.read) }

// HasRead reports whether the other end is known to have read up to a place.
func (w *Window) HasRead(place uint64) bool { return place <= w.read }

// Size is how many bytes may be unread.
func (w *Window) Size(now protocol.Instant) int {
	switch age := now.Sub(w.since).Abs(); {
	case age >= 2*proofLasts:
		w.proven, w.since = [2]int{}, now
	case age >= proofLasts:
		w.proven, w.since = [2]int{0, w.proven[0]}, w.since.Add(proofLasts)
	}
	size := max(LeastWindow, w.proven[0], w.proven[1])
	if w.Most > 0 {
		return min(size, w.Most)
	}
	return size
}

// Send counts a message, and returns the place of its end.
func (w *Window) Send(now protocol.Instant, bytes int) (place uint64) {
	if n := len(w.batches); n == 0 || now.Sub(w.batches[n-1].at).Abs() >= (QueueTime+w.Trip)/batchesPerWindow {
		w.batches = append(w.batches, batch{w.sent, now})
	}
	w.sent += uint64(bytes)
	return w.sent
}

// Mark reports whether the other end should now be asked to acknowledge, and what. That is so after each half of the window.
func (w *Window) Mark(now protocol.Instant) (place uint64, due bool) {
	if due = int(w.sent-max(w.marked, w.read)) >= (w.Size(now)+1)/2; due {
		w.marked = w.sent
	}
	return w.sent, due
}

// Read takes the other end's word that it has read up to a place.
func (w *Window) Read(now protocol.Instant, place uint64) {
	if place <= w.read || place > w.sent {
		return
	}
	allowed := QueueTime + w.Trip
	for len(w.batches) > 1 && w.batches[1].from <= w.read && now.Sub(w.batches[0].at).Abs() >= 2*allowed {
		w.batches = w.batches[1:]
	}
	w.read = place
	w.Size(now)
	for _, b := range w.batches {
		if b.from >= place {
			break
		}
		queued := max(now.Sub(b.at).Abs()-w.Trip-w.Lag, 0)
		w.proven[0] = max(w.proven[0], int(float64(place-b.from)*float64(allowed)/float64(queued+allowed/maxGrowth)))
	}
}

// Restart is for a new link or route, which has shown nothing yet. Places go on rising, so that a late acknowledgement counts for nothing.
func (w *Window) Restart() {
	w.read, w.batches, w.proven = w.sent, nil, [2]int{}
}
