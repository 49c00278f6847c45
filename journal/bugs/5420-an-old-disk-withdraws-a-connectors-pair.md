# 5420. An old disk, or a bad bit, withdraws a connector's pair until a person acts

- State: open
- Class: E
- Family: faults
- Takes: a connector's disk from before its price moved by 20%, or one bad bit
- Found by: an independent trial (G42)
- Tests: `TestAnOldDiskWithdrawsNoPair`, `TestABadBitInTheLastRatesWithdrawsNoPair`

**How it shows.** A rate is raised twice by 15%, and the connector comes back with an old copy of its data. It says that it is ready, but every order gets `no_route`, after any number of restarts. One bad bit in `rates.json` does the same. An empty disk does no harm, so deleting that file mends it.

**Cause.** A price that is beyond `price_band` of the last one offered is withheld, to catch a slip of the hand. The last one comes from `rates.json`, which has no checksum and no date.

**The fix to try.** Give the file a checksum, and take a bad one for none. For an old one, ask the ledger's traces of the connector's prices before a pair is withheld.
