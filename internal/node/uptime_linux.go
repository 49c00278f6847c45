package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Uptime reads a clock that nobody sets, and that runs while the machine sleeps.
func Uptime() time.Duration {
	var t unix.Timespec
	// Every kernel that Go supports has it. An ordinary call would wake Go's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
