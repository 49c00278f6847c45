# 1269. The offers that a stream begins with are not paid for as events, so a token gets more than its allowance

- State: fixed
- Class: E
- Takes: a customer with many offers that opens many streams
- Found by: the attack on rows
- Tests: `TestAReplayGetsNoEventsThatAreNotPaidFor`

**How it showed.** The test failed on a busy machine, with 152,591 events where 91,230 were paid for. With eight copies on four cores it failed 7 times in 16.

**Cause.** A stream that opened late found the offers waiting, and paid for them only as a list, at a quarter of the price and from another allowance.

**The fix.** It pays for them as events too.
