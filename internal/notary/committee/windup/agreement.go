package windup

// The rule may allow both verdicts, as when a liar tells members different things, and each member signs only one. So they first agree,
// by the binary consensus of Crain, Gramoli, Larrea and Raynal ("DBFT", 2018). Only a verdict that a sound member has proposed can win.
//
// A member's whole part is one byte for each round, which only ever gains bits. So it is synced and sent whole, and may be lost or repeated.

// A choice is a set of verdicts.
type choice uint8

const (
	abort choice = 1 << iota
	execute
	either = abort | execute
)

const (
	// In a round's byte the low bits are the verdicts that the member backs, and these follow.
	pickShift = 2      // The one that it has picked among those that a quorum back.
	entered   = 1 << 4 // It has finished the round before.

	// hastyRounds are enough if all propose the same. Later ones wait for a coordinator, or a liar could keep the members apart.
	hastyRounds = 2
	// coordinatorTicks is how long a member waits for the coordinator's pick, and then as long again for the others to follow that.
	coordinatorTicks = 2
	maxRounds        = 250
)

// A voice is all that one member has said.
type voice struct {
	rounds []byte
	ruled  choice // Once it has, it backs that in every round, and picks it wherever it has picked nothing.
}

func (v *voice) at(round int) byte {
	if round >= len(v.rounds) {
		return 0
	}
	return v.rounds[round]
}

func (v *voice) backs(round int) choice { return choice(v.at(round))&either | v.ruled }

func (v *voice) pick(round int) choice {
	if picked := choice(v.at(round)>>pickShift) & either; picked != 0 {
		return picked
	}
	return v.ruled
}

func (v *voice) add(round int, bits byte) (changed bool) {
	for len(v.rounds) <= round {
		v.rounds = append(v.rounds, 0)
	}
	changed = v.rounds[round]&bits != bits
	v.rounds[round] |= bits
	return changed
}

// An agreement is one member's view of all the voices on a payment.
type agreement struct {
	f, self int
	voices  []voice
	known   choice // The verdicts that it could sign. To execute takes the acceptance.
	ticks   int    // In its present round.
}

func newAgreement(members, self int) agreement {
	return agreement{f: (members - 1) / 3, self: self, voices: make([]voice, members), known: abort}
}

func (a *agreement) own() *voice { return &a.voices[a.self] }

func (a *agreement) quorum() int { return len(a.voices) - a.f }

// hear takes another member's rounds, in any order with its earlier ones.
func (a *agreement) hear(member int, rounds []byte) {
	for round, bits := range rounds[:min(len(rounds), maxRounds)] {
		a.voices[member].add(round, bits)
	}
}

// backedBy returns the verdicts that at least so many back in a round.
func (a *agreement) backedBy(least, round int) (backed choice) {
	for _, verdict := range []choice{abort, execute} {
		if a.count(func(v *voice) bool { return v.backs(round)&verdict != 0 }) >= least {
			backed |= verdict
		}
	}
	return backed & a.known
}

func (a *agreement) count(meets func(*voice) bool) (n int) {
	for i := range a.voices {
		if meets(&a.voices[i]) {
			n++
		}
	}
	return n
}

// advance says all that the member now can, with a proposal if it has one, and reports whether that is anything new.
func (a *agreement) advance(proposal choice) (changed bool) {
	own := a.own()
	changed = proposal != 0 && own.add(0, byte(proposal))
	for a.echo() || own.ruled == 0 && a.step() {
		changed = true
	}
	return changed
}

// echo backs whatever a sound member does. It goes on after the ruling, since members that are behind may need it.
func (a *agreement) echo() (changed bool) {
	longest := 1
	for i := range a.voices {
		longest = max(longest, len(a.voices[i].rounds))
	}
	for round := range max(min(longest, a.round()+1+hastyRounds), len(a.own().rounds)) {
		if more := a.backedBy(a.f+1, round) &^ a.own().backs(round); more != 0 {
			changed = a.own().add(round, byte(more))
		}
	}
	return changed
}

func (a *agreement) round() (round int) {
	for a.own().at(round+1)&entered != 0 {
		round++
	}
	return round
}

// step picks in the present round, or ends it, and reports whether it did.
func (a *agreement) step() bool {
	own, round := a.own(), a.round()
	backed, favoured, hasty := a.backedBy(2*a.f+1, round), abort<<(round%2), round < hastyRounds
	if own.pick(round) == 0 {
		coordinator := round % len(a.voices)
		switch suggested := a.voices[coordinator].pick(round); {
		case suggested != either && suggested&backed != 0:
			backed = suggested
		case backed == 0, !hasty && coordinator != a.self && a.ticks < coordinatorTicks:
			return false
		case backed == either:
			backed = favoured
		}
		return own.add(round, byte(backed)<<pickShift)
	}
	picked := func(among choice) bool {
		return a.count(func(v *voice) bool { return v.pick(round) != 0 && v.pick(round)&^(among&backed) == 0 }) >= a.quorum()
	}
	next := favoured
	switch {
	case picked(favoured):
		own.ruled = favoured
		return true
	case picked(either &^ favoured):
		next = either &^ favoured
	case !picked(either), !hasty && a.ticks < 2*coordinatorTicks:
		return false
	}
	a.ticks = 0
	return round+1 < maxRounds && own.add(round+1, entered|byte(next))
}
