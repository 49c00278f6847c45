package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/faults/drop"
	"example.com/relay/lab/faults/tap"
	"example.com/relay/lab/history"
)

// This file is the conversation between the injector and a "relay lab": lines
// of JSON on two pipes. The gear comes first, then orders; reports go back.
const ordersFD, reportsFD = 3, 4

// gear is the parts of its World that a node swaps for worse ones. A node that
// needs none is started by its production command.
type gear struct{ Clock, Disk, Drop, Frail, Tap, Wrap bool }

// orders are all the faults that a node is under. Each replaces the last.
type orders struct {
	Serial int
	Cuts   []drop.Cut
	Rules  []tap.Rule
	Slow   []slowness
	Disks  []slowness
	Skews  []skew
	Cheats []licence
	Stall  bool // The power is about to fail.
}

type slowness struct {
	Event   int
	By      time.Duration
	Targets []string
}

type skew struct {
	Event int
	By    time.Duration
}

type licence struct {
	Event int
	How   string
}

// A report is what a node has done since its last.
type report struct {
	Obeying  int // The serial of its orders.
	Evidence map[int]map[string]int64
	Cheats   []history.Cheat
}

// obeyTimeout is how long a running node may take to confirm its orders.
const obeyTimeout = 30 * time.Second

// A line is the injector's end.
type line struct {
	serial  int
	pending chan orders // The latest that are not yet written: a paused node reads none.
	obeyed  chan int    // Likewise. Closed when the process ends.
}

// launch turns the command of a node that needs gear into a "relay lab".
func (in *injector) launch(name string, cmd *exec.Cmd) error {
	s := in.nodes[name]
	if s.gear == (gear{}) {
		return nil
	}
	theirOrders, ourOrders, err := os.Pipe()
	if err != nil {
		return err
	}
	ourReports, theirReports, err := os.Pipe()
	if err != nil {
		return err
	}
	cmd.Args = []string{cmd.Args[0], "lab", in.network.Path(name, local.ConfigFile)}
	cmd.ExtraFiles = []*os.File{theirOrders, theirReports}
	l := &line{pending: make(chan orders, 1), obeyed: make(chan int, 1)}
	s.line = l
	next, ended := in.ordersFor(name), make(chan struct{})
	go func() {
		defer ourOrders.Close()
		encoder := json.NewEncoder(ourOrders)
		for err := encoder.Encode(s.gear); err == nil && encoder.Encode(next) == nil; {
			select {
			case next = <-l.pending:
			case <-ended:
				return
			}
		}
	}()
	go func() {
		defer close(ended)
		defer close(l.obeyed)
		defer ourReports.Close()
		for decoder := json.NewDecoder(ourReports); ; {
			var r report
			if decoder.Decode(&r) != nil {
				return
			}
			in.file(&r)
			replace(l.obeyed, r.Obeying)
		}
	}()
	return nil
}

// replace puts a value in a channel with room for one, which has no other sender.
func replace[T any](c chan T, latest T) {
	select {
	case <-c:
	default:
	}
	c <- latest
}

func (in *injector) file(r *report) {
	for event, counts := range r.Evidence {
		for what, n := range counts {
			in.count(event, what, n)
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.cheats = append(in.cheats, r.Cheats...)
}

// order sends a node its orders, and waits until they are in force, unless it
// is dead or paused. Then it gets them when it next runs.
func (in *injector) order(s *subject) error {
	if s.line == nil {
		return nil
	}
	s.line.serial++
	o := in.ordersFor(s.Name)
	o.Serial = s.line.serial
	replace(s.line.pending, o)
	for timeout := time.After(obeyTimeout); s.paused == 0; {
		select {
		case serial, running := <-s.line.obeyed:
			if !running || serial == o.Serial {
				return nil
			}
		case <-timeout:
			return fmt.Errorf("%s does not confirm its orders", s.Name)
		}
	}
	return nil
}
