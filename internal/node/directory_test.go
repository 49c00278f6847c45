package node_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/memdisk"
	"example.com/relay/protocol"
)

// The keeper has admitted ledgers with 2,000 nodes, and the machine is so slow that a job takes 400 ms.
func TestALargeDirectoryIsRebuiltAsideAndPaysForItsTime(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec, err := local.ParseSpec([]byte(`{"format": 1, "bounds": {"message_ms": 100, "skew_ms": 50}, "trust": {"none": {"notaries": [], "f": 0}},
		"ledgers": [{"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "trust": "none"}]}`))
	check(err)
	n, err := local.Create(t.TempDir(), spec, local.Options{})
	check(err)
	defer n.Close()
	files, err := n.Config("A/0")
	check(err)
	keeper, err := config.Safe(filepath.Join(n.Dir, local.SafeFolder)).Keeper()
	check(err)
	news := new(protocol.Directory)
	var firms []*directory.Draft
	for i := range 125 {
		name := fmt.Sprint("Z", i)
		d := directory.Edit(protocol.Entry{Name: name, Role: protocol.LedgerRole, Abilities: directory.NewAbilities("ZZZ", 0, protocol.Bounds{})}, config.NewKey())
		for j := range 16 {
			d.Add(protocol.Node{Name: fmt.Sprint(name, "/", j)}, config.NewKey())
		}
		firms = append(firms, d)
		news.Admissions, news.Entries = append(news.Admissions, files.Network.Signed.Admission(keeper, name, d.Identity, true)), append(news.Entries, d.Sign())
	}

	now, latest, reloads := protocol.InstantOf(time.Now()), files, 0
	u := node.WithUpdates(files, memdisk.New(), new(claimer), func(_ protocol.Instant, c *config.Node) { latest, reloads = c, reloads+1 })
	finish := func(jobs []node.Job) {
		now = now.Add(400 * time.Millisecond)
		for _, job := range jobs {
			result, err := job()
			check(err)
			u.Step(now, "", result)
		}
	}
	round := func() { finish(append([]node.Job{}, u.Ready(now).Jobs...)) }
	change := func(i int) protocol.Entry {
		e := firms[i].Sign()
		u.Step(now, "peer", &protocol.Directory{Entries: []protocol.Entry{e}})
		return e
	}
	has := func(e protocol.Entry) bool { return latest.Network.Signed.Firm(e.Name).Entry.Serial == e.Serial }

	u.Step(now, "peer", news)
	if reloads != 0 {
		t.Error("it was rebuilt in the core's turn")
	}
	var last protocol.Entry
	for i := range 50 {
		last = change(i)
		round()
	}
	if reloads > 7 {
		t.Errorf("it was rebuilt %d times in 20 s", reloads)
	}
	for range 25 {
		round()
	}
	if !has(last) {
		t.Error("the last change has not come 10 s later")
	}

	// The operator's reload overtakes a job.
	change(50)
	jobs := append([]node.Job{}, u.Ready(now).Jobs...)
	edited := *files
	edited.Retention.Duration = time.Hour
	u.Step(now, "", node.Reload{Config: &edited})
	finish(jobs)
	if latest.Retention.Duration != time.Hour {
		t.Error("the job has undone the reload")
	}
}

// stopAtAFullDisk returns the error with which a node stops when its disk has no room for the directory.
func stopAtAFullDisk(t *testing.T, name string) (stop error) {
	spec, err := local.ParseSpec([]byte(`{"format": 1, "bounds": {"message_ms": 100, "skew_ms": 50}, "trust": {"one": {"notaries": ["N"], "f": 0}},
		"notaries": [{"id": "N"}], "ledgers": [{"id": "A", "asset": "USD", "scale": 2, "replicas": 1, "trust": "one"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	n, err := local.Create(t.TempDir(), spec, local.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	c, err := n.Config(name)
	if err != nil {
		t.Fatal(err)
	}
	c.Remembered = nil // So all of it is news.
	refused := false
	disk := errorfs.Wrap(memdisk.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			refused = true
			return syscall.ENOSPC
		}
		return nil
	}))
	for _, job := range node.WithUpdates(c, disk, new(claimer), nil).Ready(protocol.InstantOf(time.Now())).Jobs {
		_, err := job()
		stop = errors.Join(stop, err)
	}
	if !refused {
		t.Fatal("it wrote nothing")
	}
	return stop
}

func TestANotaryStopsWhenItsDiskHasNoRoomForTheDirectory(t *testing.T) {
	bugs.Open(t, 715, bugs.Always)
	if err := stopAtAFullDisk(t, "N"); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it stops with %v", err)
	}
}

// Its log has room of its own, in which it can still settle what it holds.
func TestAReplicaRunsOnWhenItsDiskHasNoRoomForTheDirectory(t *testing.T) {
	if err := stopAtAFullDisk(t, "A/0"); err != nil {
		t.Errorf("it stops with %v", err)
	}
}
