package link

import (
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deliveryOf calls a socket silent once two retransmissions in a row, or three probes
// of a full window, have gone unanswered. So the time that it takes grows with the round trip.
func deliveryOf(fd uintptr) (state delivery, t output) {
	const slackMS = 50
	info, errno := infoOf(fd)
	t = outputOf(&info)
	switch {
	case errno != 0:
		return acknowledged, t
	case info.Unacked == 0 && info.Notsent_bytes == 0:
		return acknowledged, t
	case info.Retransmits >= 2 && min(info.Last_data_sent, info.Last_ack_recv) > 2*info.Rtt/1000+slackMS, info.Probes >= 3:
		return silent, t
	case info.Retransmits > 0 || info.Probes > 0:
		return repeated, t
	}
	return underWay, t
}

// outputOf leaves out the repeats that the peer's machine has reported as duplicates. A process that is short of CPU answers late,
// so its machine's acknowledgements are late too, and TCP probes it with repeats though the line has lost nothing.
func outputOf(info *unix.TCPInfo) output {
	return output{info.Bytes_acked, info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)}
}

func infoOf(fd uintptr) (info unix.TCPInfo, errno unix.Errno) {
	size := uint32(unsafe.Sizeof(info))
	_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno
}

// leastRoundTrip is the quickest acknowledgement of the last few minutes, or zero if the kernel does not say.
func leastRoundTrip(fd uintptr) time.Duration {
	if info, errno := infoOf(fd); errno == 0 && info.Min_rtt != math.MaxUint32 {
		return time.Duration(info.Min_rtt) * time.Microsecond
	}
	return 0
}
