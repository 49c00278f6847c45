# Choosing a route and a committee together

**Problem.** A committee is valid only if every party on the route trusts all its members, so the cheapest route may have
none, and a dearer one may. Each running committee also has a fixed cost.

**Options.**

1. Route first, then intersect trust. Wrong: it refuses payments that a slightly dearer route could carry.
2. Enumerate the sets of trust profiles that share a committee, and route within each. Exponential in the number of
   profiles, and real firms do not come with profile names.
3. Carry trust in the search. A partial route is (cost, hops, notaries still common to all, largest f), and is dropped only
   if another is at least as good on all four.

We built 3. With the same trust everywhere it is ordinary Bellman-Ford. A test compares it with brute force on 2,000 random
graphs with random trust. It is capped at 64 partial routes for each ledger, so that connectors cannot make it slow by
publishing odd trust. It keeps no cache: prices depend on the amount, through fees and rounding.

**Running committees first.** The same search, started from a committee's members, finds the best route under that
committee. If any such route fits the cost limit it wins, even over a cheaper one that needs a new committee. So the sender
may pay a little more than the least possible, never more than it allowed. That turned out to be [bug 463](bugs/463-dearer-connector-for-good.md), and the
wallet now founds the cheaper route's committee.

**Founding without a coordinator.** A committee's ID is the hash of its sorted members and a generation, with no nonce, and
a wallet takes the first 3f+1 willing notaries in order of key. Forty wallets that ask at once ask for the same one. If
it has no charter in 3 s, some member is not cooperating, and the wallet moves one place along the list.

**The mode of `auto` depends on prices and trust alone,** not on who is up or has money. Otherwise a quote could say
atomic and the payment go universal. The independent check found the hole in that: a wallet that starts while a connector is cut
off lacks its prices, and fell back to universal. It now waits, and then refuses, unless the two ends share no committee anyway. The
cost was that one listed connector which was never up stopped that fallback for good. [Wallets now ask each other](attack-review.md#auto-and-a-silent-connector).
