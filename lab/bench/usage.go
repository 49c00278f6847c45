package bench

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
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
	remotes []*remote // By node, if they were started elsewhere and can be asked.
	samples []Sample
}

// A Sample is one sweep of all the nodes.
type Sample struct {
	AtS   float64               `json:"at_s"` // When it ended.
	Kinds map[config.Role]Level `json:"kinds"`
}

// A Level is what some nodes hold, and the CPU time that they have had since they were first started.
type Level struct {
	MemoryKB int64 `json:"memory_kb"`
	CPUMS    int64 `json:"cpu_ms"`
}

// memoryKB is that of one kind of node, or of all if role is empty.
func (s Sample) memoryKB(role config.Role) (total int64) {
	for r, level := range s.Kinds {
		if role == "" || r == role {
			total += level.MemoryKB
		}
	}
	return total
}

// A reading is what has been used so far.
type reading struct {
	cpu    []time.Duration // By node.
	disk   []size
	driver time.Duration
}

func (m *meter) read() (r reading) {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // It fails only for bad arguments.
	r.driver = time.Duration(self.Utime.Nano() + self.Stime.Nano())
	r.cpu = make([]time.Duration, len(m.nodes))
	asks := m.asks()
	for i := range m.nodes {
		asks.Go(func() error { r.cpu[i] = m.cpu(i); return nil })
	}
	_ = asks.Wait() // None fails.
	for _, n := range m.nodes {
		r.disk = append(r.disk, sizeOf(m.network.Path(n.Name, local.DataFolder)))
	}
	return r
}

// watch takes samples until ctx ends, and one more then.
func (m *meter) watch(ctx context.Context, zero protocol.Instant) {
	for last, sweep := false, minSweep; !last; {
		last = ctx.Err() != nil
		levels, asks := make([]Level, len(m.nodes)), m.asks()
		for i := range m.nodes {
			node.Sleep(ctx, sweep/time.Duration(len(m.nodes)))
			asks.Go(func() error {
				cpu, memory := m.usage(i)
				levels[i] = Level{memory >> 10, cpu.Milliseconds()}
				return nil
			})
		}
		_ = asks.Wait() // None fails.
		s := Sample{Kinds: map[config.Role]Level{}}
		for i, n := range m.nodes {
			s.Kinds[n.Role] = Level{s.Kinds[n.Role].MemoryKB + levels[i].MemoryKB, s.Kinds[n.Role].CPUMS + levels[i].CPUMS}
		}
		s.AtS = round(now().Sub(zero).Seconds())
		m.samples = append(m.samples, s)
		sweep = max(sweep, time.Duration(s.memoryKB("")>>20)*sweepPerGB)
	}
}

// asks lets many remotes be asked at once, and only one process on this machine.
func (m *meter) asks() *errgroup.Group {
	g := new(errgroup.Group)
	g.SetLimit(1)
	if m.remotes != nil {
		g.SetLimit(remotesAtOnce)
	}
	return g
}

func (m *meter) usage(i int) (cpu time.Duration, memory int64) {
	if m.remotes != nil {
		return m.remotes[i].usage()
	}
	return m.cpu(i), pssOf(m.network.PID(m.nodes[i].Name))
}

func (m *meter) cpu(i int) time.Duration {
	if m.remotes != nil {
		cpu, _ := m.usage(i)
		return cpu
	}
	return m.network.SpentCPU(m.nodes[i].Name) + cpuOf(m.network.PID(m.nodes[i].Name))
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

// A size is the bytes in a data folder, and how many of those are in logs whose space is used again.
type size struct{ all, logs int64 }

// reusedLog matches a replica's two log files, and Pebble's write-ahead logs.
var reusedLog = regexp.MustCompile(`^(log-[01]|\d+\.log)$`)

// sizeOf skips the files that a node deletes meanwhile.
func sizeOf(folder string) (total size) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				if total.all += info.Size(); reusedLog.MatchString(entry.Name()) {
					total.logs += info.Size()
				}
			}
		}
		return nil
	})
	return total
}
