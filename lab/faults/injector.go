package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bench"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/faults/tap"
	"example.com/relay/lab/history"
	"example.com/relay/lab/workload"
)

// stallTime is how long before a power cut its disks stop finishing syncs.
const stallTime = 30 * time.Millisecond

// An injector takes one step at a time, in the goroutine of Run.
type injector struct {
	workload *workload.Workload
	spec     *local.Spec
	network  *local.Network
	stage    bench.Stage
	ctx      context.Context // Run's.
	timing   sync.WaitGroup  // Of restarts.
	nodes    map[string]*subject
	faults   []*fault

	// The driver's end of its connections to wallets. A wallet's API has no
	// board to drop what customers send, so that is held back here instead.
	customers *tap.Board
	sockets   *drop.Board

	mu     sync.Mutex // For the evidence, and the cheats.
	cheats []history.Cheat
}

// A subject is a node, and what is being done to it. Events may overlap, so they are counted.
type subject struct {
	local.Node
	gear           gear
	remote         bool // Some event comes between it and customers.
	killed, paused int
	line           *line // To its latest process, if that has gear.
}

type fault struct {
	workload.Event
	candidates []string // Every node that its targets might turn out to be.
	peers      []string
	await      func() error // Waits for the attacker of a flood to end, or ends a stutter.
	feed       []func()     // Each gives a starved node its cores back.
	lasting    bool
	record     history.Fault
}

func (in *injector) Prepare(n *local.Network) error {
	in.network, n.Launch = n, in.launch
	in.customers = tap.NewBoard(func(event, bytes int) { in.count(event, "customer_bytes_held", int64(bytes)) })
	in.sockets = drop.NewBoard(func(event int, what string, n int64) { in.count(event, "customer_"+what, n) })
	return nil
}

func (in *injector) Dial(ctx context.Context, wallet, address string) (net.Conn, error) {
	if !in.nodes[wallet].remote {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	// The driver dials again at once, so that no backoff of its own prolongs a partition.
	dialer := net.Dialer{Timeout: 250 * time.Millisecond, Control: func(_, _ string, c syscall.RawConn) error {
		in.sockets.Add(wallet, c)
		return nil
	}}
	c, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return in.customers.Tap(wallet, c), nil
}

type step struct {
	at   workload.Millis
	take func(*fault) error
	*fault
}

func (in *injector) Run(ctx context.Context, stage bench.Stage) ([]history.Fault, error) {
	in.ctx, in.stage = ctx, stage
	var steps []step
	for _, f := range in.faults {
		if f.Do == "kill" && f.Disk == old {
			steps = append(steps, step{max(f.AtMS-f.AgeMS, 0), in.copyDisks, f})
		}
		steps = append(steps, step{f.AtMS, in.begin, f})
		if f.ForMS != nil {
			steps = append(steps, step{f.Over(), in.undo, f})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, s := range steps {
		select {
		case <-ctx.Done():
			return in.finish()
		case <-time.After(s.at.After(stage.Zero).Sub(stage.Now())):
		}
		if err := s.take(s.fault); err != nil {
			return nil, fmt.Errorf("event %d (%s): %w", s.record.Event, s.Do, err)
		}
	}
	<-ctx.Done()
	return in.finish()
}

func (in *injector) begin(f *fault) error {
	if f.Do == "flood" {
		return in.beginFlood(f)
	}
	// The selectors were checked when they were planned.
	f.record.Nodes, _ = in.selectAll(f.Target, in.leadsNow)
	f.record.Peers, _ = in.selectAll(f.Peers, in.leadsNow)
	f.peers = f.record.Peers
	if len(f.Peers) == 0 {
		f.peers = without(namesOf(in.spec.Nodes()), f.record.Nodes...)
	}
	f.lasting, f.record.From = true, in.stage.Now()
	switch f.Do {
	case "roll":
		return in.roll(f)
	case "kill":
		if f.Disk == synced {
			if err := in.each(f.record.Nodes, in.order); err != nil {
				return err
			}
			time.Sleep(stallTime)
		}
		return in.each(f.record.Nodes, func(s *subject) error { return in.kill(f, s) })
	case "pause":
		for _, name := range f.record.Nodes {
			if in.pause(in.nodes[name], +1) {
				in.count(f.record.Event, "paused", 1)
			}
		}
		return nil
	case "starve":
		return in.starve(f)
	case "stutter":
		in.stutter(f)
		return nil
	}
	return in.brief(f)
}

func (in *injector) undo(f *fault) error {
	if f.Do == "flood" {
		return in.endFlood(f)
	}
	f.lasting = false
	defer func() { f.record.To = in.stage.Now() }()
	switch f.Do {
	case "kill":
		return in.each(f.record.Nodes, func(s *subject) error { return in.restart(f, s) })
	case "pause":
		for _, name := range f.record.Nodes {
			in.pause(in.nodes[name], -1)
		}
		return nil
	case "starve":
		return in.starve(f)
	case "stutter":
		return f.await()
	}
	return in.brief(f)
}

// finish undoes whatever lasts, and gathers the last of the evidence.
func (in *injector) finish() (records []history.Fault, err error) {
	for _, f := range in.faults {
		if f.lasting {
			err = errors.Join(err, in.undo(f))
		}
	}
	err = errors.Join(err, in.each(namesOf(in.spec.Nodes()), in.order), in.dropCopies())
	in.timing.Wait()
	for _, f := range in.faults {
		if f.Disk == synced {
			in.noteDiscards(f)
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, f := range in.faults {
		if record := f.record; record.From != 0 {
			record.Evidence = maps.Clone(record.Evidence)
			records = append(records, record)
		}
	}
	return records, errors.Join(err, history.Write(in.stage.History, history.CheatsFile, in.cheats...))
}

// each does something to several nodes at the same moment.
func (in *injector) each(names []string, do func(*subject) error) error {
	errs := make([]error, len(names))
	var all sync.WaitGroup
	for i, name := range names {
		all.Go(func() { errs[i] = do(in.nodes[name]) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (in *injector) kill(f *fault, s *subject) error {
	if in.network.PID(s.Name) != 0 {
		in.count(f.record.Event, "killed", 1)
	}
	s.killed++
	in.network.Kill(s.Name)
	return nil
}

func (in *injector) restart(f *fault, s *subject) error {
	if err := in.damage(f, s); err != nil {
		return err
	}
	s.killed--
	if s.killed > 0 {
		return nil
	}
	if err := in.network.Start(s.Name); err != nil {
		return err
	}
	in.count(f.record.Event, "restarted", 1)
	in.pause(s, 0)
	return in.timeRestart(f, s)
}

// timeRestart notes how long a node takes to say that it has caught up, if it does so before the run ends.
func (in *injector) timeRestart(f *fault, s *subject) error {
	began := time.Now()
	client, err := admin.ClientOf(in.network.Path(s.Name, local.ConfigFile))
	if err != nil {
		return err
	}
	// Asking hundreds of nodes often would take the CPU that they need to start.
	pause := time.Duration(len(f.record.Nodes)) * 10 * time.Millisecond
	in.timing.Go(func() {
		for client.Ready(in.ctx) != nil {
			if !node.Sleep(in.ctx, pause) {
				return
			}
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		f.record.Evidence["ready_ms"] = max(f.record.Evidence["ready_ms"], time.Since(began).Milliseconds())
	})
	return nil
}

// pause counts a reason more or less for a node to be paused, and reports whether it got the signal.
func (in *injector) pause(s *subject, change int) bool {
	signal := syscall.SIGCONT
	s.paused += change
	if s.paused > 0 {
		signal = syscall.SIGSTOP
	}
	return in.network.SignalNoWait(s.Name, signal) == nil
}

// brief tells the nodes that have a part in an event, and the customers, that it has begun or ended.
func (in *injector) brief(f *fault) error {
	var rules []tap.Rule
	var cuts []drop.Cut
	for _, f := range in.faults {
		event, targets := f.record.Event, f.record.Nodes
		switch {
		case !f.lasting || len(f.Peers) > 0:
		case f.Do == "delay":
			rules = append(rules, tap.Rule{ID: event, To: targets, From: targets, Delay: f.MS.Duration()})
		case f.Do == "partition":
			cuts = append(cuts, drop.Cut{ID: event, Deaf: targets})
			if !f.OneWay {
				rules = append(rules, tap.Rule{ID: event, To: targets, Cut: true})
			}
		}
	}
	in.customers.Set(rules)
	in.sockets.Set(cuts)
	if f.onNetwork() {
		return in.each(append(without(f.peers, f.record.Nodes...), f.record.Nodes...), in.order)
	}
	return in.each(f.record.Nodes, in.order)
}

// cutFor is a node's part in a partition, as a target, a peer or both.
func (f *fault) cutFor(name string) drop.Cut {
	cut := drop.Cut{ID: f.record.Event}
	if slices.Contains(f.record.Nodes, name) {
		cut.Mute = f.peers
	}
	if slices.Contains(f.peers, name) {
		cut.Deaf = f.record.Nodes
	}
	if !f.OneWay {
		cut.Deaf, cut.Mute = slices.Concat(cut.Deaf, cut.Mute), nil
	}
	return cut
}

func (f *fault) onNetwork() bool { return f.Do == "partition" || f.Do == "delay" }

// ordersFor sums up the events that a node has a part in just now.
func (in *injector) ordersFor(name string) (o orders) {
	for _, f := range in.faults {
		targets, event := f.record.Nodes, f.record.Event
		if f.lasting && f.Do == "partition" {
			o.Cuts = append(o.Cuts, f.cutFor(name))
		}
		if f.lasting && f.Do == "delay" {
			if far := f.cutFor(name).Deaf; len(far) > 0 { // Each end holds back what it would drop in a partition.
				o.Rules = append(o.Rules, tap.Rule{ID: event, From: slices.Sorted(slices.Values(far)), Delay: f.MS.Duration()})
			}
		}
		if !f.lasting || !slices.Contains(targets, name) {
			continue
		}
		switch f.Do {
		case "kill":
			o.Stall = o.Stall || f.Disk == synced
		case "slow_commit":
			// Likewise a target holds the acknowledgements that it gets, and those that it sends to others.
			o.Slow = append(o.Slow, slowness{event, f.MS.Duration(), targets})
		case "slow_disk":
			o.Disks = append(o.Disks, slowness{Event: event, By: f.MS.Duration()})
		case "skew":
			o.Skews = append(o.Skews, skew{event, f.MS.Duration()})
		case "misbehave":
			for _, how := range f.How {
				o.Cheats = append(o.Cheats, licence{event, how})
			}
		}
	}
	return o
}

func (in *injector) count(event int, what string, n int64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.faults[event].record.Evidence[what] += n
}

func (in *injector) note(f *fault, format string, args ...any) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if f.record.Note != "" {
		f.record.Note += " "
	}
	f.record.Note += fmt.Sprintf(format, args...)
}
