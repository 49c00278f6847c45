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
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/protocol"
)

// A sweep of all the nodes is spread over some time, and over more if they are large or many.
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
	shares  map[int]share // By process.
}

// A share is how much of the files that a process has mapped is its own, since all the nodes map one program.
type share struct{ mapped, own int64 }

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
		s := sizeOf(m.network.Path(n.Name, local.DataFolder), m.network.Path(n.Name, coldFolder))
		if n.Role == config.Replica {
			s = m.settledSize(n.Name, s)
		}
		s.written = writtenBy(m.network.PID(n.Name))
		r.disk = append(r.disk, s)
	}
	return r
}

// watch takes samples until ctx ends, and one more then.
func (m *meter) watch(ctx context.Context, zero protocol.Instant) {
	m.shares = map[int]share{}
	for last, sweep := len(m.nodes) == 0, minSweep; !last; {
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
	return m.cpu(i), m.pssOf(m.network.PID(m.nodes[i].Name))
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

// pssOf is a process's private memory and its share of the files. To find that share the kernel walks its page tables, which
// would be an eighth of the driver's work. So we ask again only when it has mapped much more or less.
func (m *meter) pssOf(pid int) int64 {
	status := procFile(pid, "status")
	mapped, s := status("RssFile")+status("RssShmem"), m.shares[pid]
	if max(mapped-s.mapped, s.mapped-mapped) > s.mapped/4 {
		rollup := procFile(pid, "smaps_rollup")
		s = share{mapped, rollup("Pss_File") + rollup("Pss_Shmem")}
		m.shares[pid] = s
	}
	return (status("RssAnon") + s.own) << 10
}

func writtenBy(pid int) int64 { return procFile(pid, "io")("write_bytes") }

// procFile reads a file of named numbers. All are zero if the process has gone.
func procFile(pid int, file string) func(name string) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return func(name string) (n int64) {
		_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
		_, _ = fmt.Sscan(string(rest), &n)
		return n
	}
}

// A size is the bytes in a node's folders, and how many of those are of some kinds.
type size struct {
	all      int64
	logs     int64 // Their space is used again.
	archived int64
	evidence int64 // Retention deletes it.
	lasting  int64 // Digests of keys, which never leave.

	unsaved int64 // History that is not in those yet, but only in a replica's log.
	written int64 // To the disk, by the node's present process.
}

func (s *size) addGrowth(from, to size) {
	s.all, s.logs, s.evidence, s.lasting = s.all+to.all-from.all, s.logs+to.logs-from.logs, s.evidence+to.evidence-from.evidence, s.lasting+to.lasting-from.lasting
	s.unsaved, s.written = s.unsaved+to.unsaved-from.unsaved, s.written+max(to.written-from.written, 0)
}

const archiveFolder = "archive"

// settledSize adds what a replica has yet to save, which in a short run is much. It measures again if a checkpoint comes between the two.
func (m *meter) settledSize(replica string, s size) size {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c, err := admin.ClientOf(m.network.Path(replica, local.ConfigFile))
	for err == nil && m.network.PID(replica) != 0 {
		status, err := c.Status(ctx)
		if err != nil || status.Ledger == nil {
			break
		}
		before := s
		if s = sizeOf(m.network.Path(replica, local.DataFolder), m.network.Path(replica, coldFolder)); s.all-s.logs == before.all-before.logs {
			u := status.Ledger.Unsaved
			s.unsaved, s.evidence, s.lasting = int64(u.Records+u.Evidence+u.Keys), s.evidence+int64(u.Evidence), s.lasting+int64(u.Keys)
			break
		}
	}
	return s
}

// reusedLog matches a replica's two log files, and Pebble's write-ahead logs.
var reusedLog = regexp.MustCompile(`^(log-[01]|\d+\.log)$`)

// sizeOf skips the files that a node deletes meanwhile.
func sizeOf(folders ...string) (total size) {
	for _, folder := range folders {
		_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					total.add(strings.TrimPrefix(path, folder+"/"), info)
				}
			}
			return nil
		})
	}
	return total
}

// add counts a segment once, though for a while it is linked both in the history and in the archive.
func (s *size) add(path string, info fs.FileInfo) {
	bytes, linked := info.Size(), false
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		bytes, linked = bytes/int64(stat.Nlink), true
	}
	if s.all += bytes; strings.HasPrefix(path, archiveFolder+"/") {
		s.archived += bytes
	}
	switch {
	case reusedLog.MatchString(info.Name()) && !linked: // Otherwise the history keeps it.
		s.logs += bytes
	case filepath.Ext(path) == ".extra":
		s.evidence += bytes
	case filepath.Base(filepath.Dir(path)) == settled.KeysDir:
		s.lasting += bytes
	}
}
