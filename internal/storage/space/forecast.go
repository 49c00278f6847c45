package space

import "time"

const (
	// Notice is how long before a disk fills that its operator is told.
	Notice = 14 * 24 * time.Hour
	// A forecast keeps the most free space of each step, since compactions and copies borrow some for a while.
	forecastStep = 5 * time.Minute
	// It goes by the last day, in which traffic has its ups and downs, or by the last hours, in which a store may have failed.
	longTrend, shortTrend = int(24 * time.Hour / forecastStep), int(6 * time.Hour / forecastStep)
	shortestTrend         = int(30 * time.Minute / forecastStep)
)

// A Forecast says when a disk will fill, from readings that come at least every few minutes.
type Forecast struct {
	free  []uint64 // For each step. The last has not ended.
	began time.Time
	last  Reading
}

// Take takes a reading.
func (f *Forecast) Take(now time.Time, r Reading) {
	switch age := now.Sub(f.began); {
	case r == Reading{}:
		return
	case r.Total != f.last.Total, age < 0, age >= 2*forecastStep: // It is another disk, or the clock has jumped.
		f.free, f.began = []uint64{0}, now
	case age >= forecastStep:
		f.free, f.began = append(f.free[max(len(f.free)-longTrend-1, 0):], 0), f.began.Add(forecastStep)
	}
	f.free[len(f.free)-1], f.last = max(f.free[len(f.free)-1], r.Free), r
}

// Left returns how long it will be until new work is refused. It is not ok if the disk is not filling, or it is too soon to say.
func (f *Forecast) Left() (left time.Duration, ok bool) {
	end := len(f.free) - 2
	if end < shortestTrend {
		return 0, false
	}
	var perStep float64
	for _, steps := range []int{min(longTrend, end), min(shortTrend, end)} {
		perStep = max(perStep, (float64(f.free[end-steps])-float64(f.free[end]))/float64(steps))
	}
	const century = 100 * 365 * 24 * time.Hour
	room := max(float64(f.last.Free)-1.5*float64(f.last.Floor()), 0)
	if perStep == 0 || room/perStep > float64(century/forecastStep) {
		return 0, false
	}
	return time.Duration(room / perStep * float64(forecastStep)), true
}
