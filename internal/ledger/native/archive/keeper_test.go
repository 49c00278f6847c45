package archive

import (
	"testing"

	"example.com/relay/internal/node"
)

func TestANewcomerSaysThatItsArchiveHangs(t *testing.T) {
	k := New(Options{Make: true, Out: new(node.Outbox), View: func() View { return View{From: 100} }})
	for range stuckTicks + 1 {
		k.Tick(Progress{From: 100}) // Its job is never run.
	}
	if k.Fault() == nil || !k.Lacking() {
		t.Errorf("its fault is %v, and lacking is %v", k.Fault(), k.Lacking())
	}
	if k.Step("", tended{Progress: Progress{From: 100}}); k.Fault() != nil || k.Lacking() {
		t.Errorf("once the job has ended, its fault is %v, and lacking is %v", k.Fault(), k.Lacking())
	}
}
