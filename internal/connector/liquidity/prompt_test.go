package liquidity

import (
	"fmt"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func (a *account) prompt(origin, destination string, amount protocol.Amount) Request {
	r := a.stranger(origin, destination, amount)
	r.Prompt = true
	return r
}

// besiegeAll fills many corridors with both kinds of deadline, and returns how much that locked.
func (a *account) besiegeAll() (locked protocol.Amount) {
	for i := range 24 {
		locked += a.fill(func(amount protocol.Amount) Request {
			r := a.stranger(fmt.Sprint("W", i/2), fmt.Sprint("L", i/2), amount)
			r.Wait += time.Duration(i%2) * time.Minute
			return r
		})
	}
	return locked
}

func TestTheReserveFollowsPromptPayments(t *testing.T) {
	for _, c := range []struct {
		paid, after int // After that many seconds.
		least, most protocol.Amount
	}{{0, 0, 0, 20_000}, {100, 0, 25_000, 45_000}, {15_000, 0, 60_000, 70_000}, {30_000, 0, 75_000, 85_000}, {30_000, 61, 0, 20_000}} {
		a := newAccount()
		if c.paid > 0 {
			a.expect(t, true, "a prompt payment", a.prompt("W0", "L0", protocol.Amount(c.paid)))
		}
		a.settle(time.Second, true)
		a.now = a.now.Add(time.Duration(c.after) * time.Second)
		if a.besiegeAll(); a.free < c.least || a.free > c.most {
			t.Errorf("%+v: a wide siege left %d", c, a.free)
		}
		a.expect(t, false, "a payment that may wait", a.stranger("W0", "L0", 1000))
		a.expect(t, true, "a prompt one on that corridor", a.prompt("W0", "L0", 1000))
	}
}

func TestPromptPaymentsThatFailRaiseNoReserve(t *testing.T) {
	a := newAccount()
	a.lock(a.prompt("W", "L", 30_000))
	a.settle(time.Second, false)
	a.expect(t, true, "a large payment that may wait", a.stranger("V", "M", 50_000))
}

func TestACorridorThatStallsLosesThePrivilege(t *testing.T) {
	a := newAccount()
	class := func(origin, destination string) Class { return a.Class(a.now, new(a.prompt(origin, destination, 1))) }
	stall := func(amount protocol.Amount) Request { return a.prompt("W", "hostile", amount) }
	for range 100 {
		a.fill(stall)
		a.settle(time.Second, true)
	}
	if class("W", "hostile") != Prompt {
		t.Fatal("heavy use that is prompt lost the privilege")
	}
	for range 2 {
		a.fill(stall)
		a.settle(10*time.Second, false)
	}
	if class("W", "hostile") != Brief || class("W", "L") != Prompt || class("V", "hostile") != Prompt {
		t.Fatalf("the corridor is %v, its origin's others %v, and its destination's %v", class("W", "hostile"), class("W", "L"), class("V", "hostile"))
	}
	a.expect(t, true, "a payment without the privilege", stall(100))
	if a.settle(10*time.Minute, true); class("W", "hostile") != Prompt {
		t.Error("it was never forgiven")
	}
}

func TestAWalletThatCallsEverythingPromptCannotShutOthersOut(t *testing.T) {
	a := newAccount()
	for i := range 40 {
		a.fill(func(amount protocol.Amount) Request { return a.prompt("hostile", fmt.Sprint("L", i), amount) })
	}
	a.expect(t, true, "another wallet's small prompt payment", a.prompt("W", "L0", 100))
	a.expect(t, true, "a large one", a.prompt("W", "L0", a.free/8))
}

// stallFor has prompt payments take all that they can for an hour, each time until their deadline. It returns what they held on average.
func (a *account) stallFor(origin string, destinations int, meanwhile func()) protocol.Amount {
	const rounds = 120
	held := protocol.Amount(0)
	for round := range rounds {
		for i := range 5 {
			a.fill(func(amount protocol.Amount) Request {
				return a.prompt(origin, fmt.Sprint("L", (5*round+i)%destinations), amount)
			})
		}
		held += a.held[Prompt]
		a.settle(30*time.Second, false)
		meanwhile()
	}
	return held / rounds
}

func TestNamingManyDestinationsGainsAWalletLittleOfTheReserve(t *testing.T) {
	if held := newAccount().stallFor("hostile", 100, func() {}); held > capital/25 {
		t.Errorf("it kept %d of %d idle", held, capital)
	}
}

func TestOneDestinationCannotSpoilAnOriginsOtherCorridors(t *testing.T) {
	a := newAccount()
	a.stallFor("W", 1, func() {
		if a.Class(a.now, new(a.prompt("W", "honest", 1))) != Prompt {
			t.Fatal("the origin has lost the privilege")
		}
	})
}

// A hostile party stalls all that it can for an hour, by every way that it is part of.
func TestAPartyThatStallsSpoilsOnlyItsOwnWays(t *testing.T) {
	for name, hostile := range map[string]func(i int) way{
		"a next hop, to one destination": func(int) way { return way{"W", "hostile", "L"} },
		"a next hop, to many":            func(i int) way { return way{"W", "hostile", fmt.Sprint("L", i%40)} },
		"a destination, by many":         func(i int) way { return way{"W", fmt.Sprint("C", i%40), "hostile"} },
		"another origin, by any":         func(i int) way { return way{"hostile", fmt.Sprint("C", i%41), fmt.Sprint("L", i%40)} },
	} {
		const rounds = 120
		a, held, spoilt := newAccount(), protocol.Amount(0), 0
		by := func(w way, amount protocol.Amount) Request {
			r := a.prompt(w.origin, w.destination, amount)
			r.NextHop = w.nextHop
			return r
		}
		for round := range rounds {
			for i := range 5 {
				a.fill(func(amount protocol.Amount) Request { return by(hostile(5*round+i), amount) })
			}
			held += a.held[Prompt]
			a.settle(30*time.Second, false)
			for _, honest := range []way{{"W", "C0", "L"}, {"W", "C0", "L0"}} {
				if a.Class(a.now, new(by(honest, 1))) != Prompt {
					spoilt++
				}
			}
		}
		if spoilt > 0 || held/rounds > capital/25 {
			t.Errorf("%s: an honest way lacked the privilege %d times, and %d of %d was kept idle", name, spoilt, held/rounds, capital)
		}
	}
}
