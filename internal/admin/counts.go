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
	// The seconds that all of its machine's cores have had, and those of them that the machine's host took. Both are zero but on Linux.
	MachineS float64 `json:"machine_s"`
	StolenS  float64 `json:"stolen_s"`
}

func (s *server) serveCounts(w http.ResponseWriter, _ *http.Request) {
	c := Counts{Started: s.started, Uptime: time.Since(s.started)}
	c.Work, c.Sent = counts.Read()
	c.Work["signatures_made"], c.Work["signatures_checked"] = protocol.SignaturesMade(), protocol.SignaturesChecked()

	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for bad arguments.
	c.Work["cpu_us"], c.Work["kernel_us"] = uint64(used.Utime.Nano()+used.Stime.Nano())/1000, uint64(used.Stime.Nano())/1000
	c.Work["switches"], c.Work["page_faults"] = uint64(used.Nvcsw+used.Nivcsw), uint64(used.Minflt+used.Majflt)

	heap := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(heap)
	c.Work["allocations"], c.Work["bytes_allocated"] = heap[0].Value.Uint64(), heap[1].Value.Uint64()

	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			t := stat.CPUTotal
			c.MachineS, c.StolenS = t.User+t.Nice+t.System+t.Idle+t.Iowait+t.IRQ+t.SoftIRQ+t.Steal, t.Steal
		}
	}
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
