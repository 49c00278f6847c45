# 1528. A customer's derived token cannot be revoked alone, and outlives the closing of its account

- State: fixed
- Class: C
- Takes: a leaked token from `GET /v1/accounts/{account}/token`, or a name that is given to a new customer
- Found by: a tester
- Tests: `TestTheTokenOfAClosedAccountDoesNotServeItsNextHolder`

**Cause.** It is a digest of the address under the provider's token. So whoever once had a phone number's account can act for its next holder, as can an Open Payments grant that they left.
Named tokens can be revoked, and a freeze stops a thief meanwhile.

**The fix.** The digest includes a generation, which is a row. `DELETE /v1/accounts/{account}/token` replaces it. So does reopening a closed account, in the same turn that ends the last holder's name, named tokens, keys and grants.
