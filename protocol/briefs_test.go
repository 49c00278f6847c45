package protocol

import (
	"reflect"
	"testing"
)

// Whatever a ledger sends unpacks to briefs that are packed and unpacked without loss.
func FuzzBriefsComeBack(f *testing.F) {
	proof := &Proof{Path: []Hash{{1}, {2}}, Signature: Signature{3}}
	briefs := []Brief{
		{Cursor: 7, Place: 1}, {Cursor: 8, Place: 300, At: 18e14, Tag: 5, Escrow: EscrowID{4}}, {Cursor: 1 << 40, State: Refunded, Place: 1, At: 17e14, Seal: 1, Path: []Hash{{5}}},
		{Cursor: 1<<40 + 1, State: Executed, Place: 2, At: 17e14, Acceptance: proof, Seal: 2, Path: proof.Path}, {Cursor: 1 << 41, State: Executed, Place: 3, Acceptance: &Proof{}},
	}
	packed := AppendBriefs(nil, briefs)
	if got := (&Changes{Briefs: packed}).EveryBrief(); !reflect.DeepEqual(got, briefs) {
		f.Fatalf("got %+v", got)
	}
	for n := range packed {
		f.Add(packed[:n])
		f.Add(packed[n:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		once := (&Changes{Briefs: AppendBriefs(nil, (&Changes{Briefs: data}).EveryBrief())}).EveryBrief()
		if twice := (&Changes{Briefs: AppendBriefs(nil, once)}).EveryBrief(); !reflect.DeepEqual(once, twice) || len(once) > len(data)/3 {
			t.Errorf("%+v came back as %+v", once, twice)
		}
	})
}
