package admission

// Until connectors are full, nothing tells a siege from a surge, and a network that is short of CPU may never fill them.
// But a griefer's orders cannot be prompt. So an overloaded gate has a second backlog, for prompt orders that found no room in the first.
// The two take turns, so that neither kind starves the other. Destinations share it, since any wallet can call all its accounts automatic.

// leastFavoured leaves one destination room for its part of a batch, however narrow the window is.
const leastFavoured = 16

// Favours reports whether an order that was not admitted could have a place if it were prompt.
func (g *Gate[P]) Favours(sender, destination string) bool {
	a := g.account(sender)
	g.favoured.Size = max(g.Size()/4, g.Size()-g.Moving()) + leastFavoured
	return g.Load.Pressure() < Swamped && g.fits(a) && !a.flooding() && g.favoured.Fits(destination, 1)
}

// Favour gives a new payment that place. It has it whenever it is outside the window, until it is being locked or has ended.
func (g *Gate[P]) Favour(p *Place[P], destination string) {
	p.favouredTo = destination
	g.enterFavoured(p)
}

func (g *Gate[P]) enterFavoured(p *Place[P]) {
	if p.favouredTo != "" {
		g.favoured.Take(p.favouredTo, 1)
	}
}

func (g *Gate[P]) leaveFavoured(p *Place[P]) {
	if p.favouredTo != "" && !p.moving {
		g.favoured.Free(p.favouredTo, 1)
	}
}

// nextFavourite returns the oldest, if it may move. One whose account has its part already waits in that account's line.
func (g *Gate[P]) nextFavourite() *Place[P] {
	for p := g.favourites.first; p != nil && g.Moving() < g.Size(); p = g.favourites.first {
		if p.Account.line.len == 0 && g.mayMove(p.Account) {
			return p
		}
		g.Leave(p)
		p.Account.line.push(p)
	}
	return nil
}

// Heading says where a new payment is going.
func (g *Gate[P]) Heading(p *Place[P], destination string) {
	if g.Load.Pressure() < Overloaded && len(g.turns) == 0 {
		return
	}
	p.waitsFor = destination
	if g.backlog.Take(destination, 1); g.hasMost(destination) {
		g.chief = destination
	}
}

// CrowdedOut reports whether most of the backlog is for one other destination. Orders to this one then count as prompt,
// but get only half of its share, or a griefer with two destinations could take the merchants' places at the second.
func (g *Gate[P]) CrowdedOut(destination string) bool {
	return destination != g.chief && g.hasMost(g.chief) && g.favoured.Fits(destination, g.favoured.Held(destination)+1)
}

func (g *Gate[P]) hasMost(destination string) bool {
	return 2*g.backlog.Held(destination) > g.backlog.Total()
}
