# 5230. A proxy's timeout is told as a refusal, and cash commands hide their key

- State: fixed
- Class: B
- Takes: a proxy whose error pages are JSON, and a lost answer
- Found by: an independent trial (G23)
- Tests: `TestOnlyTheWalletsOwnRefusalSaysThatNothingWasDone`, `TestARefusalAtTheOtherNodeSaysNothingOfATryThatWasUnavailable`, `TestACommandThatMayHaveMovedMoneyShowsItsKey`, `TestTheRepeatOfAnIssueWhoseVolumeIsAwayIsNotCalledRefused`, `TestAPageIsNotToldNoOfAnOrderThatMayHavePaid`, `TestARefusalThatMayPassDoesNotHaveTheStatusOfAFinalOne`

**How it showed.** A proxy answered 504 with `{"code": "gateway_timeout"}` after the money had moved. `relay pay`, `withdraw` and `desk pay` reported a final refusal with no key, and the same command then paid again. `deposit` and `withdraw` hid their key even after `unavailable`.

**Cause.** The client took any JSON with a code for the wallet's refusal, and each caller sorted the codes by hand.

**The fix.** One table in `client/refusals.go` gives each code its class and its status. The client believes a code only under its own status, or under the 422 and 401 that desks and books give. Anything else is no answer.
The wallet, the desk and the book take their statuses from it, and the commands, payrolls, streams, the treasury and the console take their classes. A command shows its key whenever the class is unknown.

The same mistake was in four more places. The client returned the second node's refusal after the first had said `unavailable`. The operator's transfers said "changed nothing" of `too_old` and `archived`, and the console said "Nothing was paid". A trial had seen the first at the repeat of an issue whose volume was away. `relay pay` returned a quote's refusal without looking at its key again.

We turned down calling every unlisted code unknown. Other firms and later releases may give new names, which the API says to take for a plain no, and only we answer those with 422.

**Cost.** A call that meets a takeover is told `unavailable`, in place of the active node's refusal. For commands that was every call, until [7066](7066-commands-get-no-refusal-while-a-node-is-cut-off.md). A book now gives `busy` as 429 and `disk_full` as 503. A proxy that forges one of our codes under its own status is still believed.

**Why it was missed.** The simulator has no HTTP. `lab/life` and `lab/check` lose answers by breaking connections, and choose their own keys. The audit sees two good payments.
