//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads a clock that nobody sets. On macOS it runs while the machine sleeps.
func Uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return time.Duration(t.Nano())
}
