# 5380. A provider's answer fills the connector's memory

- State: fixed
- Class: C
- Takes: a hostile provider
- Found by: an independent trial (G38)
- Tests: `TestAProvidersAnswerIsBounded`

**How it showed.** A gzipped answer of 511 KB to the treasury's sweep took a connector beyond 1 GB.

**Cause.** The treasury called another firm with a client that was made for one's own wallet, and that reads and unpacks whatever comes.

**The fix.** The treasury asks for no compression, and takes at most 64 KB of headers and 4 MB of body. It also takes at most 100,000 commas, since a list of empty objects decodes to a hundred times its text. It cuts a provider's messages to 1,000 characters, and any client reads at most 1 MB of a refusal.

**Cost.** Pages of the treasury's history come uncompressed.
