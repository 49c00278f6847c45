# 1841. An upgraded disk takes its members from a changed entry, and loses confirmed transfers

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: the trial of membership
- Tests: `TestAnUpgradedDiskKeepsItsMembersThoughTheEntryHasChanged`

**How it showed.** A ledger of 701b10d5 confirmed two issues while A/0 was down, and was stopped. The operator made followers of the other two, and started A/0 with the new program. It served alone without those issues, and took one's key again. The others never caught up.

**Cause.** Format 3 has no roster, so a replica guessed that its members were the voters in the entry.

**The fix.** Format 3's digest of the settings covers the replicas' names, and the migration already found which fit it. It now writes them as the roster, and the first leader makes the change like any other.
