# 755. During a dispute, a backdated revocation passes for the earlier replacement, and a lost key is listed

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestABackdatedRevocationStillCountsAsTheLastReplacement`

**How it showed.** A ledger's operator is replaced from a backup of the offline folder, and that successor is lost. Afterwards the main copy gives the operator in use a new key, with `relay keys change --stolen 24h`.
A revocation of a replica's key is then shown both entries. It lists the operator's lost key, and the one in use is shut out, though every clock is right. It warns, and names the operator.
`relay keys change --stolen` for the operator then puts it right. It was shown with the real commands, and no node running. 7ff0a5e lists the lost key too, and refuses that last command.

**Promise broken.** guides/keys.md: a disputed node "is listed with the key of its last replacement by the clocks".

**Cause.** `Owners.replacedLast`, from the fix of [bug 750](750-two-replacements-list-the-lost-key.md), compares the times of the revocations. That is the time since which a key may have been stolen, and `--stolen` backdates it.

**The fix.** The entry now notes when each replacement was made ([bug 678](678-second-replacement-among-others.md)), and that is what is compared.
