package raftlog

import "golang.org/x/sys/unix"

// bypassCache has a file's writes go straight to its disk, if they can, and returns the unit in which they must then be made.
// The log is read only at start, and the kernel's cache would write whole pages, or far larger runs of them, for each small record.
func bypassCache(fd uintptr) (unit int) {
	var s unix.Statx_t
	err := unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &s)
	if err != nil || s.Dio_offset_align == 0 || max(s.Dio_offset_align, s.Dio_mem_align) > pageSize {
		return 1
	}
	if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 1
	}
	return int(s.Dio_offset_align)
}

// freeBeyondEnd gives back any blocks that are set aside there. Nothing may write to the file meanwhile.
func freeBeyondEnd(fd uintptr) {
	const sector, slack = 512, 64 << 10 // The file's list of its pieces counts among its blocks.
	var s unix.Stat_t
	if unix.Fstat(int(fd), &s) == nil && s.Blocks*sector > s.Size+slack {
		_ = unix.Ftruncate(int(fd), s.Size)
	}
}
