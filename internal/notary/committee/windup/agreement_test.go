package windup

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// play has f liars say anything to anybody while messages are late and members restart, and then lets the sound ones hear each other.
// It returns what those rule.
func play(random *rand.Rand, members int, proposals []choice) (rulings []choice) {
	var sound []*agreement
	for i := range proposals {
		a := newAgreement(members, i)
		a.known = either
		a.advance(proposals[i])
		sound = append(sound, &a)
	}
	tell := func(from, to *agreement) {
		if from != to {
			to.hear(from.self, from.own().rounds)
			to.voices[from.self].ruled = from.own().ruled
			to.advance(0)
		}
	}
	lie := func(to *agreement) {
		rounds := make([]byte, to.round()+2)
		rounds[to.round()+random.IntN(2)] = byte(random.IntN(4) | 1<<random.IntN(3)>>1<<pickShift)
		to.hear(len(sound)+random.IntN(members-len(sound)), rounds)
		to.advance(0)
	}
	some := func() *agreement { return sound[random.IntN(len(sound))] }
	for range random.IntN(100 * members) {
		switch a := some(); random.IntN(20) {
		case 0:
			own := *a.own()
			clear(a.voices)
			*a.own() = own
		case 1, 2, 3, 4:
			a.ticks++
			a.advance(0)
		case 5, 6, 7, 8, 9, 10:
			lie(a)
		default:
			tell(some(), a)
		}
	}
	for tick := 0; tick < 60 && slices.ContainsFunc(sound, func(a *agreement) bool { return a.own().ruled == 0 }); tick++ {
		for range 4 {
			for _, to := range sound {
				if random.IntN(2) == 0 {
					lie(to)
				}
				for _, from := range sound {
					tell(from, to)
				}
			}
		}
		for _, a := range sound {
			a.ticks++
			a.advance(0)
		}
	}
	for _, a := range sound {
		rulings = append(rulings, a.own().ruled)
	}
	return rulings
}

func TestSoundMembersRuleAlikeAndOnlyAsOneOfThemProposed(t *testing.T) {
	for seed := range uint64(5000) {
		random, members := rand.New(rand.NewPCG(seed, 0)), 4+3*int(seed%2)
		proposals, proposed := make([]choice, members-members/3), choice(0)
		for i := range proposals {
			proposals[i] = abort << random.IntN(2)
			proposed |= proposals[i]
		}
		if rulings := play(random, members, proposals); len(slices.Compact(slices.Clone(rulings))) != 1 || rulings[0]&proposed == 0 {
			t.Fatalf("with seed %d they propose %v, and rule %v", seed, proposals, rulings)
		}
	}
}
