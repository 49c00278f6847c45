# 936. After a dozen short outages of a committee, one paused notary can delay refunds by seconds

- State: open
- Class: E
- Family: overload
- Takes: ordinary faults, many in quick succession
- Found by: a tester of the core
- Tests: `TestAPausedProposerIsNotWaitedForLongAfterADozenOutages`

**How it showed.** Ten payments lapse each second. Two notaries of four are paused for 2 s, four times, 50 ms apart. As they wake a third is paused, so a quorum is up from then on.
In 8 trials of 22, a payment whose deadline came after that was refunded 3.6 to 6.1 s late. After one outage of 8 s none of 22 took over 0.4 s. The last release was late in 1 trial of 14.

**Promise broken.** Every hop of an atomic payment is refunded within 2 s of its deadline, while a quorum is up (P45).
The [derived bound](../../docs/notary.md#from-deadline-to-verdict) leaves out a minute after slow votes, but that promise does not.

**Cause.** `tempo` in `comet/tempo.go` times the wait for a quorum that is away as slow voting. Once f+1 proposers' latest rounds have met an outage,
the next proposer is given three times as long, up to 8 s. If that one has just been paused it is not yet taken for absent, and the others wait it out.

**What is fixed.** Slow votes alone now earn a proposer only 375 ms. It gets more as proposals too keep members waiting: three times the (f+1)-th longest such wait. So each outage can no longer set the timeout, and it takes f+1 spent timeouts to treble it.
On a simulated clock, an entry waited 6.2 s after four outages. It now waits under 1.5 s, in 60 orders and spacings, each run 40 times (`TestAPausedProposerIsNotWaitedForLongAfterOutages`, `TestOutagesAreNotTakenForSlowness`).

**What is left.** After twelve outages, 10 to 50 ms apart, nearly every round has met one, and the timeout has had time to grow. An entry can then still wait over 2 s.

**Not chosen.** To leave out the time for which a quorum was silent would tell the two apart. But a member is silent while it syncs, too, so a committee with slow disks would never learn its tempo. A fixed cap on a height's first round would make every height of such a committee begin with rounds that fail.

**Cost.** A committee that suddenly needs 8 s for a proposal takes three more steps, of f+1 rounds each, to learn that.

**With credits that follow the beat.** Its test still fails, with waits of up to 4.3 s. Credits have no bearing on it.

**At the last check.** It is not closed. Its test failed again in 8 cases, with waits of up to 4.3 s.
