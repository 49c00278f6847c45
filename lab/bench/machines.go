package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
)

// A Machine is how the cores of one host spent the steady part of a run, whoever used them. The first five are percentages that add up to 100.
type Machine struct {
	Host      string  `json:"host"`
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"` // Mostly in sending, receiving and waking.
	Disk      float64 `json:"disk"`   // Idle, while something waited for a disk.
	Stolen    float64 `json:"stolen"`
	Idle      float64 `json:"idle"`

	Queued      float64 `json:"queued"` // The percentage of the time in which some thread waited for a core.
	Busiest     string  `json:"busiest"`
	BusiestUsed float64 `json:"busiest_cores"`
}

// machines has one for each host, the least idle first. It is told each node's host.
func machines(nodes []local.Node, hosts []string, from, until census) (all []Machine) {
	places := map[string]int{}
	for i, host := range hosts {
		a, b := from.nodes[i], until.nodes[i]
		if !sameProcess(a, b) || b.Machine.Total() <= a.Machine.Total() {
			continue
		}
		seconds := (b.Uptime - a.Uptime).Seconds()
		if _, known := places[host]; !known {
			places[host], all = len(all), append(all, machineBetween(host, a.Machine, b.Machine, seconds))
		}
		m, used := &all[places[host]], round(float64(b.Work["cpu_us"]-a.Work["cpu_us"])/1e6/seconds)
		if used > m.BusiestUsed {
			m.Busiest, m.BusiestUsed = nodes[i].Name, used
		}
	}
	slices.SortStableFunc(all, func(x, y Machine) int { return cmp.Compare(x.Idle, y.Idle) })
	return all
}

func machineBetween(host string, a, b admin.Machine, seconds float64) Machine {
	share := func(from, to float64) float64 { return round(100 * (to - from) / (b.Total() - a.Total())) }
	return Machine{
		Host: host, Computing: share(a.UserS, b.UserS), Kernel: share(a.KernelS, b.KernelS), Disk: share(a.DiskS, b.DiskS),
		Stolen: share(a.StolenS, b.StolenS), Idle: share(a.IdleS, b.IdleS), Queued: round(100 * (b.QueuedS - a.QueuedS) / seconds),
	}
}

// explainMachines shows the median machine, the one that nine in ten are idler than, and the least idle.
func explainMachines(w io.Writer, all []Machine) {
	for _, i := range slices.Compact([]int{len(all) / 2, len(all) / 10, 0}) {
		if i < len(all) {
			m := all[i]
			fmt.Fprintf(w, "machine %d of %d by load, %s: %.0f%% computing, %.0f%% kernel, %.0f%% disk, %.0f%% stolen, %.0f%% idle; a thread was queued %.0f%% of the time; %s took %.2f cores\n",
				i+1, len(all), m.Host, m.Computing, m.Kernel, m.Disk, m.Stolen, m.Idle, m.Queued, m.Busiest, m.BusiestUsed)
		}
	}
}
