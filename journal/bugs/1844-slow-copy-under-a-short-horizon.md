# 1844. Under a horizon of seconds and a slow disk, an empty replica took 40 s to come back, and refunds were late

- State: open
- Class: E
- Family: overload
- Takes: a horizon of seconds, and an overloaded machine
- Found by: the trial of membership
- Tests: `TestAnEmptyReplicaSoonComesBackUnderAShortHorizon`

**How it shows.** In `lab/check/run.py --seed 2 --members --horizon 3`, on a machine whose load was about 200, two empty replicas of different ledgers took 24 and 37 s to copy a few thousand records. One broke `recovers`.
In the same half minute 45 atomic refunds took over 2 s, and broke `refunds_are_prompt`. Nothing was lost.

**Cause.** Not proved. Both copies ended within 7 ms of each other, just as all the archives took a burst of files, and each new file had been taking 50 to 250 ms. So the shared disk was probably slow. Such a horizon makes many tiny segments, and a copy syncs each of them several times.

**A way to fix it.** Not tried. A copy could close its segments by size alone. The check could time the disk, as it does messages.
