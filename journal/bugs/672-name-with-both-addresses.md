# 672. A name that lists both a hung machine and its successor is never followed

- State: fixed
- Class: A
- Takes: ordinary faults
- Found by: a tester of the fixes
- Tests: `TestANameThatListsAHungPeerAndItsSuccessorIsFollowed`, `TestASlowPeerWithTwoAddressesKeepsItsLink`, `TestAnAddressThatHasRefusedIsTriedAgainWhileAnotherHangs`

**How it showed.** A lone replica's name has the addresses of its machine and of a spare. It hangs, and is started on the spare. A standby keeps its link to the hung process, and says that it is ready.
Its connector dies, nobody claims, and that costs 50,000. It showed in 3 runs of 3 on real processes.
And a dial that hung at the first address did not try the second again, so a successor that started a second later was reached only after 9 s.

**Cause.** The fix of [bug 458](458-name-of-a-hung-peer-moves.md) probed nothing while the link's own address was among the name's. That of [bug 581](581-dead-address-hides-successor.md) tried each address once.

**The fix.** The other addresses are probed too. The link ends if another process proves the peer's key there, as the serial number in its certificate shows. So one slow process with two addresses keeps its link.
A process now keeps that number when it makes a certificate for a new entry. While an attempt hangs, a dial tries again the addresses that have failed.

**What it costs.** Up to two probes a second at each other address of a silent peer, and four attempts a second while a dial hangs. No format changes.
A peer of an earlier release takes a new number with each entry. If it has two addresses and falls silent after that, its link is ended once and made again.

**The tests.** The first and the third fail without the fix. The second guards the slow peer. The tester's two cases were rerun once each: the standby was ready within 2 s, and the connector was paid.
