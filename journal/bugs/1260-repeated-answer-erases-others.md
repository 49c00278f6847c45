# 1260. A repeated answer erases those that were saved with it, and a declined offer is paid

- State: fixed
- Class: A
- Takes: two crashes of a wallet while some offers cannot end, and a repeated call between them
- Found by: the attack on rows
- Tests: `TestARepeatedAnswerDoesNotEraseThoseThatWereSavedWithIt`

**How it showed.** On real processes, with the notaries down, a batch declined two offers and got 200. After a crash its caller repeated the first decline. After another, the second offer was listed again, took an accept, and was paid.

**Cause.** A row of answers was named by its first offer, so a later row with the same first offer replaced it.

**The fix.** A row is named by a hash of all that it holds.
