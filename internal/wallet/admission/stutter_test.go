package admission

import (
	"testing"
	"time"

	"example.com/relay/lab/bugs"
)

// The destination runs for a tenth of a second in every 1.6, and a payment needs two of those.
func TestAStutteringDestinationLeavesAnAccountsOtherPaymentsPrompt(t *testing.T) {
	bugs.Open(t, 5090, bugs.Always)
	const usual = 30 * time.Millisecond
	w := newTown()
	stuttering, sound := &road{name: "B", perSecond: 200, fixed: usual, sender: "business"}, &road{name: "C", perSecond: 200, fixed: usual, sender: "business"}
	w.run(5*time.Second, stuttering, sound)
	ordered, prompt := 0, 0
	for range 15 {
		for _, spell := range []struct{ lasts, fixed time.Duration }{{1500 * time.Millisecond, 0}, {100 * time.Millisecond, 1600 * time.Millisecond}} {
			stuttering.fixed = spell.fixed
			w.run(spell.lasts, stuttering, sound)
			ordered, prompt = ordered+sound.ordered, prompt+sound.prompt
		}
	}
	if prompt < ordered*99/100 {
		t.Errorf("of %d orders to the sound ledger, %d were paid within a second", ordered, prompt)
	}
}
