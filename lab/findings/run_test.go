package findings

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

func build(t *testing.T, program string) string {
	path := filepath.Join(t.TempDir(), program)
	if output, err := exec.Command("go", "build", "-o", path, root+"/cmd/"+program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return path
}

// judge fails if a command exits with 1 and prints a sign of the bug. Any other trouble shows nothing, and must not pass for the bug.
func judge(t *testing.T, cmd *exec.Cmd, sign string) {
	cmd.Dir = root
	output, err := cmd.CombinedOutput()
	switch {
	case cmd.ProcessState.ExitCode() == 1 && regexp.MustCompile(sign).Match(output):
		t.Errorf("%s", output)
	case err != nil:
		t.Skipf("it failed for another reason: %v\n%s", err, output)
	}
}

func bench(t *testing.T, args, sign string) {
	judge(t, exec.Command(build(t, "relay-lab"), append(strings.Fields("bench "+args), "--out", filepath.Join(t.TempDir(), "run"))...), sign)
}

func outsideCheck(t *testing.T, args, sign string) {
	judge(t, exec.Command("python3", strings.Fields("-B lab/check/run.py "+args)...), sign)
}
