# 3820. A receiver's wallet that a surge has made the bottleneck is idle for a third of the time

- State: fixed
- Class: E
- Takes: a surge of four times what one receiving wallet can carry, with the beat at its longest
- Found by: the simulator
- Tests: `TestASurgeIsCarriedAtTheReceiversCapacity`

**How it shows.** The wallet can carry 750 payments a second. In 10 s, 5,000 to 5,900 are paid within a second, and the test wants 6,375. It passed before the beat. With the beat and the earlier credits it paid 3,507.
Every order that is taken is paid, and the rest are refused at once.

**Cause, as far as it is traced.** The wallet settles into a cycle of three beats: it reads some 200 offers, files them with its ledger, and submits their answers, and each step misses a beat by the time that the one before took.
A payment then takes 570 to 690 ms however few are under way. That is over the target of 550 ms, so the credits shrink, and the time does not.

**What was tried.** Targets of 500 to 700 ms, paces of 80 to 125%, and a line of 20 ms in place of 100, on three seeds each. They paid 4,100 to 6,900 within a second, and none passed on all three.

**What to do.** Nothing is lost. A wallet that is often the bottleneck needs more processors.

**Since then.** The test pays 9,457 within a second, with its limits unchanged. We did not find which change cured it. It passes without [the shedding of a surge's first line](../stalls-and-surges.md), and the beat and the cost of a payment both changed meanwhile.
