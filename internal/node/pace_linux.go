package node

import (
	"bytes"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slack is how late the kernel may fire the timers of a thread that runs rounds.
// Go's monitor thread runs none, and keeps the looser slack that it started with.
const slack = 100 * time.Microsecond

// doze sleeps without telling Go's scheduler, which would otherwise stay awake
// to run other goroutines. It returns how long it then waited for a CPU.
func doze(d time.Duration) (late time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	start, interval := time.Now(), unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0) // A signal just ends it early.
	return max(time.Since(start)-d-slack, 0)
}

// rouseMonitor makes a system call that Go knows of, which wakes its monitor thread. The loop makes none.
// Without the monitor, a job that only computes would keep a node's one thread from its core until it ended.
func rouseMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

// stat is open for as long as the process lasts.
var stat = sync.OnceValue(func() *os.File {
	file, _ := os.Open("/proc/stat") // Without it nothing is read, and nothing excused.
	return file
})

// coreReader returns what reads the times of this process's cores.
func coreReader() func() coreTimes {
	var text []byte
	return func() coreTimes {
		var ours unix.CPUSet
		_ = unix.SchedGetaffinity(0, &ours) // It fails only with over 1,024, and then none counts.
		n, err := stat().ReadAt(text, 0)
		for err == nil && !bytes.Contains(text, []byte("\nintr")) { // That follows the cores.
			text = make([]byte, 2*len(text)+1024)
			n, err = stat().ReadAt(text, 0)
		}
		return sumCores(text[:n], ours.IsSet)
	}
}
