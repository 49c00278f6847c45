package link

import "golang.org/x/sys/unix"

// limitSilence has the kernel end a connection whose data goes unacknowledged for ackTimeout.
func limitSilence(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(ackTimeout.Milliseconds())) // A link works without.
}
