// Package e2e tests the program as its users run it: real processes, driven through its commands and its HTTP API.
package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab"
	"example.com/relay/lab/testkit/loopback"
)

// These tests run real processes. The test binary stands in for the relay
// program, so the race detector watches every node too.
const asRelay = "RELAY_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(asRelay) != "" {
		os.Exit(lab.Main())
	}
	os.Setenv(asRelay, "1")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// patience is for a machine that is far too busy. No test waits for it to pass.
const patience = 3 * time.Minute

// A terminal runs commands in a folder of its own, where "relay" is the program.
type terminal struct {
	*testing.T
	dir string
}

func newTerminal(t *testing.T) terminal {
	term := terminal{t, t.TempDir()}
	self, err := os.Executable()
	term.check(err)
	term.check(os.Symlink(self, filepath.Join(term.dir, "relay")))
	t.Cleanup(term.readLogs)
	return term
}

func (t terminal) check(err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func (t terminal) readLogs() {
	logs, _ := filepath.Glob(filepath.Join(t.dir, "*", "nodes", "*", local.LogFile))
	more, _ := filepath.Glob(filepath.Join(t.dir, "*", "*", "nodes", "*", local.LogFile))
	firms, _ := filepath.Glob(filepath.Join(t.dir, "*", local.LogFile))
	for _, path := range slices.Concat(logs, more, firms) {
		log, _ := os.ReadFile(path)
		if bytes.Contains(log, []byte("DATA RACE")) || bytes.Contains(log, []byte("panic:")) {
			t.Errorf("%s:\n%s", path, log)
		} else if t.Failed() {
			t.Logf("%s:\n%s", path, log[max(0, len(log)-2000):])
		}
	}
}

var initCommand = regexp.MustCompile(`\brelay init\b`)

// command gives each new network a block of ports, which stays the test's own while the network is down.
func (t terminal) command(line string) *exec.Cmd {
	line = initCommand.ReplaceAllStringFunc(line, func(init string) string { return fmt.Sprint(init, " --first-port ", loopback.Block(t)) })
	cmd := exec.Command("sh", "-c", line)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), "PATH="+t.dir+":"+os.Getenv("PATH"), "RELAY_NET=")
	return cmd
}

// detours are what any command may log, beside its answer, when a replica is slow to answer it.
var detours = regexp.MustCompile(`(?m)^\S+ \S+ INFO changing route .*\n`)

func (t terminal) try(line string) (output string, status int) {
	cmd := t.command(line)
	text, _ := cmd.CombinedOutput()
	return detours.ReplaceAllString(string(text), ""), cmd.ProcessState.ExitCode()
}

// expect runs a command line, which must exit with a status and print some phrases.
func (t terminal) expect(status int, line string, phrases ...string) string {
	t.Helper()
	output, got := t.try(line)
	if got != status || !containsAll(output, phrases) {
		t.Fatalf("$ %s\n%sexit status %d; want %d and %q", line, output, got, status, phrases)
	}
	t.Logf("$ %s\n%s", line, output)
	return output
}

func (t terminal) run(line string, phrases ...string) string {
	t.Helper()
	return t.expect(0, line, phrases...)
}

var logLine = regexp.MustCompile(`(?m)^\d{4}/\d\d/\d\d \S+ INFO .*\n`)

// tryRead decodes a command's standard output. It may print nothing else but log lines of the level INFO, as when a slow link changes its route.
func (t terminal) tryRead(line string, v any) (status int) {
	t.Helper()
	var logged bytes.Buffer
	cmd := t.command(line)
	cmd.Stderr = &logged
	output, _ := cmd.Output()
	if err := json.Unmarshal(output, v); err != nil || len(logLine.ReplaceAll(logged.Bytes(), nil)) > 0 {
		t.Fatalf("$ %s\n%s%s%v", line, &logged, output, err)
	}
	return cmd.ProcessState.ExitCode()
}

// read is tryRead for a command that must succeed.
func (t terminal) read(line string, v any) {
	t.Helper()
	if status := t.tryRead(line, v); status != 0 {
		t.Fatalf("$ %s\n%+v\nexit status %d", line, v, status)
	}
	t.Logf("$ %s\n%+v", line, v)
}

func (t terminal) write(name, text string) {
	t.Helper()
	path := filepath.Join(t.dir, name)
	t.check(os.MkdirAll(filepath.Dir(path), 0o755))
	t.check(os.WriteFile(path, []byte(text), 0o644))
}

func (t terminal) eventually(what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// await repeats a command that only reads, until it prints some phrases.
func (t terminal) await(line string, phrases ...string) {
	t.Helper()
	t.eventually(line+" to print "+strings.Join(phrases, ", "), func() bool {
		output, _ := t.try(line)
		return containsAll(output, phrases)
	})
}

func containsAll(text string, phrases []string) bool {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return false
		}
	}
	return true
}

// A job is a command that is left running.
type job struct {
	cmd  *exec.Cmd
	done chan struct{}

	mu     sync.Mutex
	output strings.Builder
}

func (j *job) Write(p []byte) (int, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.output.Write(p)
}

func (j *job) String() string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.output.String()
}

func (j *job) stop(signal os.Signal) (status int) {
	j.cmd.Process.Signal(signal)
	<-j.done
	return j.cmd.ProcessState.ExitCode()
}

// start returns once a command has printed a phrase.
func (t terminal) start(line, phrase string) *job {
	t.Helper()
	j := &job{cmd: t.command("exec " + line), done: make(chan struct{})}
	j.cmd.Stdout, j.cmd.Stderr = j, j
	t.check(j.cmd.Start())
	go func() { j.cmd.Wait(); close(j.done) }()
	t.Cleanup(func() { j.stop(syscall.SIGTERM) })
	t.eventually(line, func() bool {
		select {
		case <-j.done:
			t.Fatalf("$ %s\n%s%s", line, j, j.cmd.ProcessState)
		default:
		}
		return strings.Contains(j.String(), phrase)
	})
	t.Logf("$ %s\n%s", line, j)
	return j
}

func (t terminal) network() *local.Network {
	t.Helper()
	n, err := local.Open(filepath.Join(t.dir, "relay-net"))
	t.check(err)
	if need := 2*len(n.Spec.Nodes()) + len(n.Spec.Ledgers) + len(n.Spec.Connectors); need > loopback.BlockPorts {
		t.Fatalf("this network needs %d ports, which is more than a block", need)
	}
	n.Executable = filepath.Join(t.dir, "relay")
	t.Cleanup(n.Close)
	return n
}

// alive lists the nodes that still have a process, paused or not, by the lock that each holds on its log.
func (t terminal) alive() (names []string) {
	n := t.network()
	for _, node := range n.Spec.Nodes() {
		log, err := os.Open(n.Path(node.Name, local.LogFile))
		t.check(err)
		locked := syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil
		log.Close()
		if locked {
			names = append(names, node.Name)
		}
	}
	return names
}
