# 5031. A payment is refunded though its acceptance was confirmed, if that had yet to leave a wallet that dies

- State: fixed
- Class: B
- Takes: a receiver's wallet that has no link to the notaries as it accepts, and is then down until the deadline
- Found by: a review of the fix for G3
- Tests: `TestAnAcceptanceIsNotConfirmedWhileItWaitsForItsLinks`, `TestAnAcceptanceIsConfirmedOnlyOnceItsCommitteeHasReadIt`, `TestAnAcceptanceThatIsSoonPaidCostsNoQuestion`, `TestACallDoesNotWaitForNotariesBeyondItsDeadline`

**How it showed.** This is what [bug 5030](5030-a-batch-confirms-an-acceptance-that-has-not-left.md) had left. All four notaries were killed, the receiver accepted and was told that it had, and its wallet was killed. The notaries were back with 19 s left, and the payment was refunded. No money was lost.

**Cause.** The call returned once the answer was in a message to its committee. A message that waits for a link dies with the process, as does one that its reader drops when the link ends. The answer's row then serves only a wallet that is back by the deadline.

**The fix.** A call with an atomic acceptance also waits until f+1 members have read that, so one of them is honest, and shows it to the rest. As a rule the offer ends first, which is proof enough and costs no message.
If it has not ended after 100 ms and three beats, or the call has 256 acceptances or more, the wallet sends each member an echo. A link keeps its order, so the answer covers all that went before. If the link has ended since an acceptance was sent, only a repeat of that counts.
The call stops waiting at the deadline, when the acceptance can make no difference.

**Other ways.** An acknowledgement of every batch would add a packet from each member to each wallet in every beat. A look at whether the links are up misses a cut that has not been noticed. A refusal after some time would be false, since the wallet has signed and goes on sending.

**Cost.** A call returns with the verdict and not with the row, which under load is about a beat later. While the committee is out of reach it gets no answer until the deadline, and nor do the other items of its batch, though they all go ahead.

**What it does not cover.** A member has read an acceptance before it has synced it, so one is still lost if the wallet and all its readers lose power in that moment, and the wallet stays down until the deadline.
A universal claim is still confirmed once it is with the link to its ledger. Its row goes by the same link, so the call does not return while that is down.

**Why it was missed.** The simulator calls the core, and not the API. `lab/check` does not call an acceptance timely if its wallet then fails.
