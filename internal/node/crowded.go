package node

import "time"

// Crowding is an input that comes with Strain. It is the percentage of its machine's time that has lately not been idle, in which
// what a host has stolen counts twice. Unlike strain, it is the same for all processes on one machine. Zero says that it is not known.
type Crowding uint64

const (
	// Crowded is where work is worth moving to another machine, if that is less so by crowdingMargin.
	Crowded        Crowding = 90
	crowdingMargin Crowding = 30
	// Robbed is more than a machine can reach by its own work, however heavy. Its host is taking a good part of it.
	Robbed Crowding = 105
	// Settling is how long a network is given to get used to a heavy load, in which no work is moved for being slow. All machines
	// are crowded then, and each move makes work. See journal/the-start.md.
	Settling = 12 * time.Second
	// crowdingMemory is the time over which it is averaged.
	crowdingMemory = time.Second
)

// Exceeds reports whether work should move from this machine to another.
func (c Crowding) Exceeds(other Crowding) bool {
	return c >= Crowded && other != 0 && other <= c-crowdingMargin
}

// after adds the cores' times over some period to the average.
func (c Crowding) after(period time.Duration, spent coreTimes) Crowding {
	latest := float64(100*(spent.all-spent.idle+spent.stolen)) / float64(spent.all)
	weight := float64(period) / float64(period+crowdingMemory)
	if c == 0 {
		weight = 1
	}
	return Crowding(max(weight*latest+(1-weight)*float64(c)+0.5, 1))
}
