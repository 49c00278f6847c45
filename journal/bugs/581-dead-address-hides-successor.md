# 581. One address of a name that never answers hides the peer at the next

- State: fixed
- Class: A
- Takes: ordinary faults
- Found by: a reader of the fix of bug 459
- Tests: `TestAnAddressThatNeverAnswersDoesNotHideTheSuccessorsOwn`, `TestADialToAHungProcessFollowsItsName`

**How it showed.** A hung peer's name is given two addresses. The first drops packets, and the successor is at the second. The link to the hung process stands, which in [bug 458](458-name-of-a-hung-peer-moves.md) cost a connector its claim.
If a process hangs at the first address instead, the link ends, but no new one is made. Both were shown with real sockets, but not with a payment.

**Cause.** The probe spent all its 2 s on the first address. An ordinary dial had the same fault, since it left the addresses to the standard dialer. That also stops at the first that takes a connection, whoever is there.

**The fix** (link/names.go). Probes and dials go on to a name's next address when an attempt fails, or has taken 250 ms. The first at which the peer's key is proved wins, and only that one is shown the dialler's.
A dial whose attempts hang also looks the name up again, where it used to wait 10 s for the handshake of a hung process.

**What it costs.** A peer that has several addresses, and takes over 250 ms to answer, may begin a handshake at each. A dial that hangs makes four lookups a second. Numeric addresses are dialled as before. No format changes.

**The tests.** Both cases of the first fail without the fix. The second moves the name while a dial hangs. It cannot be run on the old code, whose dials did not use the test's resolver.
