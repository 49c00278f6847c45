# 2414. A replica that replays its log after an unfinished copy may apply a repeat differently from its peers

- State: fixed
- Class: A
- Takes: rare (after a restore)
- Found by: a review
- Tests: `TestAnUnfinishedCopyDoesNotHideTheFirstRecordOfASlotThatIsFilledAgain`

**How it showed.** This is item K14 of a review, which took it from [the journal](../reconciling.md#what-is-weak). A replica with an unfinished copy was said to miss the first record of a slot that a restore had filled again.

**It does not happen.** Records are [appended](../../docs/formats.md#segments), and none is written over. A copy's go into segments of their own, and `Find` looks no further than the replica has applied.
The test gives a replica a copy that has the slot's second record, and finds only what its own log has made: at once, after a restart, and after a replay. No code was changed for it.
