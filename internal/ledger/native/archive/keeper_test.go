package archive

import (
	"testing"

	"example.com/relay/internal/node"
	"example.com/relay/protocol"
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

// The restored backup's log went to the cursor 60, and was surely committed only up to 50.
func TestAGuideCountsOnlyAsFarAsNoRestoreHasChangedItsCursors(t *testing.T) {
	first, second := protocol.Era{ID: protocol.EraID{1}}, protocol.Era{ID: protocol.EraID{2}, Began: 1, Last: 60, Cursor: 1000}
	v := View{Eras: protocol.Lineage{first, second}, Committed: map[protocol.EraID]uint64{second.ID: 50}}
	for era, want := range map[protocol.EraID]uint64{first.ID: 50, second.ID: 80, {3}: 0} {
		guides := []guide{{span: span{0, 80}, era: era.String()}}
		_, beyond := v.guideAt(guides, want+1)
		if g, _ := v.guideAt(guides, 1); g.Last != want || beyond {
			t.Errorf("one of the era %v counts up to %d", era, g.Last)
		}
	}
}
