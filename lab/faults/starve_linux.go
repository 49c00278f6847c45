package faults

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// starve keeps an event's targets to a quarter of their cores while it lasts, and then gives them the rest back.
func (in *injector) starve(f *fault) error {
	if !f.lasting {
		for _, feed := range f.feed {
			feed()
		}
		return nil
	}
	for _, name := range f.record.Nodes {
		pid := in.network.PID(name)
		if pid == 0 {
			continue
		}
		var all, quarter unix.CPUSet
		if err := unix.SchedGetaffinity(pid, &all); err != nil {
			return fmt.Errorf("reading the cores of %s: %w", name, err)
		}
		for core := 0; quarter.Count() < max(all.Count()/4, 1); core++ {
			if all.IsSet(core) {
				quarter.Set(core)
			}
		}
		confine(pid, &quarter)
		in.count(f.record.Event, "starved", 1)
		f.feed = append(f.feed, func() {
			if in.network.PID(name) == pid {
				confine(pid, &all)
			}
		})
	}
	return nil
}

// confine sets the cores of all a process's threads. The second pass finds any that were born during the first.
func confine(pid int, cores *unix.CPUSet) {
	for range 2 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // The process may have ended,
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, cores) // and so may the thread.
		}
	}
}
