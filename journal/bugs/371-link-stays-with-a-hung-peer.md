# 371. When a node hangs and is moved to a new address, the others go on writing to the old one

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the operator's tools
- Tests: `TestALinkFollowsAPeerThatHasMoved`

**How it showed.** A notary was frozen with its sockets open, and started elsewhere with the same key and a copy of its folder. Its entry got the new address, and everybody reloaded.
When one other notary of the four was then killed, an atomic payment got no verdict in the 20 s that we waited.

**Cause.** `Mesh.SetDirectory` ended a link only if the peer's key had changed. A frozen process's kernel acknowledges data, so the link did not look dead until its buffers were full.
A peer that dials again replaces only a connection that it had dialled itself. So those that had dialled the old process went on sending to it.

**The fix.** A new address ends the link too, whether it comes in an entry or under `[addresses]`.

**What it costs.** A change of address ends healthy links too, once. If it is published before the node has moved, the others cannot dial it until it has. No format changed.

**The tests.** The unit test fails without the fix. On real processes, after restarts that left other notaries as the diallers, the case failed in 3 runs of 3 before the fix, and in none of 3 after. Without those restarts it passed before the fix too, in one run.
