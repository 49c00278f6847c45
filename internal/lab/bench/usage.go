package bench

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
)

// The kernel walks a process's page tables to find its PSS: a third of a second
// for 6 GB. A sweep of all the nodes is therefore slow, and slower still if they are large.
const (
	minSweep   = 2 * time.Second
	sweepPerGB = 2 * time.Second
)

// A meter asks the operating system what a network's processes use. Without
// Linux's /proc it sees no memory, and the CPU time only of those that have ended.
type meter struct {
	network *local.Network
	nodes   []local.Node

	peak       int64
	peakByRole map[config.Role]int64
}

// A reading is what has been used so far.
type reading struct {
	cpu    []time.Duration // By node.
	disk   []int64
	driver time.Duration
}

func (m *meter) read() (r reading) {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // It fails only for bad arguments.
	r.driver = time.Duration(self.Utime.Nano() + self.Stime.Nano())
	for _, n := range m.nodes {
		r.cpu = append(r.cpu, m.network.SpentCPU(n.Name)+cpuOf(m.network.PID(n.Name)))
	}
	for _, n := range m.nodes {
		r.disk = append(r.disk, sizeOf(m.network.Path(n.Name, local.DataFolder)))
	}
	return r
}

// watchMemory keeps the peaks until ctx ends, and looks once more then.
func (m *meter) watchMemory(ctx context.Context) {
	m.peakByRole = map[config.Role]int64{}
	for last := false; !last; {
		last = ctx.Err() != nil
		total, byRole, sweep := int64(0), map[config.Role]int64{}, max(minSweep, time.Duration(m.peak>>30)*sweepPerGB)
		for _, n := range m.nodes {
			node.Sleep(ctx, sweep/time.Duration(len(m.nodes)))
			pss := pssOf(m.network.PID(n.Name))
			total, byRole[n.Role] = total+pss, byRole[n.Role]+pss
		}
		m.peak = max(m.peak, total)
		for role, pss := range byRole {
			m.peakByRole[role] = max(m.peakByRole[role], pss)
		}
	}
}

// cpuOf is the user and system time of all of a process's threads.
func cpuOf(pid int) (cpu time.Duration) {
	const tick = 10 * time.Millisecond // USER_HZ is 100 on every architecture that Go runs on.
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); len(fields) > 12 {
		for _, field := range fields[11:13] {
			ticks, _ := strconv.Atoi(string(field))
			cpu += time.Duration(ticks) * tick
		}
	}
	return cpu
}

func pssOf(pid int) (size int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	_, rest, _ := bytes.Cut(text, []byte("\nPss:"))
	_, _ = fmt.Sscan(string(rest), &size) // Zero if the process has gone.
	return size << 10
}

// sizeOf skips the files that a node deletes meanwhile.
func sizeOf(folder string) (size int64) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
