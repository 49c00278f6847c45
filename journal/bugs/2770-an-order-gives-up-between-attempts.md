# 2770. An order between attempts ends long before its deadline

- State: fixed
- Class: E
- Takes: an attempt that is called off, and then a restart of the sender's wallet or an outage at the receiver's end
- Found by: an independent trial
- Tests: `TestAnOrderBetweenAttemptsOutlastsItsWalletsRestart`

**How it showed.** An order was waiting for its only connector when its wallet's standby took over. It ended as `withdrawn`, 87 s before its deadline. Without the takeover it was paid.

**Cause.** There were two. The new process did not know who had stalled the attempt, so when it found no route within reach it took the bare `withdrawn` for a lasting reason. And the receiver's word, which another attempt needs, was awaited for only 4 s. The first guess was that the second explained both.

**The fix.** A withdrawal with no known cause rules out no route. The wait for the receiver's word goes on while its wallet or ledger does not answer, and there is time for another attempt. What that attempt needs is unchanged.

**Cost.** Such an order stays `pending` for longer, with its money back in its account, and asks about once a second.
