# 5160. A price with a slash is read upside down

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial (G16)
- Tests: `TestAPriceIsReadExactlyAndOnlyOneWayUp`

**How it showed.** A feed sent `1.08 EUR/USD`, as currency markets write 1.08 dollars for a euro. The connector sold 108,000 dollars' worth of euros for 92,593. The error of 14% was within its band.

**Cause.** The slash was read as "per".

**The fix.** A price with a slash is refused, in a file, a feed or a report's rate, and the refusal gives both spellings with `per`. We turned down the market's reading, since it would silently turn over the prices of anybody who had meant "per".

**Cost.** A file or a feed that has a slash must be rewritten. The guides never showed one.

**Why it was missed.** The unit test pinned the wrong reading. The simulator, `lab/life` and `lab/check` give rates as fractions, and the audit cannot know what price was meant.
