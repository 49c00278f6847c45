# 2918. `may-stop` lets a leader go though its followers cannot reach each other

- State: fixed
- Class: B
- Takes: a cut between two followers
- Found by: an independent trial
- Tests: `TestALeaderMayNotStopIfItsFollowersCannotReachEachOther`

**How it showed.** The link between two followers had been cut for 12 s. All three replicas were ready, and `relay admin may-stop` exited 0 for the leader. Once that had stopped, the others elected nobody, and no payment was made in 30 s.

**Cause.** Followers do not talk to each other, and each answers only for itself.

**The fix.** Each peer passes the question on to the other voters, which answer the asker. It may stop only once it has an answer by way of every pair.

**Cost.** Two messages for each such pair in a poll. Peers of an earlier release pass nothing on, and are left out of the pairs.
