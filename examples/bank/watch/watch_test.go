package watch

import (
	"testing"

	"example.com/relay/client"
)

func TestAWatchedAccountIsNotFoundInAPostalAddress(t *testing.T) {
	for parties, want := range map[client.Parties]bool{`{"address":"Japan, 1-2 Ginza"}`: false, `{"account":"japan:12"}`: false, `{"account":"japan:1"}`: true} {
		if got := Finds(parties, []string{"japan:1"}); got != want {
			t.Errorf("%s is found: %v", parties, got)
		}
	}
}
