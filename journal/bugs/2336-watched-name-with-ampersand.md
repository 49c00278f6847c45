# 2336. "Smith & Sons" is paid, though both banks' watchlists have it

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAWatchedNameIsFoundHoweverItIsWritten`

**How it showed.** This is finding F36. "Smith & Sons" was on both banks' watchlists, and was paid.

**Cause.** The wallet's request escaped `&`, `<` and `>`, and both examples searched the raw JSON. A name with a quotation mark would have passed even without that.

**The fix.** The request leaves those characters alone. The examples share one search, which decodes the data, and takes no notice of case, accents or punctuation.

**Cost.** None was measured. A payment without party data is not searched.
