package records

import (
	"fmt"
	"testing"

	"example.com/relay/lab/bugs"
)

func TestSomeHundredsOfAddressesCannotTakeEveryStrangersRoom(t *testing.T) {
	bugs.Open(t, 6292, bugs.Always)
	room := NewRoom()
	for source := range 1000 {
		from := Holder{Name: fmt.Sprint(source)}
		if !room.take(from, 1) {
			t.Fatalf("after %d addresses, a newcomer has no room", source)
		}
		for room.take(from, 1) {
		}
	}
}
