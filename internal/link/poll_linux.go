package link

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file is all that the pump needs of the system. None of its calls can block, so they are made without
// telling Go's scheduler, which would wake its monitor thread for each of them.

const canPoll = true

// noSocket marks the events of the alarm.
const noSocket = -1

// A poller is an epoll set. To Go it is a single file, so other goroutines run while it is waited for.
type poller struct {
	file   *os.File
	raw    syscall.RawConn
	events [128]unix.EpollEvent
	ready  int
	looks  int                // In this wait.
	look   func(uintptr) bool // These are made once, since a closure is an allocation.
	peek   func(uintptr)

	alarm    *os.File // See setAlarm.
	rawAlarm syscall.RawConn
	alarmAt  time.Time
	setting  unix.ItimerSpec
	set      func(uintptr)

	bounce    *os.File // See yield.
	rawBounce syscall.RawConn
	rebound   func(uintptr) bool
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bounce, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("eventfd", err)
	}
	alarm, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		unix.Close(fd)
		unix.Close(bounce)
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, alarm, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: noSocket}))
	p := &poller{file: os.NewFile(uintptr(fd), "links"), bounce: os.NewFile(uintptr(bounce), "bounce"), alarm: os.NewFile(uintptr(alarm), "alarm")}
	p.rawAlarm, _ = p.alarm.SyscallConn()
	p.set = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&p.setting)), 0, 0, 0) // It fails only for bad arguments.
	}
	p.raw, _ = p.file.SyscallConn() // It fails only for a nil file.
	p.rawBounce, _ = p.bounce.SyscallConn()
	p.peek = func(fd uintptr) {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
		if errno == 0 {
			p.ready = int(n)
		}
	}
	p.look = func(fd uintptr) bool {
		p.looks++
		p.peek(fd)
		return p.ready > 0
	}
	one, bounced := [8]byte{1}, false
	p.rebound = func(fd uintptr) bool {
		if bounced = !bounced; bounced {
			_, _ = writeFD(int(fd), one[:])
		}
		return !bounced
	}
	if err = errors.Join(err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	p.file.Close()
	p.bounce.Close()
	p.alarm.Close()
}

// add has each change in a socket's state reported once, until it is closed.
func (p *poller) add(socket int) (err error) {
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket)}
	closed := p.raw.Control(func(fd uintptr) { err = unix.EpollCtl(int(fd), unix.EPOLL_CTL_ADD, socket, event) })
	return errors.Join(closed, err)
}

// interrupt ends the present wait, or the next. Any goroutine may call it.
func (p *poller) interrupt() { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }

// setAlarm undoes any interrupt, and ends the next wait at a time, unless that is zero. A timer of Go's
// would wake the process four times: twice to get the fraction of a millisecond right, and its monitor thread twice.
func (p *poller) setAlarm(at time.Time) {
	const near = 100 * time.Microsecond // The same time comes out a little different in each round.
	_ = p.file.SetReadDeadline(time.Time{})
	if late := p.alarmAt.Sub(at); 0 <= late && late < near {
		return
	}
	if p.alarmAt, p.setting.Value = at, (unix.Timespec{}); !at.IsZero() {
		p.alarmAt = at.Add(near / 2)
		p.setting.Value = unix.NsecToTimespec(int64(max(time.Until(p.alarmAt), 1)))
	}
	_ = p.rawAlarm.Control(p.set)
}

// wait returns once some socket is ready, or at the deadline. It reports whether other goroutines had their turn.
func (p *poller) wait() (slept bool) {
	if p.looks = 0; p.ready == 0 {
		_ = p.raw.Read(p.look)
	}
	return p.looks > 1 || p.looks == 1 && p.ready == 0
}

// yield lets Go look at its own sockets, and run whatever is ready. After runtime.Gosched it would not look.
func (p *poller) yield() { _ = p.rawBounce.Read(p.rebound) }

// each reports the sockets that have become ready.
func (p *poller) each(report func(socket int, r readiness)) {
	for more := true; more; p.ready = 0 {
		if p.ready == 0 {
			_ = p.raw.Control(p.peek)
		}
		for _, e := range p.events[:p.ready] {
			if e.Fd == noSocket {
				p.alarmAt = time.Time{}
				continue
			}
			ended := e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
			report(int(e.Fd), readiness{readable: ended || e.Events&unix.EPOLLIN != 0, writable: e.Events&unix.EPOLLOUT != 0, ended: ended})
		}
		more = p.ready == len(p.events)
	}
}

// duplicate returns a socket's twin, which Go knows nothing of.
func duplicate(socket syscall.RawConn) (twin int, err error) {
	closed := socket.Control(func(fd uintptr) { twin, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return twin, errors.Join(closed, err)
}

// hungUp reports whether a socket's peer has ended it, whatever is still unread.
func hungUp(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}

func closeFD(fd int) { unix.Close(fd) }

func writeFD(fd int, data []byte) (int, syscall.Errno) { return transfer(unix.SYS_WRITE, fd, data, 0) }

func sendFD(fd int, data []byte) (int, syscall.Errno) {
	return transfer(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// stampArrivals has the kernel note when a socket's packets come.
func stampArrivals(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
} // Without that, they count from their reading.

// A stamp is the control message that says so.
type stamp struct {
	unix.Cmsghdr
	unix.Timespec
}

// receiveStamped reads a socket, and says when the last of the data came. With no stamp that is now, and with no data it is zero.
func receiveStamped(fd int, data []byte) (n int, came time.Time, errno syscall.Errno) {
	var s stamp
	part := unix.Iovec{Base: &data[0]}
	part.SetLen(len(data))
	m := unix.Msghdr{Iov: &part, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s))}
	m.SetControllen(int(unsafe.Sizeof(s)))
	got, errno := uintptr(0), unix.EINTR
	for errno == unix.EINTR {
		got, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&m)), 0)
	}
	if errno != 0 {
		return 0, time.Time{}, errno
	}
	if came = time.Now(); s.Type == unix.SCM_TIMESTAMPNS { // The stamp is by the wall clock, and the result by the steady one.
		came = came.Add(-max(came.Sub(time.Unix(s.Unix())), 0))
	}
	return int(got), came, 0
}
