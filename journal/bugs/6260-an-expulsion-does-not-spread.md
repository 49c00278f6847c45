# 6260. An expelled firm stays in wherever its expulsion was not installed

- State: open
- Class: C
- Takes: a hostile member, or a thief of the keeper's key
- Found by: a review (K26)
- Tests: `TestAnExpelledFirmIsSoonOutAtEveryMember`

**How it shows.** The keeper expels a firm, and one member installs the new file. In the test, a member that is in touch with that one still lists the firm 20 s later. A firm can also [present its own admission](../newcomers.md) to any node that lacks the expulsion, so a thief of the keeper's key needs no member's help to let its firms in.
A node that had never heard of the firm did refuse it when we tried that, once a peer of that node had the expulsion.

**Cause.** Admissions spread, and expulsions of known members do not. That is on purpose: the keeper could otherwise cut a connector off between its paying out and its claiming.

**The fix to try.** Spread an expulsion as a bar on new business at once, and end the firm's links only when its escrows have settled. Meanwhile, [send the new file to every member](../../docs/guides/keeper.md#expel-a-firm).
