package notary_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
)

func TestANotaryThatThawsBesideItsSuccessorEnds(t *testing.T) {
	bugs.Open(t, 3020, bugs.Always)
	m := newModel(t, 4)
	old := m.members[0]
	frozen := *old
	m.kill(0)
	m.start(0, memstore.New())
	m.run(3 * time.Second)
	if err := m.members[0].core.Unready(); err != nil {
		t.Fatal(err)
	}
	blocks := len(m.blocks)
	*old, m.members[0] = frozen, old
	old.stuck = true
	m.run(time.Second)
	if !slices.ContainsFunc(old.jobs, func(job node.Job) bool { _, err := job(); return errors.Is(err, protocol.Deposed) }) {
		t.Error("it goes on")
	}
	if len(m.blocks) != blocks {
		t.Error("it has taken its seat back")
	}
}
