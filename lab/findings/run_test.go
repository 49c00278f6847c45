package findings

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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
	case err != nil && !strings.Contains(string(output), sound):
		t.Skipf("it failed for another reason: %v\n%s", err, output)
	}
}

func bench(t *testing.T, args, sign string) {
	judge(t, benchUnder(t, "", args), cmp.Or(sign, judged))
}

// judged begins the last line of a run that was played and audited. One that could not start exits with 1 too.
const judged = `(?m)^FAILED \S+ at `

// sound is in that line if the whole run was judged, and had no breach.
const sound = "/h: 0 breaches, "

// benchUnder returns the command for a run under a script, which may be empty. Its record is kept if the test fails.
func benchUnder(t *testing.T, script, args string) *exec.Cmd {
	out, err := os.MkdirTemp("", "relay-run-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() || t.Skipped() {
			t.Log("the record is in", out)
		} else {
			os.RemoveAll(out)
		}
	})
	words := slices.Concat(strings.Fields(script), []string{build(t, "relay-lab"), "bench", "--out", out}, strings.Fields(args))
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir = root
	return cmd
}

func outsideCheck(t *testing.T, args, sign string) {
	judge(t, exec.Command("python3", strings.Fields("-B lab/check/run.py "+args)...), sign)
}
