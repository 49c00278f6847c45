package faults

import (
	"context"
	"syscall"

	"example.com/relay/internal/node"
)

// stutter stops and resumes an event's targets by turns, until its await is called.
func (in *injector) stutter(f *fault) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan struct{})
	signal := func(s syscall.Signal) {
		for _, name := range f.record.Nodes {
			if in.network.SignalNoWait(name, s) == nil && s == syscall.SIGSTOP {
				in.count(f.record.Event, "paused", 1)
			}
		}
	}
	go func() {
		defer close(ended)
		for going := true; going; going = node.Sleep(ctx, f.MS.Duration()/4) {
			signal(syscall.SIGSTOP)
			node.Sleep(ctx, f.MS.Duration())
			signal(syscall.SIGCONT)
		}
	}()
	f.await = func() error {
		stop()
		<-ended
		return nil
	}
}
