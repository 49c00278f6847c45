package counts

import (
	"fmt"
	"sync"
	"testing"
)

func TestNoMessageIsLostOrCountedUnderAnother(t *testing.T) {
	type (
		one   struct{}
		other struct{}
	)
	const threads, roles = 4, 300
	before := byName()
	var senders sync.WaitGroup
	for range threads {
		senders.Go(func() {
			for role := range roles {
				Message(fmt.Sprint(role), new(one))
				Batch(fmt.Sprint(role), new(other))
			}
		})
	}
	senders.Wait()
	after := byName()
	for role := range roles {
		one, other := fmt.Sprint(role, "one"), fmt.Sprint(role, "other")
		if after[one].Messages-before[one].Messages != threads || after[other].Batches-before[other].Batches != threads || after[other].Messages != 0 {
			t.Fatalf("it has counted %+v and %+v", after[one], after[other])
		}
	}
}

func byName() map[string]Traffic {
	_, sent := Read()
	named := map[string]Traffic{}
	for _, t := range sent {
		named[t.To+t.Type] = t
	}
	return named
}
