package faults

import (
	"slices"
	"time"

	"example.com/relay/internal/node"
)

// roll restarts each of its targets that is running, as an operator would: it tells one to stop, starts it, and waits until it is ready.
// The restarts are spread over the event's time, if they take less. No other event has a step meanwhile.
func (in *injector) roll(f *fault) error {
	f.record.Nodes = slices.DeleteFunc(f.record.Nodes, func(name string) bool { return !in.live(name) })
	span := (f.Over() - f.AtMS).Duration()
	for i, name := range f.record.Nodes {
		due := f.record.From.Add(span * time.Duration(i) / time.Duration(len(f.record.Nodes)))
		if !node.Sleep(in.ctx, due.Sub(in.stage.Now())) {
			return nil
		}
		began := time.Now()
		in.network.Stop(name)
		err := in.network.Start(name)
		if err == nil {
			err = in.network.WaitFor(in.ctx, name)
		}
		if in.ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		in.count(f.record.Event, "restarted", 1)
		in.count(f.record.Event, string(in.nodes[name].Role)+"_ms", time.Since(began).Milliseconds())
	}
	return nil
}
