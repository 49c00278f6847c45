# 936. After short outages of a committee, one paused notary can delay refunds by seconds

- State: open
- Class: E
- Takes: ordinary faults, several in quick succession
- Found by: a tester of the core
- Tests: `TestOutagesAreNotTakenForSlowness`

**How it shows.** Ten payments lapse each second. Two notaries of four are paused for 2 s, four times, 50 ms apart. As they wake a third is paused, so a quorum is up from then on.
In 8 trials of 22, a payment whose deadline came after that was refunded 3.6 to 6.1 s late. After one outage of 8 s none of 22 took over 0.4 s. The last release was late in 1 trial of 14.

**Promise broken.** Every hop of an atomic payment is refunded within 2 s of its deadline, while a quorum is up (P45).
The [derived bound](../../docs/notary.md#from-deadline-to-verdict) leaves out a minute after slow votes, but that promise does not.

**Cause.** `tempo` in `comet/tempo.go` times the wait for a quorum that is away as slow voting. Once f+1 proposers' latest rounds have met an outage,
the next proposer is given three times as long, up to 8 s. If that one has just been paused it is not yet taken for absent, and the others wait it out.
The test shows only the stretched timeout, since the order of turns decides whether a whole committee meets it.
