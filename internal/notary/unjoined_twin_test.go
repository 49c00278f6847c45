package notary_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/relay/internal/node"
	"example.com/relay/lab/testkit/memstore"
	"example.com/relay/protocol"
)

// The model has one place for each member, so the two processes take turns in it.
func TestANotaryThatNeverJoinedDoesNotEndItsSuccessor(t *testing.T) {
	m := newModel(t, 4)
	place := m.members[0]
	m.kill(0)
	m.start(0, place.disk)
	old := *place
	m.kill(0)
	m.run(3 * time.Second)
	m.start(0, memstore.New())
	m.run(3 * time.Second)
	if err := place.core.Unready(); err != nil {
		t.Fatal(err)
	}
	successor := *place

	*place = old
	place.stuck = true
	m.run(time.Second)

	*place = successor
	place.stuck = true
	m.run(time.Second)
	if slices.ContainsFunc(place.jobs, func(job node.Job) bool { _, err := job(); return errors.Is(err, protocol.Deposed) }) {
		t.Error("the later process has ended")
	}
}
