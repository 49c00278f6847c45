package notary

import (
	"testing"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// All the notaries of national once drew their closings in the same second of each minute.
func TestCommitteesCloseAtDifferentTimesAndAsSoonAsEver(t *testing.T) {
	const committees = 20
	began, seconds := protocol.Instant(0).Add(1000*time.Hour), map[time.Duration]int{}
	for i := range uint64(committees) {
		s := &seat{host: &host{config: &config.Node{}, now: began}, id: protocol.CommitteeID(protocol.Digest("committee", &i))}
		for was := s.closable(); s.closable() == was; s.now = s.now.Add(time.Second) {
			if lag := s.now.Sub(was); lag < closeEvery || lag > 2*closeEvery+time.Second {
				t.Fatalf("it would close up to %v ago", lag)
			}
		}
		seconds[s.now.Sub(began)]++
	}
	for second, n := range seconds {
		if n > committees/5 {
			t.Errorf("%d committees close after %v", n, second)
		}
	}
}
