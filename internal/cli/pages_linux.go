package cli

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"example.com/relay/internal/node"

	"golang.org/x/sys/unix"
)

// A node's work is mostly short visits to scattered memory, and in a virtual machine each miss of the TLB is dear.
// Many kernels give huge pages only to a program that asks, and Go does not. A refusal changes nothing but speed.

// hugeHeap is how much of the heap is put in huge pages. Addresses that are not used take no memory.
const hugeHeap = 256 << 20

// useHugeHeap marks a large allocation, and frees it. Go uses its lowest free addresses first, and so the heap grows into these.
func useHugeHeap() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

func gatherPages() {
	const huge = 2 << 20
	k := node.Knob("PAGES", 0)
	maps, _ := os.ReadFile("/proc/self/maps")
	self, _ := os.Executable()
	heap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for i, line := range strings.Split(string(maps), "\n") {
		var from, to uintptr
		var mode string
		if n, _ := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); n < 3 {
			continue
		}
		own := strings.HasSuffix(line, self) && mode[1] == '-'
		if own && i == 0 && k&1 != 0 {
			unix.Syscall(unix.SYS_MPROTECT, from, to-from, unix.PROT_READ|unix.PROT_EXEC)
		}
		if own && i == 1 {
			from &^= huge - 1
		}
		if own && k&1 != 0 || k&2 != 0 && mode[1] == 'w' && from>>32 == heap>>32 && to-from < 64<<20 {
			if !own {
				to = min(to, from+3*huge)
			}
			for at := (from + huge - 1) &^ (huge - 1); at+huge <= to; at += huge {
				unix.Syscall(unix.SYS_MADVISE, at, huge, unix.MADV_COLLAPSE)
			}
		}
	}
}
