package local

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
)

const (
	// lifeline, in a child's environment, says that its standard input ends when its parent does.
	lifeline = "RELAY_LIFELINE"
	// grace is how long a node may take to stop by itself. Killing one is always safe.
	grace = 5 * time.Second
)

// DieWithParent ends this process when the network that started it ends, however that happens.
func DieWithParent() {
	if os.Getenv(lifeline) != "" {
		go func() {
			_, _ = io.Copy(io.Discard, Inherit(syscall.Stdin, "lifeline"))
			os.Exit(1)
		}()
	}
}

// Inherit opens a pipe from the parent such that waiting on it parks a goroutine
// and not a thread. In Go 1.26, a thread that enters a read just as the collector
// stops the world can freeze the process until the read returns, or for a minute.
func Inherit(fd int, name string) *os.File {
	_ = syscall.SetNonblock(fd, true) // If fd is not open, using the file will say so.
	return os.NewFile(uintptr(fd), name)
}

// A process is one run of a node.
type process struct {
	cmd     *exec.Cmd
	earlier time.Duration // The CPU time of the node's earlier runs.
	doomed  atomic.Bool   // We asked it to end.
	done    chan struct{}
	crash   error // Set before done is closed.
}

// Start runs a node or a standby, or runs it again. It does not wait for it to be ready.
func (n *Network) Start(name string) error { return n.StartAll([]string{name}) }

// StartAll is Start for many, in order but several at a time. Replicas are given the flags.
func (n *Network) StartAll(names []string, flags ...string) error {
	for some := range slices.Chunk(names, runtime.NumCPU()) {
		if err := n.start(some, flags); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) start(names, flags []string) (first error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	processes, started := make([]*process, len(names)), make([]chan error, len(names))
	for i, name := range names {
		var err error
		started[i] = make(chan error, 1)
		if processes[i], err = n.prepare(name, flags); err != nil {
			started[i] <- err
		} else {
			go n.run(name, processes[i], started[i])
		}
	}
	for i, name := range names {
		if err := <-started[i]; err != nil {
			first = cmp.Or(first, fmt.Errorf("starting %s: %w", name, err))
		} else {
			n.processes[name] = processes[i]
		}
	}
	return first
}

func (n *Network) prepare(name string, flags []string) (*process, error) {
	last := n.processes[name]
	if n.closed || last.running() {
		return nil, errors.New("it is running, or the network is closed")
	}
	if !n.Directory.Is(name, config.Replica) {
		flags = nil
	}
	cmd, err := n.command(name, flags)
	if err == nil && n.Launch != nil {
		err = n.Launch(name, cmd)
	}
	return &process{cmd: cmd, earlier: last.cpu(), done: make(chan struct{})}, err
}

func (n *Network) command(name string, flags []string) (*exec.Cmd, error) {
	member, path := n.principal(name), n.Path(name, ConfigFile)
	var cmd *exec.Cmd
	switch {
	case member != nil && member.Role != config.Client:
		cmd = exec.Command(n.Executable, append([]string{string(member.Role), path}, flags...)...)
	case member != nil && isStandby(name):
		cmd = exec.Command(n.Executable, "connector", "--standby", path)
	default:
		return nil, errors.New("the network has no such node")
	}
	address, api := member.Address, member.API
	if second := directory.StandbyOf(member.Firm); second != nil && second.Name == name {
		address, api = second.Address, second.API
	}
	n.ports.Keep(address)
	n.ports.Keep(api[strings.LastIndex(api, "/")+1:])
	cmd.Env = append(os.Environ(), lifeline+"=1")
	if err := checkSharedMachine(); err != nil {
		return nil, err
	}
	if n.crowded(name) {
		cmd.Env = append(cmd.Env, crowdedEnv(member.Role)...)
	}
	// In a group of its own a child misses the terminal's Ctrl-C, and is stopped by us alone.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	killWithParent(cmd.SysProcAttr)
	return cmd, nil
}

func (n *Network) run(name string, p *process, started chan<- error) {
	// To Linux, a child's parent is the thread that started it.
	// The child also inherits its scheduling, so the thread ends with this goroutine.
	runtime.LockOSThread()
	if n.Cores > 0 {
		confine(n.Cores)
	}
	if n.crowded(name) {
		shareCPU(n.principal(name).Role, n.favoured(name))
	}
	log := n.Path(name, LogFile)
	err := p.start(log)
	if started <- err; err != nil {
		return
	}
	_ = p.cmd.Wait() // The state says more.
	if !p.doomed.Load() {
		p.crash = fmt.Errorf("%s ended (%s); the end of %s says:\n%s", name, p.cmd.ProcessState, log, tail(log))
	}
	close(p.done)
	n.mu.Lock()
	crashed := n.crashed
	n.mu.Unlock()
	if p.crash != nil && crashed != nil {
		crashed(name, p.crash)
	}
}

func (p *process) start(logPath string) error {
	for _, file := range p.cmd.ExtraFiles {
		defer file.Close()
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	// The child inherits the lock, which so lasts exactly as long as it does.
	if errors.Is(syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return errors.New("another command is already running it")
	}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if _, err := p.cmd.StdinPipe(); err != nil { // The lifeline: cmd keeps it open.
		return err
	}
	return p.cmd.Start()
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *process) cpu() time.Duration {
	switch {
	case p == nil:
		return 0
	case p.running():
		return p.earlier
	}
	return p.earlier + p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
}

// Signals fail only if the process has ended, which is what stop and kill are for.
func (p *process) stop() {
	p.doomed.Store(true)
	_ = p.cmd.Process.Signal(syscall.SIGTERM)
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(grace):
		p.kill()
	}
}

func (p *process) kill() {
	p.doomed.Store(true)
	_ = p.cmd.Process.Kill()
	<-p.done
}

func (n *Network) process(name string) *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.processes[name]
}

// Stop asks a node to end, kills it if it will not, and waits until it is gone.
func (n *Network) Stop(name string) {
	if p := n.process(name); p.running() {
		p.stop()
	}
}

// Kill ends a node with SIGKILL, and waits until it is gone.
func (n *Network) Kill(name string) {
	if p := n.process(name); p.running() {
		p.kill()
	}
}

// Signal sends a running node a signal, and after SIGSTOP waits until all its threads have stopped.
// Only one of them gets the signal, and until that one has the CPU, the others go on answering.
func (n *Network) Signal(name string, signal os.Signal) error {
	p := n.process(name)
	if err := n.SignalNoWait(name, signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	awaitStop(p.cmd.Process.Pid)
	return nil
}

// SignalNoWait is Signal for one who must reach many nodes at the same moment.
func (n *Network) SignalNoWait(name string, signal os.Signal) error {
	if p := n.process(name); p.running() {
		return p.cmd.Process.Signal(signal)
	}
	return fmt.Errorf("%s is not running", name)
}

// PID is a node's process ID, or zero if it is not running.
func (n *Network) PID(name string) int {
	if p := n.process(name); p.running() {
		return p.cmd.Process.Pid
	}
	return 0
}

// SpentCPU is the CPU time of those of a node's runs that have ended.
func (n *Network) SpentCPU(name string) time.Duration { return n.process(name).cpu() }

// Err describes the first node, by name, that has ended unasked and not been started again.
func (n *Network) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(n.processes)) {
		if p := n.processes[name]; !p.running() && p.crash != nil {
			return p.crash
		}
	}
	return nil
}

func tail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return "    " + strings.Join(lines[max(0, len(lines)-8):], "\n    ")
}
