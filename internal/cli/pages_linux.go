package cli

import (
	"runtime/debug"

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
