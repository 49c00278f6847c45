package protocol

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestASubmitComesApartAsItWasPutTogether(t *testing.T) {
	key := KeyFromSeed([32]byte{1})
	terms := Terms{Mode: Atomic, Committee: CommitteeID{1}, Deadline: 5, Receiver: key.Public().Key()}
	responses := []Response{{Terms: terms, Accept: true, Ledgers: []string{"A", "B"}}, {Terms: terms}, {Terms: terms, Ledgers: []string{"B", "C"}}}
	responses[1].Terms.Parties, responses[1].Terms.Prompt = Hash{2}, true
	responses[2].Terms.Consents, responses[2].Consents = Hash{3}, make([]Consent, 2)
	m := key.Submit(responses...)
	if got := m.Responses(); !reflect.DeepEqual(got, responses) {
		t.Errorf("got %+v", got)
	}
	for i, v := range m.Verdicts() {
		if v != (Verdict{responses[i].Terms.ID(), responses[i].Accept}) {
			t.Errorf("line %d asks for %v", i, v)
		}
	}
}

func TestAnExcerptGivesThePathsOfItsLines(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var verdicts []Verdict
	for size := 1; size <= MaxAnswers; size++ {
		verdicts = append(verdicts, Verdict{PaymentID(Digest("test", &size)), size%3 > 0})
		tree := NewTree(verdicts)
		for _, every := range []int{1, 2, 8, size} {
			lines := []byte{byte(random.IntN(size))}
			for line := range size {
				if random.IntN(every) == 0 {
					lines = append(lines, byte(line))
				}
			}
			slices.Sort(lines)
			e := tree.Excerpt(verdicts, slices.Compact(lines), Signature{7})
			root, leaves := e.Leaves()
			if root != tree.Root() || len(leaves) != len(e.Lines) {
				t.Fatalf("lines %v of %d give %d leaves, or another root", e.Lines, size, len(leaves))
			}
			for i, leaf := range leaves {
				line := int(e.Lines[i])
				if leaf.Verdict() != verdicts[line] || !slices.Equal(leaf.Path, tree.Path(line)) || leaf.Execute != (leaf.Acceptance != nil) {
					t.Fatalf("line %d of %d is %+v", line, size, leaf)
				}
			}
		}
	}
}

func TestAMalformedExcerptGivesNoLeaves(t *testing.T) {
	verdicts := []Verdict{{Payment: PaymentID{1}}, {Payment: PaymentID{2}}, {Payment: PaymentID{3}}, {Payment: PaymentID{4}}, {Payment: PaymentID{5}}}
	for name, spoil := range map[string]func(*Excerpt){
		"no size":         func(e *Excerpt) { e.Size = 0 },
		"a negative size": func(e *Excerpt) { e.Size = -1 },
		"too large":       func(e *Excerpt) { e.Size = MaxAnswers + 1 },
		"beyond its size": func(e *Excerpt) { e.Lines[1] = 5 },
		"out of order":    func(e *Excerpt) { slices.Reverse(e.Lines) },
		"a line twice":    func(e *Excerpt) { e.Lines[1] = e.Lines[0] },
		"no lines":        func(e *Excerpt) { e.Lines, e.Verdicts = nil, nil },
		"a verdict less":  func(e *Excerpt) { e.Verdicts = e.Verdicts[1:] },
		"a sibling less":  func(e *Excerpt) { e.Siblings = e.Siblings[1:] },
		"a sibling more":  func(e *Excerpt) { e.Siblings = append(e.Siblings, Hash{}) },
	} {
		e := NewTree(verdicts).Excerpt(verdicts, []byte{1, 3}, Signature{})
		spoil(&e)
		if _, leaves := e.Leaves(); leaves != nil {
			t.Errorf("%s: it gives %v", name, leaves)
		}
	}
}
