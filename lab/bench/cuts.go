package bench

import (
	"context"
	"fmt"
	"strings"

	"example.com/relay/internal/local"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
)

// A Cut is a fault that somebody else makes to whole machines. The audit must know of it, to tell whether a receiver's own wallet was out.
type Cut struct {
	Do       string // "kill" for a power cut, or "partition".
	From, To workload.Millis
	Hosts    []string
}

func parseCut(text string) (c Cut, _ error) {
	var from, to int32
	var host string
	if _, err := fmt.Sscanf(text, "%s %d %d %s", &c.Do, &from, &to, &host); err != nil || c.Do != "kill" && c.Do != "partition" || from < 0 || to <= from {
		return c, fmt.Errorf("write a cut as kill or partition, the seconds at which it begins and ends, and its hosts, and not as %q", text)
	}
	c.From, c.To, c.Hosts = 1000*workload.Millis(from), 1000*workload.Millis(to), strings.Fields(text)[3:]
	return c, nil
}

// outside is the Injector that only records some cuts.
type outside struct {
	calm
	cuts  []Cut
	nodes [][]string // Of each.
}

func told(cuts []Cut, network *local.Network) (Injector, error) {
	o := outside{cuts: cuts, nodes: make([][]string, len(cuts))}
	for i, c := range cuts {
		for _, host := range c.Hosts {
			nodes, err := network.Select(host)
			if err != nil {
				return nil, err
			}
			o.nodes[i] = append(o.nodes[i], nodes...)
		}
	}
	return o, nil
}

func (o outside) Run(ctx context.Context, stage Stage) (faults []history.Fault, _ error) {
	<-ctx.Done()
	for i, c := range o.cuts {
		faults = append(faults, history.Fault{Event: history.Outside, Do: c.Do, Nodes: o.nodes[i], From: c.From.After(stage.Zero), To: c.To.After(stage.Zero)})
	}
	return faults, nil
}
