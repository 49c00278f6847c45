# 7961. A node that is only busy is taken to be on a lossy line

- State: fixed
- Class: E
- Takes: nodes that are short of CPU, on a line that loses nothing
- Found by: a benchmark
- Tests: `TestRepeatsThatWereNotNeededAreNoLoss`

**How it showed.** While `ring-of-two` started on loopback, replicas put off batches for choked lines 113 times. By [the same rule](../full-lines.md), a takeover from such a node waits 4 s longer. No release had this.

**Cause.** A process that answers late leaves its machine to acknowledge late, and TCP then probes with a repeat. Links counted every repeat as a loss. Of 121,205 repeats in several runs, the peer's kernel had reported 120,071 as duplicates.

**The fix.** Those are not counted. We did not count the held batches again.

**Cost.** A repeat that only a lost acknowledgement called for is no longer counted either, so a line that loses packets in one direction is judged by the end that sends into it.
