package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
	"example.com/relay/internal/migrate"
	"example.com/relay/internal/migrate/drain"
	"example.com/relay/lab/testkit/slow"
)

const anyway = "--upgrade-anyway"

func TestAReplicaIsUpgradedOnlyOnceItsUniversalPaymentsHaveEnded(t *testing.T) {
	slow.Medium(t)
	eachFixture(t, func(t *testing.T, archive string) {
		dir := t.TempDir()
		stopped := unpack(archive, dir).Stopped
		network := must(local.Open(dir))
		c, folder := must(network.Config("europe/0")), network.Path("europe/0", local.DataFolder)
		before := digests(folder)
		refusal, _ := errors.AsType[*drain.Error](drain.BeforeStart(c, stopped, false))
		if refusal == nil || refusal.Held != 2 || !maps.Equal(before, digests(folder)) {
			t.Fatalf("with two escrows held, it gives %+v, or has changed its folder", refusal)
		}
		// The payment that was halfway has executed here, and its connector has yet to claim the hop before.
		last, _ := errors.AsType[*drain.Error](drain.Check(c, refusal.Until.Time().Add(-time.Second)))
		if last == nil || last.Held != 0 || last.Executed != 1 {
			t.Errorf("when those have expired, it gives %+v", last)
		}
		if err := drain.BeforeStart(c, refusal.Until.Time(), false); err != nil {
			t.Errorf("at the time that it named: %v", err)
		}
		check(migrate.Folder(c, vfs.Default, folder))
		if err := drain.BeforeStart(c, stopped, false); err != nil {
			t.Errorf("at a later start: %v", err)
		}
	})
}

func TestACorruptReplicaIsUpgradedAndOneThatCannotBeReadIsNot(t *testing.T) {
	dir := t.TempDir()
	stopped := unpack("testdata/"+lastRelease+".tar.gz", dir).Stopped
	network := must(local.Open(dir))
	c := must(network.Config("kenya/0"))
	check(os.WriteFile(network.Path("kenya/0", "data/replica/corrupt"), nil, 0o600))
	if err := drain.BeforeStart(c, stopped, false); err != nil {
		t.Errorf("it could never copy its peers: %v", err)
	}
	t.Setenv("TMPDIR", filepath.Join(dir, "missing"))
	if drain.BeforeStart(c, stopped, false) == nil || drain.BeforeStart(c, stopped, true) != nil {
		t.Error("with nowhere to read a copy, it must start on the operator's word and only on that")
	}
}

func (u *user) config(node string) string { return u.Path(node, local.ConfigFile) }

func (u *user) replicas() (names []string) {
	for _, n := range u.Nodes() {
		if n.Role == config.Replica {
			names = append(names, n.Name)
		}
	}
	return names
}

// runAt sets the clocks of the nodes and commands to come.
func (u *user) runAt(now time.Time, replicasFlags ...string) {
	u.shift = time.Until(now).Round(time.Millisecond)
	u.Launch = func(name string, cmd *exec.Cmd) error {
		if cmd.Env = append(cmd.Env, u.env()...); u.Directory.Is(name, config.Replica) {
			cmd.Args = append(cmd.Args, replicasFlags...)
		}
		return nil
	}
}

func (u *user) env() []string {
	return []string{clockShift + "=" + u.shift.String(), "GORACE=atexit_sleep_ms=0"}
}

// command runs one that may fail, by the network's clock.
func (u *user) command(args ...string) (said string, err error) {
	ctx, cancel := context.WithTimeout(u.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, u.Executable, args...)
	cmd.Env = append(os.Environ(), u.env()...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

const undrained = "universal payments may be under way until"

func (u *user) wantUndrained(replicas ...string) {
	u.Helper()
	for _, name := range replicas {
		if said, err := u.command("check", u.config(name)); err == nil || !strings.Contains(said, undrained) {
			u.Errorf("the check of %s gives %v: %s", name, err, said)
		}
	}
}

// wantRefusal expects stopped replicas to fail their checks and their starts, and to change no file.
func (u *user) wantRefusal(replicas ...string) {
	u.Helper()
	for _, name := range replicas {
		before := digests(u.Path(name, local.DataFolder))
		if u.wantUndrained(name); u.Failed() {
			u.FailNow() // The start would not end.
		}
		if said, err := u.command("ledger", u.config(name)); err == nil || !strings.Contains(said, undrained) {
			u.Fatalf("the start of %s gives %v: %s", name, err, said)
		}
		if after := digests(u.Path(name, local.DataFolder)); !maps.Equal(before, after) {
			u.Errorf("%s has changed its folder from\n%x\nto\n%x", name, before, after)
		}
	}
}

func digests(folder string) map[string][32]byte {
	all := map[string][32]byte{}
	check(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if all[path] = [32]byte{}; err == nil && !entry.IsDir() {
			all[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return all
}
