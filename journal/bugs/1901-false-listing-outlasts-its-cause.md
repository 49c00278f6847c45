# 1901. A listing that is dated ahead, or is a thief's, hides a sleeping connector even after the revocation

- State: fixed
- Class: B
- Takes: a wrong clock or a stolen key, in a network of more than 384 connectors and wallets
- Found by: an independent check
- Tests: `TestAFalseListingDoesNotHideASleepingConnectorForGood`

**How it showed.** In the simulator, a wallet was shown listings with no pairs, which were dated a day ahead or signed with keys that were then revoked. Its next payment cost 122, in place of 104.

**Cause.** Hearsay replaces a listing only with one of a later date, and no payment wakes a connector that offers nothing. Only a visit at random would have put it right.

**The fix.** A peer whose listing is under a revoked key, or is dated over 5 s ahead, is woken and speaks for itself. So a wallet whose own clock is that far behind links to more peers.

**What remains.** Once a wrong date has passed, a hostile wallet can show that listing again, and it stands until its lister issues another or is woken. That is [6340](6340-a-replayed-listing-hides-a-cheap-connector.md).
