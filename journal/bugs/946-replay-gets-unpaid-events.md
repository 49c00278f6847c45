# 946. A customer whose streams are replaying gets events without paying, and slows its wallet

- State: fixed
- Class: E
- Takes: hostile customers
- Found by: a tester of the fix of bug 945
- Tests: `TestAReplayGetsNoEventsThatAreNotPaidFor`

**How it shows.** A customer with 3,000 ended payments opens 60 streams from cursor 0, and a second one sends it dust as fast as its token allows.
In 25 s, on real processes, the streams were given 1.7 million events, and the token could have paid for 270,000.
The other customers' payments took a median of 55 to 68 ms, and 0.8 s at worst. With the same streams opened at the present, they took 10 ms, and 0.24 s at worst.
On busy cores the slowest took 1.2 s. None failed. bd3c8e13 does the same. With its own orders alone, the customer got 344,000 events.

**Promises broken.** P51 and P52. The wallet's guide also says that an event costs a unit.

**Cause.** `replay` in `wallet/api/events.go` charges for its pages alone. Meanwhile `attend` encodes all the feed's news that is not an outcome, and the outcomes are encoded at the end. Neither is charged for.
The deeper a token is in debt, the longer its streams wait for their pages, and so the longer they get news for nothing.

**The fix.** Every event is paid for before it is encoded, whether it is live, news during a replay, or from a page. Events have an allowance of their own. So they never wait for pages of history, which was [bug 68](068-offers-wait-for-history.md), and a token gets 10,000 a second however many streams it has.

**The test** counts the events that 60 replaying streams get, against the token's allowance. It needs a machine that can write well over 10,000 a second.

**The first fix missed one path.** A stream begins with the offers that are waiting, and those cost only the quarter of a unit that a list does. A stream whose call had waited until there were thousands got them nearly free.
On busy cores the test failed in 3 runs of 8, which were just those in which a stream had begun with offers. They are now paid for like any other event, and the unchanged test passed 16 runs of 16.
