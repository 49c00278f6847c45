# 116. Ten members that pay themselves dust have nearly all customers' universal payments refused

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestMembersCannotUseUpTheRoomForEverybodysUniversalPayments`, `TestNoCrowdTakesTheCustomersPartOrPassesTheBound`

**How it showed.** Ten members, one after another, each took half of what was left of the room for one period of expiry. A hundred customers then made one universal payment each, and seven got through.

**Cause.** The room's reserve gives each key eight escrows. The wallet is one key, so all its customers shared those eight.

**The fix.** Of the reserve's 2,048 places, 1,280 are kept for the wallet, and its customers share them. The total is still at most 10,240, which the argument for reserved claims assumes.
The rule begins with the entry that [names the wallet](115-guide-ledger-shares-no-room.md), so that all replicas change at the same place in the log.

**What it costs.** The rest of the reserve serves some 96 members who come late, where it served 256. Under such an attack a ledger's customers get 640 universal payments a second between them.
Connectors' hops across the ledger can still be crowded out, which is [bug 352](352-members-crowd-out-hops.md).

**The tests.** Without the fix, "93 of 100 customers are refused their only payment". With it none is. That is the case that first showed the bug, and its set-up has moved into a function that another test shares.
The second test has 400 members and 400 customers take all that they can, in either order.
