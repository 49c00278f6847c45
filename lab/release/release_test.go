package main

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

func TestAReleaseIsReproducibleAndRunsTheDemoElsewhere(t *testing.T) {
	slow.Heavy(t)
	var sums [2][]byte
	var out string
	for i := range sums {
		out = t.TempDir()
		if err := release("../..", "v0.0.1", out, []platform{{runtime.GOOS, runtime.GOARCH}}); err != nil {
			t.Fatal(err)
		}
		sums[i], _ = os.ReadFile(filepath.Join(out, "SHA256SUMS"))
	}
	if len(sums[0]) == 0 || !bytes.Equal(sums[0], sums[1]) {
		t.Errorf("two builds have the sums %q", sums)
	}

	unpack := exec.Command("sh", "-ec", `tar -xzf *.tar.gz --strip-components 1 && ./relay version && ls licences/go/* completions/* deploy/*`)
	unpack.Dir = out
	if said, err := unpack.CombinedOutput(); err != nil || !strings.Contains(string(said), "relay v0.0.1,") {
		t.Fatalf("%v: %s", err, said)
	}
	demo := exec.Command(filepath.Join(out, "relay"), "demo")
	demo.Dir, demo.Stderr = out, os.Stderr
	said, err := demo.StdoutPipe()
	if err == nil {
		err = demo.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer demo.Wait()
	defer demo.Process.Signal(os.Interrupt)
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "Console: ") {
			return
		}
	}
	t.Error("the demo ended before it had made its payments")
}
