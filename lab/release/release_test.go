package main

import (
	"bufio"
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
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

	if said := shell(t, out, `tar -xzf *.tar.gz --strip-components 1 && ./relay version && ls licences/go/* completions/* deploy/* docs/README.md`); !strings.Contains(said, "relay v0.0.1,") {
		t.Fatal(said)
	}
	runDemo(t, filepath.Join(out, "relay"))
}

// The repository is made afresh, since this tree may have no history, or changes that are not yet in it.
func TestAProgramInstalledFromAGitURLRunsTheDemoWithoutItsSource(t *testing.T) {
	slow.Heavy(t)
	tree, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	home := t.TempDir()
	t.Setenv("TREE", tree)
	shell(t, home, `
		unset GIT_DIR GIT_WORK_TREE GIT_INDEX_FILE
		export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 GOBIN="$PWD/bin"
		git init -q --bare origin.git
		git --git-dir origin.git --work-tree "$TREE" add -A -- go.mod go.sum cmd client internal protocol
		git --git-dir origin.git --work-tree "$TREE" -c gc.auto=0 -c maintenance.auto=false -c user.name=test -c user.email=test@example.com commit -qm relay
		git clone -q "file://$PWD/origin.git" clone
		(cd clone && CGO_ENABLED=0 go install -trimpath ./cmd/relay) # As a release is built, so that nothing is compiled again.
		rm -rf clone origin.git`)
	runDemo(t, filepath.Join(home, "bin", "relay"))
}

func TestEveryLinkOfTheManualWorksInAnArchive(t *testing.T) {
	files, err := manual(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	names, links := slices.Collect(maps.Keys(files)), 0
	for _, page := range names {
		if !strings.HasPrefix(page, "docs/") && page != "README.md" && page != "CHANGELOG.md" {
			continue
		}
		for _, target := range files.linksOf(page) {
			if links++; !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name+"/", target+"/") }) {
				t.Errorf("%s links to %s, which an archive lacks", page, target)
			}
		}
	}
	if links == 0 || files["docs/reference/commands.md"] == nil || files["docs/console.png"] == nil {
		t.Errorf("an archive has only %v", names)
	}
}

func shell(t *testing.T, folder, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = folder
	said, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return string(said)
}

// runDemo runs it in an empty folder.
func runDemo(t *testing.T, program string) {
	demo := exec.Command(program, "demo")
	demo.Dir, demo.Stderr = t.TempDir(), os.Stderr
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
