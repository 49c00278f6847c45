package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads a clock that nobody sets, and that runs while the machine sleeps.
func Uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // Every kernel that Go supports has it.
	return time.Duration(t.Nano())
}
