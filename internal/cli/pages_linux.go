package cli

import (
	"math/rand/v2"
	"runtime/debug"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/relay/internal/node"
)

// A node's work is mostly short visits to scattered memory, and in a virtual machine each miss of the TLB is dear.
// Many kernels give huge pages only to a program that asks, and Go does not. A refusal changes nothing but speed.

// hugePiece is as much as a small machine's kernel will promise at once. Addresses that are not used take no memory.
const hugePiece = 256 << 20

// A node's tables and stacks were made before it became busy. They lie within oldest of the first piece, on either side.
const hugePage, oldest = 2 << 20, 32 << 20

// reserveHugeHeap allocates at least a size, and frees it. Go uses its lowest free addresses first, and so the heap
// grows into these. It returns what marks them for huge pages, which would add a fifth to a node that has little to do.
func reserveHugeHeap(size int) (use func()) {
	var starts []uintptr
	length := min(size, hugePiece)
	for ; size > 0; size -= length {
		piece := make([]byte, length)
		reserved, starts = append(reserved, piece), append(starts, uintptr(unsafe.Pointer(&piece[0])))
	}
	reserved = nil
	debug.FreeOSMemory()
	return func() {
		for _, start := range starts {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(length), unix.MADV_HUGEPAGE)
		}
		// A load makes all nodes busy at once, and its first seconds are their worst. So each waits, and for a time of its own.
		time.AfterFunc(node.Settling+rand.N(node.Settling), func() { collapse(starts[0]-oldest, starts[0]+oldest) })
	}
}

// collapse moves what is in use of some addresses to huge pages. Each can stop the node for milliseconds, so it rests in between.
func collapse(from, to uintptr) {
	for page := from &^ (hugePage - 1); page < to; page += hugePage {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE); errno == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

var reserved [][]byte // It keeps the compiler from doing without the allocations.
