package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/local/ports"
	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/weed"
	"example.com/relay/lab/workload"
	"example.com/relay/protocol"
)

// This file plays the operators of a network that runs for years, and measures whether anything grows with its age.

const (
	coldFolder        = "cold"  // Beside a replica's data folder.
	storeFolder       = "store" // Beside the network's.
	looksPerHorizon   = 12
	restartsPerWindow = 5
)

// A Growth compares one figure of a run's late window with the same of its early one.
type Growth struct {
	What  string  `json:"what"`
	Early float64 `json:"early"`
	Late  float64 `json:"late"`
	Ratio float64 `json:"ratio"`
	Met   *bool   `json:"met,omitempty"` // Nil if it has no mark, and only shows where any growth is.
}

// ageing is what such a run has measured so far.
type ageing struct {
	disk     map[config.Role][]point // In MB. Without a store, that leaves the archives out.
	store    *weed.Server            // Nil if SeaweedFS is not installed.
	ports    ports.Range
	restarts []point // In ms.
}

type point struct {
	at    time.Duration
	value float64
}

// settleAgeing returns the nodes' settings. If it can start a store, their archives are there, and nobody moves files.
func (r *run) settleAgeing() ([]string, error) {
	set := []string{fmt.Sprintf("horizon=%q", r.Years.HorizonMS.Duration())}
	if _, err := weed.Find(); err != nil && os.Getenv("RELAY_WEED") == "" {
		r.say("SeaweedFS is not installed, so volumes are moved away by hand, and archives do not count.")
		return set, nil
	}
	var err error
	if r.ageing.store, err = weed.Start(filepath.Join(r.Out, storeFolder), r.ageing.ports.Next); err != nil {
		return nil, err
	}
	return append(set, r.ageing.store.Set()...), nil
}

func (a *ageing) stop() {
	if a.store != nil {
		a.store.Kill()
		a.ports.Release()
	}
}

// mindArchives samples every node's disk until ctx ends. Without a store, it moves the replicas' volumes away as they appear.
func (r *run) mindArchives(ctx context.Context, zero protocol.Instant) {
	r.ageing.disk = map[config.Role][]point{}
	for node.Sleep(ctx, r.Years.HorizonMS.Duration()/looksPerHorizon) {
		hot := map[config.Role]int64{}
		for _, n := range r.meter.nodes {
			s := sizeOf(r.network.Path(n.Name, local.DataFolder))
			if r.ageing.store != nil {
				s.archived = 0
			}
			hot[n.Role], hot[""] = hot[n.Role]+s.all-s.archived, hot[""]+s.all-s.archived
		}
		for role, bytes := range hot {
			r.ageing.disk[role] = append(r.ageing.disk[role], point{now().Sub(zero), float64(bytes) / 1e6})
		}
		if r.ageing.store != nil {
			continue
		}
		if err := r.moveVolumes(filepath.Join(local.DataFolder, archiveFolder), coldFolder); err != nil {
			r.say("Volumes could not be moved away: %v", err)
		}
	}
}

func (r *run) moveVolumes(from, to string) (err error) {
	for _, n := range r.meter.nodes {
		volumes, _ := os.ReadDir(r.network.Path(n.Name, from))
		for _, v := range volumes {
			if target := r.network.Path(n.Name, to); n.Role == config.Replica && !strings.HasPrefix(v.Name(), ".") {
				path := filepath.Join(target, v.Name()) // A restart may have made it twice.
				err = errors.Join(err, os.MkdirAll(target, 0o700), os.RemoveAll(path), os.Rename(filepath.Join(r.network.Path(n.Name, from), v.Name()), path))
			}
		}
	}
	return err
}

// timeRestarts kills a follower of the busiest ledger several times in each window.
func (r *run) timeRestarts(ctx context.Context, zero protocol.Instant) {
	for _, window := range [][2]workload.Millis{r.Years.EarlyMS, r.Years.LateMS} {
		for i := range workload.Millis(restartsPerWindow) {
			at := window[0] + (window[1]-window[0])*i/restartsPerWindow
			if !node.Sleep(ctx, at.After(zero).Sub(now())) {
				return
			}
			ledger := r.busiest()[0]
			name := local.Replica(ledger, 0)
			if name == r.leader(ledger) && len(r.network.Directory.Ledger(ledger).Replicas) > 1 {
				name = local.Replica(ledger, 1)
			}
			r.network.Kill(name)
			began := time.Now()
			if err := errors.Join(r.network.Start(name), r.network.WaitFor(ctx, name)); err != nil {
				r.say("%s did not restart: %v", name, err)
				return
			}
			r.ageing.restarts = append(r.ageing.restarts, point{at.Duration(), 1000 * time.Since(began).Seconds()})
		}
	}
}

// judgeAgeing fails a run in which a figure has grown beyond its mark, or was not measured.
func (r *run) judgeAgeing() {
	y, report := r.Years, &r.report
	add := func(what string, marked bool, early, late float64) {
		g := Growth{What: what, Early: round(early), Late: round(late)}
		if early > 0 {
			g.Ratio = round(late / early)
		}
		if marked {
			g.Met = new(0 < g.Ratio && g.Ratio <= y.MaxRatio)
			report.Passed = report.Passed && *g.Met
		}
		report.Years = append(report.Years, g)
	}
	compare := func(what string, marked bool, points []point) {
		add(what, marked, meanWithin(points, y.EarlyMS), meanWithin(points, y.LateMS))
	}
	for _, role := range slices.Concat([]config.Role{""}, roles) {
		var memory []point
		for _, s := range report.Samples {
			memory = append(memory, point{time.Duration(s.AtS * float64(time.Second)), float64(s.memoryKB(role)) / 1024})
		}
		compare(strings.TrimSpace(string(role)+" hot disk, MB"), role == "", r.ageing.disk[role])
		compare(strings.TrimSpace(string(role)+" memory, MB"), role == "", memory)
	}
	add("p99, ms", true, report.Classes[workload.Early].P99MS, report.Classes[workload.Late].P99MS)
	compare("a replica's restart, ms", true, r.ageing.restarts)
}

func meanWithin(points []point, window [2]workload.Millis) float64 {
	sum, n := 0.0, 0
	for _, p := range points {
		if window[0].Duration() <= p.at && p.at < window[1].Duration() {
			sum, n = sum+p.value, n+1
		}
	}
	return sum / float64(max(n, 1))
}

func (g Growth) explain(w io.Writer) {
	word := "years "
	if g.Met != nil {
		word = map[bool]string{true: "met   ", false: "MISSED"}[*g.Met]
	}
	fmt.Fprintf(w, "%s  %s: %.1f, and later %.1f, which is %.2f times\n", word, g.What, g.Early, g.Late, g.Ratio)
}
