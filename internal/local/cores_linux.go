package local

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// allCores are those on which this process could run when it started.
var allCores = sync.OnceValue(func() (all unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &all) // It fails only with over 1,024, and then nothing is confined.
	return all
})

// splitCores returns the first so many cores, and the rest.
func splitCores(n int) (first, rest unix.CPUSet) {
	rest = allCores()
	for core := 0; first.Count() < n && rest.Count() > 0; core++ {
		if rest.IsSet(core) {
			rest.Clear(core)
			first.Set(core)
		}
	}
	return first, rest
}

// confine keeps this thread and its children to the first so many cores.
func confine(cores int) {
	first, _ := splitCores(cores)
	_ = unix.SchedSetaffinity(0, &first)
}

// LeaveCores keeps this process off the first so many cores. Zero gives it them all again.
func LeaveCores(cores int) error {
	_, rest := splitCores(cores)
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &rest) // The thread may have ended.
	}
	return err
}
