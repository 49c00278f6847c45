package admission

// Until connectors are full, nothing tells a siege from a surge, and a network that is short of CPU may never fill them.
// But a griefer's orders cannot be prompt. So a lane that refuses orders has a second line, for prompt ones that found no room in the first.
// The two take turns, so that neither kind starves the other.

// leastFavoured leaves room for a part of a batch, or for the prompt ones among the orders that are shed, however few credits there are.
const leastFavoured = 96

// Favours reports whether an order that was not admitted could have a place if it were prompt.
func (g *Gate[P]) Favours(sender, destination string) bool {
	a, l := g.account(sender), g.lanes[destination]
	return g.Load.Pressure() < Swamped && g.fits(a) && a.starting-a.moving <= shortLine && (l == nil || g.hasFavour(l))
}

func (g *Gate[P]) hasFavour(l *lane[P]) bool {
	if l.slow { // Many lanes' second lines would make a long one.
		return !l.stalled && l.favoured < shortFor(g.rate)+leastFavoured-g.favoured
	}
	return !l.stalled && l.favoured < shortFor(l.rate)+leastFavoured
}

// Favour gives a new payment that place, until it has a credit or has ended.
func (g *Gate[P]) Favour(p *Place[P]) {
	p.favoured = true
	p.lane.favoured, g.favoured = p.lane.favoured+1, g.favoured+1
}

func (g *Gate[P]) endFavour(p *Place[P]) {
	if p.favoured {
		p.favoured = false
		p.lane.favoured, g.favoured = p.lane.favoured-1, g.favoured-1
	}
}
