package node

import (
	"bytes"
	"strconv"
	"time"
)

// A process wakes late even on a machine with idle cores, since those must be woken first, and in a virtual machine that is slow.
// To space out rounds would then only delay payments. So some lateness is excused, as far as the cores have been idle.
const (
	mostExcused = time.Millisecond
	// Nothing is excused if the cores were idle for fullIdle of their time, as they still are at the top rate, and the most from spareIdle.
	fullIdle  = 0.2
	spareIdle = 0.4
	// A reading costs about a round, so it waits for both of these.
	idleEvery = 200 * time.Millisecond
	idleWork  = 10 * time.Millisecond
	// A node with hardly any work reads after idleRarely, since work is about to be moved to it.
	idleRarely = 4 * time.Second
	// A machine has no Leisure if it was idle for leastIdle, and all from ampleIdle. A reading over longer than idleStale hides a load that has just begun.
	leastIdle = 0.15
	ampleIdle = 0.3
	idleStale = 2 * time.Second
)

// Leisure is an input that comes when it changes. It is 1 while the machine has CPU to spare, and 0 when it has none, or that is not known.
// Strain cannot tell: a virtual machine wakes late with half of its cores idle.
type Leisure float64

// coreTimes are sums over the cores that the process may use, in any unit. They are zero if the system does not tell them.
type coreTimes struct{ idle, stolen, all int64 }

// An excuse is how much of a process's lateness is not for want of CPU.
type excuse struct {
	read     func() coreTimes
	excused  time.Duration
	leisure  Leisure
	crowding Crowding
	last     coreTimes
	readAt   time.Time
	worked   time.Duration // Since then.
}

// review takes note of a round.
func (e *excuse) review(now time.Time, took time.Duration) {
	if e.worked += took; e.worked < idleWork && now.Sub(e.readAt) < idleRarely || now.Sub(e.readAt) < idleEvery {
		return
	}
	was, period := e.last, now.Sub(e.readAt)
	e.last, e.readAt, e.worked, e.excused, e.leisure = e.read(), now, 0, 0, 0
	if all := e.last.all - was.all; all > 0 && was.all > 0 {
		e.crowding = e.crowding.after(period, coreTimes{e.last.idle - was.idle, e.last.stolen - was.stolen, all})
		idle := float64(e.last.idle-was.idle) / float64(all)
		e.excused = time.Duration(float64(mostExcused) * min(max((idle-fullIdle)/(spareIdle-fullIdle), 0), 1))
		if period < idleStale {
			e.leisure = Leisure(min(max((idle-leastIdle)/(ampleIdle-leastIdle), 0), 1))
		}
	}
}

// sumCores reads the text of Linux's /proc/stat. A wait for a disk is not idle time, since fewer rounds also mean fewer syncs.
func sumCores(stat []byte, ours func(core int) bool) (sum coreTimes) {
	const idle, stolen = 4, 8 // Columns. Those after the last count some time again.
	for line := range bytes.Lines(stat) {
		name, times, _ := bytes.Cut(line, []byte(" "))
		number, isCore := bytes.CutPrefix(name, []byte("cpu"))
		if !isCore || len(number) == 0 || line[len(line)-1] != '\n' {
			continue
		}
		if core, err := strconv.Atoi(string(number)); err != nil || !ours(core) {
			continue
		}
		column := 0
		for field := range bytes.FieldsSeq(times) {
			n, _ := strconv.ParseInt(string(field), 10, 64)
			if column++; column <= stolen {
				sum.all += n
			}
			if column == idle {
				sum.idle += n
			} else if column == stolen {
				sum.stolen += n
			}
		}
	}
	return sum
}
