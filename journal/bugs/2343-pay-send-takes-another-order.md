# 2343. `relay pay --send 500` exits 0 and `paid` for another order, of 5.00

- State: fixed
- Class: B
- Takes: a reused key
- Found by: an independent trial
- Tests: `TestAWaitingOrderIsListedAndOwnsItsKey`, `TestCommandsForPeople`

**How it showed.** This is finding F43, on the unchanged programs of 4ac16274. `relay pay --send 500` exits 0 and `paid` for another order, of 5.00.

**Cause.** The command makes a new deadline and limit at each run, so it could not send the same order again. It compared its order with the first one's *payment*, which shows only part of an order, and less while it waits.

**The fix.** The wallet compares. `POST /v1/repeats` takes an order, fills each limit that it leaves out from the key's first order, and compares the two as any repeat is compared. It starts nothing.
So another `--name`, `--parties` or `--max-cost` under a used key is now `key_reused` too, where it got the first payment and a note.

**What was not chosen.** Our first plan was to show the first order, and have the command send that again. That would show party data to a token that may only pay, and a read would have become a write.

**Cost.** One new call, in place of the read that the command made.
