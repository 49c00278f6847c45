# 442. An order that gets only the error `disk_full` can use up its key

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the ledger
- Tests: `TestAnOrderThatGetsAnErrorForSpaceDoesNotUseUpItsKey`

**How it showed.** The fix of [bug 350](350-full-disk-strands-money.md) brought this. A ledger was short of space, and its wallet had just restarted. An atomic order got 503. Once there was space its key read `refunded`, and the repeat was not paid.

**Promise broken.** An error changes nothing.

**Cause.** The wallet went on voiding the slot of an order that might have sent a `Lock`, so that it could never pass for `refused`. It gave the caller the error all the same.

**The fix.** The wallet does one or the other. If only an earlier process may have locked the order, it gives the error and forgets it: a repeat raises the same doubt again.
If it has sent a `Lock` itself, or has told a batch that the order was taken, it goes on voiding, and callers wait for the final answer.

**What it costs.** Those few callers wait until there is space or they give up, as they would for a ledger that is down.

**Mixed releases.** The tester also saw a wallet of the last release, with new replicas that were short, drop 105 orders that a batch had taken. It does not know the refusal, and cannot be mended from here. [operations.md](../../docs/operations.md#versions) now gives the order of the upgrade.

**The tests.** Both cases fail without the fix. On real processes the key now reads 404, and the repeat is paid.
