# 3740. Lost closings of a pooled account that are repeated out of order name the wrong holder for good

- State: fixed
- Class: A
- Takes: a restore that loses two keyed closings of one pooled account, and a provider that repeats them out of order, against the guide
- Found by: a review
- Tests: `TestLostClosingsThatWereRepeatedOutOfOrderCanBeMended`, `TestTwoLostClosingsGiveTheLastHolderItsOwnPaymentsAlone`

**How it showed.** An account is closed with the key `one`, and later with `two`. After the restore the provider repeats `two` and then `one`. It sees the slip, and repeats both in order before it confirms `freezes`, but that changes nothing.
The present holder is then shown the last holder's payment as its own, and is paid a return of it. Its own key is refused as `already_debited`, and a return of its own payment as `holder_in_doubt`.
[The guide](../../docs/guides/bank.md#close-an-account) asks for the right order. It also says that a wrong name can be mended until the confirmation, which is true only of a mistyped key.

**Cause.** The last closing to be carried out names the holder. A key closes an account once, so `findClosings` takes each later call for a repeat. Nothing that survives the restore records the order of keyed closings: the core is told only of those with no key.

**The fix.** Each closing leaves a mark in the core that its holder has left. After a restore, a closing whose key names a holder who has left is only recorded, unless the present holder has left too. So the last holder stays, whatever the order.
A closing that is called `--lost` leaves no such mark, since the holder that the wallet has then may be a wrong one.

**What was rejected.** The rule could have been that a lost closing never replaces a holder who has not left. But a provider may give `--lost` for a closing that it never made, and the next holder would then get the last one's payments. A key that the core does not know therefore still names a new holder. If it was mistyped, returns are refused as `holder_in_doubt`, and nobody is paid another's money.
