# 1823. Once 256 committees of the same members have retired, a wallet that restarts cannot have the next one founded

- State: fixed
- Class: D
- Takes: some nine months of daily retirements, of committees that the wallet's ledger never used
- Found by: reasoning
- Tests: `TestOneAnswerNamesEveryRetiredCommitteeOfTheSameMembers`

**How it would show.** A notary named at most 256 retired committees in an answer, and a wallet keeps only the last answer. So it would ask for the first and the 257th by turns, for ever.

**The fix.** The answer names them all, which takes 32 bytes for each. The test covers the notary's side alone.

**What remains.** A member that has lost its whole folder takes about 500 retired committees from each of the others at a start, since its limit on their calls drops the rest. It copies no closings of those that it misses until it starts again. That is [bug 6130](6130-a-wiped-notary-misses-retired-committees.md).
