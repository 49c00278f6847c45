package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slack is how late the kernel may fire this process's timers even when idle.
var slack, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)

// doze sleeps without telling Go's scheduler, which would otherwise stay awake
// to run other goroutines. It returns how long it then waited for a CPU.
func doze(d time.Duration) (late time.Duration) {
	start, interval := time.Now(), unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0) // A signal just ends it early.
	return max(time.Since(start)-d-time.Duration(slack), 0)
}
