# 299. Another firm's entry can aim a wallet at other paths of the wallet's own private host

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a tester of the fix of bug 83
- Tests: `TestOnlyOurOwnBillsAreExemptFromTheGuardOnFetches`

**How it showed.** By reading. A wallet could list `OUR_API/op/../x` as its `api`, and have us send GET under it. A proxy in front of us that resolves the dots would serve that from outside `/op`.

**Cause.** Every URL that began with our own `/op/` was exempt from the guard on private addresses.

**The fix.** Only the URL of one of our own bills is exempt: one more segment, which starts with an account's name and has no escapes.

**What it costs.** Nothing that we know of.

**The tests.** Without the fix all four crooked paths were fetched from loopback. With it none is, and a bill still is. It was not tried with a real proxy.
