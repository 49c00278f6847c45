# 2361. A winding up by three of four notaries gets no successor, and no atomic payment is paid

- State: fixed
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: `TestACommitteeThatAQuorumHasWoundUpGetsASuccessor`

**How it showed.** This is finding F61, on the unchanged programs of 4ac16274. Three of four operators wound a committee up. No successor was founded, every atomic order was refused, and the fourth member logged nothing.

**Cause.** The fourth took the successor for a twin of a committee that it believed to be alive.

**The fix.** It is now told, as for [2314](2314-lost-disk-after-wind-up.md). It counts the committee as ended, warns its operator, and signs the successor's founding. One member's word changes nothing, since that may be a lie.
