package admin

import (
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Go reports a crash straight to descriptor 2, with every goroutine stopped. If that blocked, the process would hang where it should
// end and be restarted. So the log has a descriptor of its own, and descriptor 2 leads nowhere while a line has waited for over lastWait.
type crashGuard struct {
	log          *os.File
	own, nowhere int
}

// guardedStderr returns plain standard error if the process has no descriptors to spare.
func guardedStderr() io.Writer {
	own, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return os.Stderr
	}
	g := crashGuard{log: os.NewFile(uintptr(own), os.Stderr.Name()), own: own}
	if g.nowhere, err = unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0); err != nil {
		return g.log
	}
	return g
}

// Write is for one goroutine at a time. Dup2 cannot fail between descriptors that are open.
func (g crashGuard) Write(line []byte) (int, error) {
	diverted := make(chan struct{})
	stall := time.AfterFunc(lastWait, func() {
		_ = unix.Dup2(g.nowhere, unix.Stderr)
		close(diverted)
	})
	n, err := g.log.Write(line)
	if !stall.Stop() {
		<-diverted
		_ = unix.Dup2(g.own, unix.Stderr)
	}
	return n, err
}
