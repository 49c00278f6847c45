package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/audit"
	"example.com/relay/protocol"
)

// Several drivers, each on a machine of its own, can share a network that runs elsewhere. Each is the customers and the
// operator of some ledgers. They never talk: they are given the same time zero, and each stays until the last payment is overdue.

const (
	usageFile = "usage.json"
	// lead is how long before time zero the first driver asks the nodes what they have used so far, and leadPerNode is added for each.
	lead, leadPerNode = 5 * time.Second, 2 * time.Millisecond
)

func (r *run) checkPart() error {
	switch {
	case r.Part.Whole() && r.At.IsZero() && r.Cuts == nil:
	case r.Net == "" || r.At.IsZero():
		return errors.New("parts and cuts need a network that is running, and the time at which all begin")
	case time.Until(r.At) < 0:
		return fmt.Errorf("the time to begin, %s, has passed", r.At.Format(time.RFC3339))
	}
	return nil
}

// begin takes the first reading, and returns time zero.
func (r *run) begin(ctx context.Context) (zero protocol.Instant, err error) {
	r.meter = meter{network: r.network, nodes: r.Network.Nodes()}
	if r.Part.Number > 1 {
		r.meter.nodes = nil
	} else if r.Net != "" {
		r.meter.remotes = remotes(r.network)
	}
	if r.At.IsZero() {
		r.before = r.meter.read()
		return now().Add(10*time.Millisecond) / 1000 * 1000, nil
	}
	zero = protocol.InstantOf(r.At) / 1000 * 1000
	node.Sleep(ctx, zero.Sub(now())-lead-leadPerNode*time.Duration(len(r.meter.nodes)))
	if r.before = r.meter.read(); now() > zero {
		return 0, fmt.Errorf("this driver was ready %v after the time to begin", now().Sub(zero).Round(time.Millisecond))
	}
	node.Sleep(ctx, zero.Sub(now())-time.Second/2)
	return zero, nil
}

// accountForPart writes what a run cost, for each payment that was offered. Only the audit of all parts knows how many were paid.
func (r *run) accountForPart() error {
	r.report.Result = &audit.Result{Tally: audit.Tally{Paid: len(r.Rows)}}
	r.report.account(&r.meter, r.before, r.after)
	r.report.Result, r.report.Elsewhere = nil, true
	r.say("Part %v was told that %d of its %d payments were paid. Its history is %s.", r.Part, r.paid.Load(), r.started.Load(), r.folder.Path)
	if r.report.Measured() {
		r.say("For each payment of all parts, the nodes took %.2f ms of CPU. They held %.0f MB.", r.report.CPUMS, r.report.PeakMemoryMB)
	}
	return writeJSON(filepath.Join(r.Out, usageFile), &r.report)
}
