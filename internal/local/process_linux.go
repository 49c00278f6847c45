package local

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/relay/internal/config"
)

// killWithParent also reaches a child that is paused, or too stuck to read its lifeline.
func killWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }

// awaitStop returns once a child has stopped or ended, and leaves it for cmd.Wait to reap.
func awaitStop(pid int) {
	var info unix.Siginfo
	for unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

// shareCPU schedules this thread's children for a crowded machine, as far as the
// kernel allows. None takes the CPU from another just by waking, and loose timers
// keep Go's monitor thread asleep. Those that are not favoured give way.
func shareCPU(role config.Role, favoured bool) {
	attr := &unix.SchedAttr{Policy: unix.SCHED_BATCH}
	if now, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Nice = now.Nice
	}
	if !favoured {
		attr.Nice = min(attr.Nice+5, 19)
	}
	// The monitor frees a node's thread from a sync. A notary's log needs that soon. A replica gains less by it than the monitor's wake-ups cost.
	slack := 25 * time.Millisecond
	if role == config.Notary {
		slack = 250 * time.Microsecond
	}
	_ = unix.SchedSetAttr(0, attr, 0)
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}
