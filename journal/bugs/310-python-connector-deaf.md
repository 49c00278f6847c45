# 310. The connector in Python never hears a ledger whose leader has dialled it first, and misses its claims

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the full CI
- Tests: `lab/connector/test.py`

**How it showed.** `lab/connector/test.py` failed in CI with "never happened: a claim after a restart". With twelve runs at once, 46 of 48 failed, most before the first quote. The real connector is not affected.

**Cause.** Either end may dial, and a node answers on the connection that it had first. Python cannot ask a caller for its certificate, so the example ignored whatever a ledger said on a connection that it had accepted.
That was rare until a leader began to look for a peer as soon as their link ends ([bug 4](004-idle-connector-cut.md)), and the example's own dials changed their timing ([bug 1](001-dial-passed-on.md)).

**The fix.** The example sends each replica an echo with a secret number, on the link that it has authenticated. A caller that returns the number is that replica, and is then believed.

**What it costs.** One echo for each link.

**The tests.** The test is unchanged. With the fix, 48 of 48 runs passed, twelve at once. Nobody else has yet tried to break it.
