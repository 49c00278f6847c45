# 3407. A ledger of yen gets two decimal places for good, without a word

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestALedgersScaleIsRightOrIsAskedFor`

**How it showed.** `relay keygen operator --asset JPY` made a ledger that counts hundredths of a yen. Whoever took its smallest unit for a yen, in a rate or in the API, was out by a hundred.

**Cause.** `--scale` had the default 2, whatever the asset.

**The fix.** The default is the currency's own, and the command says what the smallest unit is. Any other asset has none. The library follows the CLDR, which gives no decimals to 24 currencies that have some in ISO 4217, such as TZS and IQD, so those have no default either.
In `network.json` a missing scale meant 0, and is now refused unless that is right. With `--replace`, another asset or scale was passed over, and is now refused.

Of all else that cannot be changed, a firm's name, an asset and a bank's prefixes have no default. A ledger's genesis is empty, its wallet is the one of its name, and an account's owner is that wallet, which the command says.
