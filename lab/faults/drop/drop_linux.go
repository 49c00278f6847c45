package drop

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Possible says whether this system can drop packets.
const Possible = true

// deafen has a socket drop every packet, or none. A deaf one does not linger once
// it is closed: nobody could make it hear again, and it would go on sending.
func deafen(fd int, deaf bool) {
	var err error
	var linger unix.Linger
	if deaf {
		keepNothing := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		linger.Onoff = 1
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keepNothing})
	} else {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	err = errors.Join(err, unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger))
	if err != nil {
		panic(fmt.Sprint("a partition cannot be injected: ", err))
	}
}

// dropped is how many packets a socket has ever dropped, or 0 if the kernel does not say.
func dropped(fd int) int64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return int64(info[unix.SK_MEMINFO_DROPS])
}
