package flow

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestPlacesAnswerAsARoomDoes(t *testing.T) {
	type held struct {
		Place
		name, within string
		n            int
	}
	dice := rand.New(rand.NewPCG(1, 2))
	places, room := Places{Size: 4000, Reserve: true}, Room{Size: 4000, Reserve: true}
	var all []held
	refusals := 0
	for step := range 200_000 {
		if filling := step/2000%2 == 0; len(all) > 0 && (dice.IntN(4) == 0) == filling {
			i := dice.IntN(len(all))
			all[i].Free()
			all[i].Free()
			room.Free(all[i].name, all[i].n, all[i].within)
			all[i], all = all[len(all)-1], all[:len(all)-1]
			continue
		}
		name, within, n := strconv.Itoa(dice.IntN(1+step/20_000)), strconv.Itoa(dice.IntN(2)), 1+dice.IntN(9)
		switch fits := room.Fits(name, n, within); {
		case places.Fits(name, n, within) != fits || places.Total() != room.Total():
			t.Fatalf("at step %d a room has %d and says %v, and the places have %d", step, room.Total(), fits, places.Total())
		case fits:
			room.Take(name, n, within)
			all = append(all, held{places.Take(name, n, within), name, within, n})
		default:
			refusals++
		}
	}
	if refusals == 0 {
		t.Error("the room was never full")
	}
}
