# 2918. `may-stop` lets a leader go though its followers cannot reach each other

- State: open
- Class: B
- Takes: a cut between two followers
- Found by: an independent trial
- Tests: `TestALeaderMayNotStopIfItsFollowersCannotReachEachOther`

**How it shows.** The link between two followers had been cut for 12 s. All three replicas were ready, and `relay admin may-stop` exited 0 for the leader. Once that had stopped, the others elected nobody, and no payment was made in 30 s.

**Cause.** Followers do not talk to each other, and each answers only for itself.

**A way to fix it,** not tried. Have each peer ask the rest before it answers.
