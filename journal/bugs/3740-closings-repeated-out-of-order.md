# 3740. Lost closings of a pooled account that are repeated out of order name the wrong holder for good

- State: open
- Class: A
- Takes: a restore that loses two keyed closings of one pooled account, and a provider that repeats them out of order, against the guide
- Found by: a review
- Tests: `TestLostClosingsThatWereRepeatedOutOfOrderCanBeMended`

**How it shows.** An account is closed with the key `one`, and later with `two`. After the restore the provider repeats `two` and then `one`. It sees the slip, and repeats both in order before it confirms `freezes`, but that changes nothing.
The present holder is then shown the last holder's payment as its own, and is paid a return of it. Its own key is refused as `already_debited`, and a return of its own payment as `holder_in_doubt`.
[The guide](../../docs/guides/bank.md#close-an-account) asks for the right order. It also says that a wrong name can be mended until the confirmation, which is true only of a mistyped key.

**Cause.** The last closing to be carried out names the holder. A key closes an account once, so `findClosings` takes each later call for a repeat. Nothing that survives the restore records the order of keyed closings: the core is told only of those with no key.

**What to do meanwhile.** Close the account once more, with a new key and `--lost`, before confirming. By reading, neither holder's payments then count as the present one's, so that their returns are refunded.

**The most promising fix.** Have the core remember each keyed closing, by a mark that its holder has ended, as it remembers the numbers of those with no key. A lost closing whose holder the core knows to have ended then never replaces one that has not, and the order no longer matters. It has not been tried.
