# 7050. A provider aims the treasury at the connector's own machine

- State: fixed
- Class: C
- Takes: a hostile provider
- Found by: a review
- Tests: `TestAProviderCannotAimTheTreasuryAtItsOwnMachine`

**How it showed.** We found it by reading. The test lists a wallet's API at a loopback address, for a connector whose own address is public, and without the guard the treasury calls it. A `?` at the end of the URL would also have let the provider choose the whole path.

**Cause.** The provider writes its own entry in the directory, and the treasury called whatever that had.

**The fix.** The treasury checks the address that it dials. It calls a loopback one only if the connector is listed at one too, and a private one only if the connector's is not public or `plain_http` is set. Other addresses that are not public, such as link-local ones, need the new setting `private`, which allows all. A URL with a query or a fragment is refused.
We turned down requiring the setting for every private address, as Open Payments does, since that would stop every treasury on a private network.

**Cost.** A connector with a public address and a provider at a private one must set `private = true`. On a private network, a provider can still name any other machine of it, though over plain HTTP only if that is allowed. Calls through the environment's proxy are left to that proxy.
