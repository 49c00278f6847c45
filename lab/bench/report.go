package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/lab/audit"
)

// A Report is report.json: the audit's result, and what the run cost. Costs are
// from time zero to the end of the run, for each payment that was paid. Nodes
// that were started elsewhere count only if they can all be asked.
type Report struct {
	Usage
	DriverCPUMS float64  `json:"driver_cpu_ms_per_payment"`
	Cores       int      `json:"cores"`
	NodeCores   int      `json:"node_cores,omitempty"` // Those of them to which the nodes were kept.
	Tuned       bool     `json:"shared_machine"`       // The nodes had the tuning for one. False if they were started elsewhere.
	Elsewhere   bool     `json:"started_elsewhere"`
	Settings    []string `json:"settings,omitempty"` // Those that were changed from the defaults.
	Plain       bool     `json:"plain_requests,omitempty"`
	ByID        bool     `json:"accepts_by_id,omitempty"`
	Parties     int      `json:"party_bytes,omitempty"`
	StartupS    float64  `json:"startup_s"`
	RunS        float64  `json:"run_s"`
	ExportS     float64  `json:"export_s"`
	AuditS      float64  `json:"audit_s"`

	Reads   Reads                 `json:"status_reads,omitzero"`
	Kinds   map[config.Role]Usage `json:"kinds"`
	Steady  *Steady               `json:"steady,omitempty"`
	Years   []Growth              `json:"years,omitempty"`
	Busiest []Busy                `json:"busiest"`
	Crashes []string              `json:"crashes"` // Processes that ended when no event told them to.
	Samples []Sample              `json:"samples"`
	*audit.Result
}

// Usage is what some nodes cost.
type Usage struct {
	Processes    int     `json:"processes"`
	CPUMS        float64 `json:"cpu_ms_per_payment"`
	PeakMemoryMB float64 `json:"peak_memory_mb"`
	DiskBytes    float64 `json:"disk_bytes_per_payment"`
	KeptBytes    float64 `json:"kept_bytes_per_payment"` // DiskBytes, without the logs that are reused, and with the history that is still only in those.
	// Of that, retention would delete EvidenceBytes, and LastingBytes never leave for an archive.
	EvidenceBytes float64 `json:"evidence_bytes_per_payment"`
	LastingBytes  float64 `json:"lasting_bytes_per_payment"`
	WrittenBytes  float64 `json:"written_bytes_per_payment"` // As the kernel counts, in whole pages, and not by processes that have ended.
}

// Busy is one node's average load. A node decides on one thread, so one near a whole core may be the limit.
type Busy struct {
	Node  string  `json:"node"`
	Cores float64 `json:"cores"`
}

var roles = []config.Role{config.Replica, config.Notary, config.Connector, config.Wallet}

// account works out the costs between two readings.
func (r *Report) account(m *meter, from, to reading) {
	each := func(total float64) float64 { return round(total / float64(max(r.Paid, 1))) }
	usage := func(role config.Role) (u Usage) {
		var cpu time.Duration
		var d size
		for i, n := range m.nodes {
			if role == "" || n.Role == role {
				u.Processes, cpu = u.Processes+1, cpu+to.cpu[i]-from.cpu[i]
				d.addGrowth(from.disk[i], to.disk[i])
			}
		}
		bytes := func(total int64) float64 { return math.Round(each(float64(total))) }
		u.CPUMS, u.DiskBytes, u.KeptBytes = each(1000*cpu.Seconds()), bytes(d.all), bytes(d.all-d.logs+d.unsaved)
		u.EvidenceBytes, u.LastingBytes, u.WrittenBytes = bytes(d.evidence), each(float64(d.lasting)), bytes(d.written)
		for _, s := range m.samples {
			u.PeakMemoryMB = max(u.PeakMemoryMB, math.Round(float64(s.memoryKB(role))/1024))
		}
		return u
	}
	r.Usage, r.DriverCPUMS, r.Kinds = usage(""), each(1000*(to.driver-from.driver).Seconds()), map[config.Role]Usage{}
	for _, role := range roles {
		r.Kinds[role] = usage(role)
	}
	r.Samples = m.samples
	for i, n := range m.nodes {
		r.Busiest = append(r.Busiest, Busy{n.Name, round((to.cpu[i] - from.cpu[i]).Seconds() / r.RunS)})
	}
	slices.SortStableFunc(r.Busiest, func(a, b Busy) int { return cmp.Compare(b.Cores, a.Cores) })
	r.Busiest = r.Busiest[:min(len(r.Busiest), 8)]
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

func (r *Report) write(folder string) error { return writeJSON(filepath.Join(folder, reportFile), r) }

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Explain writes the report out for people, and ends with its Summary.
func (r *Report) Explain(w io.Writer) {
	if r.Measured() {
		fmt.Fprintf(w, "\n%-10s %9s %15s %10s %19s %8s %9s %8s %8s\n", "", "processes", "CPU ms/payment", "peak MB", "disk bytes/payment", "kept", "evidence", "lasting", "written")
		for _, role := range roles {
			u := r.Kinds[role]
			fmt.Fprintf(w, "%-10s %9d %15.3f %10.0f %19.0f %8.0f %9.0f %8.1f %8.0f\n", role, u.Processes, u.CPUMS, u.PeakMemoryMB, u.DiskBytes, u.KeptBytes, u.EvidenceBytes, u.LastingBytes, u.WrittenBytes)
		}
		fmt.Fprintf(w, "%-10s %9d %15.3f\nbusiest, in cores:", "driver", 1, r.DriverCPUMS)
		for _, busy := range r.Busiest {
			fmt.Fprintf(w, "  %s %.2f", busy.Node, busy.Cores)
		}
		fmt.Fprintln(w)
	}
	if r.Steady != nil {
		r.Steady.explain(w)
	}
	fmt.Fprintln(w)
	for _, crash := range r.Crashes {
		fmt.Fprintln(w, "CRASH  ", crash)
	}
	r.Result.Explain(w)
	for _, g := range r.Years {
		g.explain(w)
	}
	if r.Reads != (Reads{}) {
		fmt.Fprintf(w, "reads   %d answered, %d refused or broken, %d given up for want of a connection\n", r.Reads.Answered, r.Reads.Refused, r.Reads.Unsent)
	}
	fmt.Fprintln(w, r.Summary())
}

// Measured reports whether the nodes' costs are known.
func (r *Report) Measured() bool { return !r.Elsewhere || r.PeakMemoryMB > 0 }

// Summary is the report in one line.
func (r *Report) Summary() string {
	if !r.Measured() {
		return r.Result.Summary()
	}
	return fmt.Sprintf("%s, CPU %.2f ms/payment, memory %.0f MB", r.Result.Summary(), r.CPUMS, r.PeakMemoryMB)
}
