# 602. Several `relay status` commands at once call healthy replicas down

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestStatusesAtOnceCallNoHealthyReplicaDown`

**How it showed.** With eight at once, 83 of 480 showed a healthy replica as `down`.

**Cause.** All link with one key, and a replica keeps one link for each member. It is a sibling of [bug 91](091-two-commands-at-once.md).

**The fix.** They take turns by the same lock on the key file. The time that a replica has to answer begins with the turn.

**What it costs.** They run one after another, for up to 2 s each while a replica is paused. One that is itself paused holds the others up until their `--timeout`.

**The tests.** The test fails without the fix. On real processes, 0 of 480 were wrong.
