# 2425. Made-up payments with one deadline make a closing that is too large to copy

- State: open
- Class: D
- Takes: hostile member
- Found by: a review
- Tests: `TestAClosingIsBoundedThoughItsPaymentsShareADeadline`

**How it shows.** This is item K25 of a review of 4ac16274. A wallet gives hours of made-up payments one deadline. They all go into one closing, which each member draws in memory. By the estimate in the code, that is 2 GB for the 200 a second that a wallet gets on trust. The test shows only that the closing is not cut.

**Cause.** A closing covers a span of deadlines, and no span is shorter than 65 ms.

**What is fixed.** One over 512 MB could not be copied. That limit now doubles whenever more than f members offer a larger file, as `TestAHugeClosingIsCopiedOnlyIfMoreThanFOfferIt` shows.

**What is left.** No bound on the memory has been tried. To cut within a deadline changes what is sealed, and how a ledger checks an abort. To draw and copy a closing block by block would change no format.
