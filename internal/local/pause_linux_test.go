package local

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestANodeHasStoppedOnceItIsPaused(t *testing.T) {
	p := &process{cmd: exec.CommandContext(t.Context(), "sleep", "600"), done: make(chan struct{})}
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.cmd.Wait() })
	n := &Network{processes: map[string]*process{"A/0": p}}
	for i := range 200 {
		if err := n.Signal("A/0", syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid))
		if err != nil || !strings.Contains(string(status), ") T ") {
			t.Fatalf("after pause %d it runs on: %.30s %v", i, status, err)
		}
		if err := n.Signal("A/0", syscall.SIGCONT); err != nil {
			t.Fatal(err)
		}
	}
}
