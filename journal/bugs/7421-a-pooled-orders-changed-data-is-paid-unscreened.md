# 7421. A pooled order's changed sender data is paid unscreened

- State: fixed
- Class: C
- Takes: a provider changes a sender's data while its reserved order waits
- Found by: an independent trial
- Tests: `TestAReservedOrdersChangedDataIsScreenedAndKeepsTheCores`, `TestAReservedOrderWithChangedDataEndsIfItsCoreDoesNotScreen`, `TestAReservationDoesNotCoverDataThatChangedBeforeARestart`, `TestAKeptOrderHasTheCoresDataAfterARestartUnlessTheProvidersHasChanged`

**How it showed.** A core reserved an order, which then waited for a connector. The provider changed the sender's name to one that the core declines, and the receiver was paid with that name. After a harmless change, the data that the core had given with its yes was dropped.

**Cause.** The fix of 5410 sent such an order back through its checks. For a pooled account that repeats the `reserve`, and by the contract a core answers a repeat with its state, and decides nothing. The test of 5410 saw that the core was asked, and not how. A wallet that restarted had the same hole, and had it before that fix.

**The fix.**

- With `screen = true`, the core is asked with `screen`. Its earlier data stays unless it gives new data.
- Otherwise the contract has no way to ask again, so the order ends unpaid, as `originator_changed`.
- A later process cannot tell whether its reserve is the first. So the ticket has a digest of the provider's data, and the core refuses a reserve with other data, as it does any with another ticket.
- The salt of attached data depends on the provider's row. So a later process can tell that a kept order's data is up to date, and leaves the core's part in it.

We turned down a `screen` after every reserve, which would cost each payment a round trip, and a release and a new reserve, since an ID only moves forward.

**Cost.** Such an order must be made again, with a new key, if the core does not screen or the wallet has restarted since the reserve. So must one with the provider's data that is reserved, and has locked nothing, when its wallet is upgraded from an earlier release. If a crash cut the order's call short, its repeat fails as `key_reused` instead.
