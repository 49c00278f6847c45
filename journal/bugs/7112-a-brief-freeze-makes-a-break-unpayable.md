# 7112. A freeze, though lifted at once, makes an honest connector's break unpayable

- State: fixed
- Class: E
- Takes: a break after a restore, and an operator's freeze of its payer. No release had it.
- Found by: an independent trial
- Tests: `TestAKeyThatHasPaidAgainHasItsConnectorPaidWhateverElseHappens`, `TestAFreezeThatIsLiftedLeavesABreakAsItWas`, `TestAKeyThatHasPaidAgainIsNotChargedTwice`

**How it showed.** A break said that its key had paid again. The operator froze that customer, and lifted the freeze. No `settle` paid the connector any more.

**Cause.** The fix of 5500 had a freeze overwrite the cause of every waiting break. `settle` could then only charge the payer, which a used key forbids. A hop that the wallet alone listed after all had finished met the same refusal with no freeze. `TestAKeyThatHasPaidAgainIsNotChargedTwice` had shown that, and had been changed to avoid it. It has its old body again.

**The fix.** A freeze changes no break that is listed. It only keeps the payer from being charged while it lasts. And if the operator names a break whose key has paid again, the suspense account pays the connector, whatever cause is listed.

**Cost.** A hop that was left before a freeze goes on after it, unless the operator dismisses it.
