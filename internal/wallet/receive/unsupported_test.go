package receive

import (
	"testing"
	"time"

	"example.com/relay/internal/wallet/wallettest"
	"example.com/relay/protocol"
)

func TestWhatItCannotCheckIsRefusedByName(t *testing.T) {
	for name, change := range map[string]func(*protocol.Terms, *protocol.Details){
		"party data": func(terms *protocol.Terms, _ *protocol.Details) { terms.Parties[0] = 1 },
		"a second kind of key": func(terms *protocol.Terms, _ *protocol.Details) {
			terms.Receiver = protocol.Key{Kind: protocol.Secp256k1}
		},
		"a return": func(_ *protocol.Terms, d *protocol.Details) { d.Returns[0] = 1 },
	} {
		c := newCounter(t)
		c.Round("B/wallet", wallettest.Charter(clock.Add(time.Hour)))
		terms, details := madeUp("0")
		change(&terms, &details)
		terms.Details = details.Digest()
		c.Round("B/wallet", &protocol.Invite{Terms: terms, Details: details})
		// The other two could be proved by the letter, and are not.
		if answers := sent[*protocol.Answer](c); len(answers) != 1 || !terms.Valid() && answers[0].Refusal != protocol.Unsupported {
			t.Errorf("%s: the answers are %+v", name, answers)
		}
		if c.Show(lastHop(terms, details)); len(c.offers) > 0 && c.offers[terms.ID()].answer == unanswered {
			t.Errorf("%s: it was offered", name)
		}
	}
}
