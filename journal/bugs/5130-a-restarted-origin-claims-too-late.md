# 5130. A stalled connector loses a universal payment, though the sender's wallet is back in time

- State: fixed
- Class: A
- Takes: a connector that is stalled for longer than its gap, and a restart of the sender's wallet
- Found by: an independent trial (G13, K8)
- Tests: `TestAnOriginThatIsBackJustBeforeAnExpiryClaimsInTime`, `TestAnOriginClaimsItsOwnHopThoughTheNextIsPastItsExpiry`, `TestASpareThatIsAskedForDuringAStartComesInTime`

**How it showed.** The first of two connectors was paused, and the origin was killed. The receiver accepted, and the second connector claimed. The origin was ready again 11.8 s before its own hop expired, and claimed nothing, so the first connector lost 7,000.
With one connector, an origin that was ready 2.5 s before the expiry was too late as well. [Bug 2406](2406-a-starved-connector-loses.md) had the first case as untraced.

**Causes.** There were three, and each has a test that fails with it alone.

1. The origin dropped the signature once the hop before the last was past its expiry, even if that hop had executed.
2. It waited out its patience three times, about 6 s in all: before its first look, before it asked for the spare, and before it used that. None of those timers knew of an expiry. This is why the attempt on 2406's page failed.
3. A receiver's wallet that was still reading its signatures from its disk ignored a `WantSpare`. The origin asks as soon as their link is back, which is just then. We found this one by reading.

**The fix.** Each hop is claimed if it has not itself expired. An attempt has one more timer, for when half of the gap of the hop before the last is left, or sooner if a round trip and a claim could take longer.
From then on the origin asks for the spare at once, and uses it as it comes. Only a look that it has taken since, and that shows the last hop unpaid, holds it back, since a restore may have undone the payout.
A receiver's wallet remembers which origins asked while it was reading, and then sends them all their spares. The origin's own claims no longer share the bound of 4,096 with connectors' replays, beyond which they were dropped in silence. That last change has no test of its own.

In the trial's two scripts the origin now claims within 0.1 s of being ready. The model of reconciling holds without the rule of cause 1, in all six of its searches of universal mode.

**Not chosen.** We could have claimed only if a look shows that the next hop executed. That needs a link to a ledger that may be silent, just when there is no time.
So if a later connector has lost the payment, an earlier one may now be paid for a hop that was refunded. The sender is then told `paid`, which is true, where it would have been refunded for money that the receiver has.
We could also have shortened the wait between looks. That would add probes, and verdicts on connectors, to every late payment.

**Cost.** A payment that is still held so late costs one `WantSpare`, or two signature checks and its claims. One that goes well costs a timer at most.

**Why our checks missed it.** The promise excepts a stall beyond the bounds, so our checks excuse any loss in one, and cannot tell a connector that could have been saved.
