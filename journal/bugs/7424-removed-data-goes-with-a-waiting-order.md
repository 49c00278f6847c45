# 7424. Data that a provider has removed still goes with a waiting order

- State: fixed
- Class: E
- Takes: a provider removes a sender's data while its order waits, with `require` off
- Found by: an independent trial
- Tests: `TestDataThatIsRemovedDoesNotGoWithAWaitingOrder`, `TestAKeptOrderHasTheCoresDataAfterARestartUnlessTheProvidersHasChanged`

**How it showed.** An order waited for a connector, and the provider removed its sender's data, which named the wrong person. The receiver got that data.

**Cause.** An order that was identified again had new data attached, but never had the old taken off. The test of 5410 removed data only with `require` on.

**The fix.** The order goes back to what its customer gave, and is checked again, as after any other change. [7421](7421-a-pooled-orders-changed-data-is-paid-unscreened.md) says how a later process knows that the data is out of date.

**Cost.** None.
