package cli

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A node's work is mostly short visits to scattered memory, and in a virtual machine each miss of the TLB is dear.
// Many kernels give huge pages only to a program that asks, and Go does not. A refusal changes nothing but speed.

// hugeHeap is how much of the heap is put in huge pages. Addresses that are not used take no memory.
const hugeHeap = 256 << 20

// reserveHugeHeap makes a large allocation, and frees it. Go uses its lowest free addresses first, and so the heap
// grows into these. It returns what marks them for huge pages, which would add a fifth to a node that has little to do.
func reserveHugeHeap() (use func()) {
	reserved = make([]byte, hugeHeap)
	start := uintptr(unsafe.Pointer(&reserved[0]))
	reserved = nil
	debug.FreeOSMemory()
	return func() { _, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugeHeap, unix.MADV_HUGEPAGE) }
}

var reserved []byte // It keeps the compiler from doing without the allocation.
