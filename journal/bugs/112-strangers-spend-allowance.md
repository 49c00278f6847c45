# 112. Three strangers at one wallet use up its allowance at another, so honest Open Payments clients get 503

- State: fixed
- Class: E
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestStrangersCannotSpendAWalletsAllowanceAtAnother`

**How it showed.** Three strangers at wallet A, each within its rate, said that their keys were at wallet B. Honest clients with keys at B then got 503 at A in a quarter of their calls or more.

**Cause.** A fetched keys for every request, all from its one address, and B allows an address 500 calls a second. A's callers shared that with no turns.

**The fix.** A makes at most 400 fetches a second, of keys and bills together, and its callers' addresses take turns (`pacer.go`). A caller that has gone uses none. The limit is not for each host, since a stranger can find many names for one.

**What it costs.** A wallet serves at most 400 calls a second that need a fetch. Wallets that share one outgoing address still share one allowance at another.

**The tests.** The test failed without the fix, and passed five runs of five with it.
