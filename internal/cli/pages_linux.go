package cli

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A node's work is mostly short visits to scattered memory, and in a virtual machine each miss of the TLB is dear.
// Many kernels give huge pages only to a program that asks, and Go does not. A refusal changes nothing but speed.

// hugePiece is as much as a small machine's kernel will promise at once. Addresses that are not used take no memory.
const hugePiece = 256 << 20

// reserveHugeHeap allocates at least a size, and frees it. Go uses its lowest free addresses first, and so the heap
// grows into these. It returns what marks them for huge pages, which would add a fifth to a node that has little to do.
func reserveHugeHeap(size int) (use func()) {
	var starts []uintptr
	for ; size > 0; size -= hugePiece {
		piece := make([]byte, hugePiece)
		reserved, starts = append(reserved, piece), append(starts, uintptr(unsafe.Pointer(&piece[0])))
	}
	reserved = nil
	debug.FreeOSMemory()
	return func() {
		for _, start := range starts {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePiece, unix.MADV_HUGEPAGE)
		}
	}
}

var reserved [][]byte // It keeps the compiler from doing without the allocations.
