# 462. Bug 340 comes back if the connector changed its key just before the outage

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestASavedListingOutlastsAChangeOfKey`

**How it showed.** The only connector with an atomic route changed its key. Within a minute it went down and every wallet restarted, as in [bug 340](340-auto-forgets-atomic-route.md). Half a minute later an `auto` order was paid in universal mode, in 3 runs of 3 on real processes.

**Cause.** A listing that differed only in its key waited a minute to be saved. The saved one was signed with a key that was no longer current, so a starting wallet dropped it. It would do the same if the key was revoked while the connector was down.

**The fix.** A wallet takes its own saved listing under any key that the connector's entry lists, just as it would have kept it had it stayed up. It also saves a listing under a new key within about a second, because other wallets take hearsay only under a current key.

**What it costs.** One more write for each change of key. A wallet that has lost its disk still cannot learn a listing from the others if its key has been revoked, and the connector has signed none since.

**The tests.** Both halves of the test fail without the fix. The case that first showed the bug was rerun once with a stolen key, and every quote was atomic.
