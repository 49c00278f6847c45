# 2562. Beside one voter with followers, a connector with a standby takes too short a gap

- State: fixed
- Class: E
- Takes: a ledger with one voter and a follower
- Found by: an independent trial
- Tests: `TestFollowersDoNotShortenTheGapBesideOneVoter`

**How it showed.** The gap was 5.35 s, where a lone replica needs 7.25 s ([bug 1882](1882-short-gap-beside-a-lone-replica.md)). No loss was shown.

**Cause.** The connector counted the directory's replicas, which does not say who votes.

**The fix.** A leader says in `Leading` that it is the only voter, and connectors follow that as they do a fragile ledger.

**Cost.** One field in that message.
