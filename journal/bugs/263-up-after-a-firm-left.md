# 263. `relay up` cannot start a network once a firm has left it

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the core
- Tests: `TestANetworkStartsAfterAFirmHasLeft`

**How it showed.** After `relay directory remove N4`, `relay up` ended with "starting N4: the network has no such node".

**Cause.** It started every node of `network.json`, whatever the directory said.

**The fix.** `up`, `status` and the console take only the nodes that the directory still lists.

**What it costs.** Nothing.

**The tests.** The test is the case that first showed it. It failed without the fix, and passed five runs of five with it.
