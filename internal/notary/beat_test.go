package notary_test

import (
	"testing"
	"time"

	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A wallet submits 2,000 answers a second, under a false signature or with its ledger's word.
func TestOnlyAnswersThatALedgerHasCountedLengthenTheBeat(t *testing.T) {
	for _, counted := range []bool{false, true} {
		m := newModel(t, 4)
		var longest time.Duration
		m.heard = func(_ string, heard wire.Value) {
			if beat, ok := heard.(*protocol.Beat); ok {
				longest = max(longest, beat.Every)
			}
		}
		m.tell(&protocol.WatchVerdicts{Term: 1}, m.names...)
		for range 20 {
			var answers []protocol.Response
			for range 200 {
				answers = append(answers, protocol.Response{Terms: m.terms(m.now.Add(time.Minute)), Accept: true})
			}
			batch := m.receiver.Submit(answers...)
			if counted {
				m.tell(&protocol.Arrivals{Payments: len(answers), Held: len(answers)}, m.names...)
			} else {
				batch.Signature[0]++
			}
			for _, name := range m.names {
				m.send("wallet", name, batch)
			}
			m.run(100 * time.Millisecond)
		}
		if counted && longest < protocol.LongestLedgerBeat || !counted && longest > protocol.LongestLedgerBeat/8 {
			t.Errorf("the ledger has counted them: %v, and notaries ask for a beat of %v", counted, longest)
		}
	}
}
