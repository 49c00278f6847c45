# 2425. Made-up payments with one deadline make a closing that is too large to copy

- State: fixed
- Class: D
- Takes: hostile member
- Found by: a review
- Tests: `TestAClosingIsBoundedThoughItsPaymentsShareADeadline`, `TestAHugeClosingGoesToTheDiskAsItIsCopied`, `TestAGatheredClosingIsKeptOnlyIfItIsSound`, `TestAHugeClosingIsCopiedOnlyIfMoreThanFOfferIt`

**How it showed.** This is item K25 of a review of 4ac16274. A wallet gives hours of made-up payments one deadline. They all go into one closing, which each member drew in memory. By the estimate in the code, that is 2 GB for the 200 a second that a wallet gets on trust. One over 512 MB could not be copied.

**Cause.** A closing covers a span of deadlines, and no span is shorter than 65 ms. Whatever drew, copied, checked or moved one held all of it.

**The fix.** Nothing holds a large closing whole.

- A member draws from at most 262,144 payments at a time, and reads the pages again for the next part. If there are several parts it keeps only the header, and draws the blocks again as it writes the file. The bytes are the same.
- The limit on a copy doubles whenever more than f members offer a larger file. One over 512 MB goes to the disk as it comes. A smaller one stays in memory until it is checked, so no liar alone can have anything written.
- Checks, moves to the archive and backups read a block or a megabyte at a time.

To cut a closing within a deadline would have changed what is sealed, and how a ledger checks an abort.

**Cost.** No format changes. The time to draw a huge closing grows with the square of its size. To draw and write one of 2,160,000 payments took 60 s and 148 MB of heap, against 10.5 s and 1,208 MB in one part, in one run each on a busy machine. An ordinary closing is one part.
The copying of a file over 512 MB is tested in its steps, and not at full size.
