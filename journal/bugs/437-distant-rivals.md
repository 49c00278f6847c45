# 437. Between replicas that are 400 ms apart, one election in thirty takes up to twice as long as the documents say

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a run of the tests with more seeds
- Tests: `TestDistantRivalsDoNotBothMakeWay`

**How it showed.** `TestReplicasFarApartKeepTheirLeaderAndReplaceIt` failed with `-seeds 150`: a caller waited 4.8 s after a leader was paused. Of 1,000 seeds, 35 were over its limit of 2.8 s, and none with round trips of 200 or 300 ms.

**Cause.** Followers stand 200 ms apart, so at that distance the second stands before it has heard the first. It then makes way. The first held its ground only within two ticks of its latest request, which it repeats after one to three.
So now and then each made way for the other, and ignored the pre-vote that it was given.

**The fix.** The first in turn also holds its ground for 500 ms from when it began to ask (replication/election.go). No seed of the 1,000 is then over the limit, with round trips of 80, 300 or 400 ms.
A first attempt let it take up the pre-vote after making way. That left 8 seeds, by split votes.

**What it costs.** If the first in turn cannot win, and a rival with an equal log needs its pre-vote, the rival may wait up to 300 ms longer. That takes five replicas and a partial cut, and was not measured.

**The tests.** Without the fix the test fails on three seeds of its hundred.
