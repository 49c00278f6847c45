package admin

import (
	"context"
	"encoding/json"
	"net/http"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/relay/internal/node/counts"
	"example.com/relay/protocol"
)

// Counts is the work that a node's process has done since it started. Reading it takes no turn of the core, so a busy node answers too.
type Counts struct {
	Started time.Time         `json:"started"`
	Uptime  time.Duration     `json:"uptime_ns"`
	Work    map[string]uint64 `json:"work"`
	Sent    []counts.Traffic  `json:"sent"`
	Machine Machine           `json:"machine"`
}

// Machine is how all the cores of a node's machine have spent their time since it booted, in seconds. It is zero but on Linux.
type Machine struct {
	UserS   float64 `json:"user_s"`
	KernelS float64 `json:"kernel_s"`
	DiskS   float64 `json:"disk_s"`   // Idle, while something waited for a disk.
	StolenS float64 `json:"stolen_s"` // By the machine's host.
	IdleS   float64 `json:"idle_s"`
	QueuedS float64 `json:"queued_s"` // By the clock, for how long some thread has waited for a core. Not every kernel tells.
}

// Total is the time that the cores have had.
func (m Machine) Total() float64 { return m.UserS + m.KernelS + m.DiskS + m.StolenS + m.IdleS }

func readMachine() (m Machine) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	if stat, err := proc.Stat(); err == nil {
		t := stat.CPUTotal
		m = Machine{UserS: t.User + t.Nice, KernelS: t.System + t.IRQ + t.SoftIRQ, DiskS: t.Iowait, StolenS: t.Steal, IdleS: t.Idle}
	}
	if pressure, err := proc.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		m.QueuedS = float64(pressure.Some.Total) / 1e6
	}
	return m
}

func (s *server) serveCounts(w http.ResponseWriter, _ *http.Request) {
	c := Counts{Started: s.started, Uptime: time.Since(s.started), Machine: readMachine()}
	c.Work, c.Sent = counts.Read()
	c.Work["signatures_made"], c.Work["signatures_checked"] = protocol.SignaturesMade(), protocol.SignaturesChecked()

	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for bad arguments.
	c.Work["cpu_us"], c.Work["kernel_us"] = uint64(used.Utime.Nano()+used.Stime.Nano())/1000, uint64(used.Stime.Nano())/1000
	c.Work["switches"], c.Work["page_faults"] = uint64(used.Nvcsw+used.Nivcsw), uint64(used.Minflt+used.Majflt)

	heap := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(heap)
	c.Work["allocations"], c.Work["bytes_allocated"] = heap[0].Value.Uint64(), heap[1].Value.Uint64()

	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(c) // It fails only if the caller has gone.
}

// Counts asks the node what work it has done.
func (c *Client) Counts(ctx context.Context) (*Counts, error) {
	body, err := c.call(ctx, http.MethodGet, "/counts")
	if err != nil {
		return nil, err
	}
	counts := new(Counts)
	return counts, json.Unmarshal(body, counts)
}
