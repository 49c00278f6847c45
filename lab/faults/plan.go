// Package faults makes a workload's events happen to real processes.
//
// Kills, pauses and disks are done from outside. For the rest, the nodes
// concerned are started as "relay lab", which runs the same code as the
// production commands in a worse World, and takes its orders from a pipe.
// README.md says what each event does.
package faults

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/lab/bench"
	"example.com/relay/lab/cheats"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/workload"
)

// What a node comes back with after a kill.
const (
	kept   = "kept"
	synced = "synced"
	empty  = "empty"
	old    = "old"
)

// New checks a workload's events, and returns their injector.
func New(w *workload.Workload) (bench.Injector, error) {
	in := &injector{workload: w, spec: w.Network, nodes: map[string]*subject{}}
	for _, n := range w.Network.Nodes() {
		in.nodes[n.Name] = &subject{Node: n}
	}
	for i, e := range w.Events {
		f := &fault{Event: e}
		f.record.Event, f.record.Do, f.record.Evidence = i, e.Do, map[string]int64{}
		if err := in.plan(f); err != nil {
			return nil, fmt.Errorf("%s: event %d (%s): %w", workload.EventsFile, i, e.Do, err)
		}
		in.faults = append(in.faults, f)
	}
	return in, nil
}

// plan checks an event, and equips every node that it might fall on.
func (in *injector) plan(f *fault) (err error) {
	if f.Do == "flood" {
		return in.planFlood(f)
	}
	if f.candidates, err = in.selectAll(f.Target, in.mightLead); err != nil {
		return err
	}
	peers, err := in.selectAll(f.Peers, in.mightLead)
	if err != nil {
		return err
	}
	switch {
	case len(f.Peers) > 0 && f.Do != "partition" && f.Do != "delay":
		return errors.New("only a partition or a delay has peers")
	case f.Do == "partition" && !drop.Possible:
		return errors.New("a partition needs Linux")
	case f.Do == "starve" && runtime.GOOS != "linux":
		return errors.New("starving a node needs Linux")
	case f.OneWay && f.Do != "partition":
		return errors.New("only a partition can be one_way")
	case f.Do == "kill" && !slices.Contains([]string{"", kept, synced, empty, old}, f.Disk):
		return fmt.Errorf("disk is %q, and must be kept, synced, empty or old", f.Disk)
	case f.MS < 0 && f.Do != "skew", f.MS.Duration().Milliseconds() != int64(f.MS):
		return errors.New("ms is out of range")
	case f.Do == "stutter" && f.MS == 0:
		return errors.New("a stutter needs ms")
	case f.Do == "misbehave" && len(f.How) == 0:
		return errors.New("it does not say how")
	}
	for name, s := range in.nodes {
		if len(f.Peers) == 0 || slices.Contains(peers, name) { // A peer drops what the targets send, or holds it back.
			s.gear.Drop, s.gear.Tap = s.gear.Drop || f.Do == "partition", s.gear.Tap || f.Do == "delay"
		}
	}
	for _, name := range f.candidates {
		if err := in.nodes[name].equip(f); err != nil {
			return err
		}
	}
	return nil
}

func (s *subject) equip(f *fault) error {
	s.remote = s.remote || f.onNetwork() && len(f.Peers) == 0
	switch f.Do {
	case "kill":
		s.gear.Frail = s.gear.Frail || f.Disk == synced
	case "partition":
		s.gear.Drop = true
	case "delay":
		s.gear.Tap = true
	case "slow_disk":
		s.gear.Disk = true
	case "skew":
		s.gear.Clock = true
	case "slow_commit":
		if s.Role != config.Replica {
			return fmt.Errorf("%s is not a ledger's replica", s.Name)
		}
		s.gear.Wrap = true
	case "misbehave":
		known := map[config.Role][]cheats.How{config.Connector: cheats.OfConnectors, config.Notary: cheats.OfNotaries, config.Wallet: cheats.OfWallets}[s.Role]
		for _, how := range f.How {
			if !slices.Contains(known, cheats.How(how)) {
				return fmt.Errorf("%s cannot %q: the cheats of a %s are %v", s.Name, how, s.Role, known)
			}
		}
		s.gear.Wrap = true
	}
	return nil
}

// selectAll returns the nodes of some selectors, in order. For one such as
// L00/leader, pick chooses among the group, which is in the network's own order.
func (in *injector) selectAll(selectors []string, pick func(group []string, leader bool) []string) (names []string, err error) {
	for _, selector := range selectors {
		var selected []string
		switch group, part, _ := strings.Cut(selector, "/"); {
		case group == "notaries" && (part == "leader" || part == "follower") && len(in.spec.Notaries) > 0:
			for _, n := range in.spec.Notaries {
				selected = append(selected, n.ID)
			}
			selected = pick(selected, part == "leader")
		case part == "leader" || part == "follower":
			if selected, err = in.spec.Select(group + "/*"); err != nil || part == "follower" && len(selected) < 2 {
				return nil, fmt.Errorf("%q selects no node of this network", selector)
			}
			selected = pick(selected, part == "leader")
		default:
			if selected, err = in.spec.Select(selector); err != nil {
				return nil, err
			}
		}
		names = append(names, selected...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (in *injector) mightLead(group []string, _ bool) []string { return group }

// leadsNow picks a group's leader, or else the first of the others that is live.
func (in *injector) leadsNow(group []string, wantLeader bool) []string {
	firstLive := func(names []string) string { return names[max(slices.IndexFunc(names, in.live), 0)] }
	var leader string
	if ledger := in.nodes[group[0]].Ledger; ledger != "" {
		leader = in.stage.Leader(ledger)
	} else if members := in.stage.Committee().Members; !wantLeader && len(members) > 1 {
		return []string{in.network.Directory.Identified(members[1].Identity).Name}
	} else {
		leader = in.stage.NotaryLeader()
	}
	if leader == "" || !in.live(leader) {
		leader = firstLive(group)
	}
	if wantLeader {
		return []string{leader}
	}
	return []string{firstLive(without(group, leader))}
}

func (in *injector) live(name string) bool {
	return in.network.PID(name) != 0 && in.nodes[name].paused == 0
}

func without(names []string, these ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(these, name) })
}

func namesOf(nodes []local.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return names
}
