# 3401. An order that meets two passing obstacles never asks anybody again

- State: fixed
- Class: B
- Takes: a full connector, and a brief outage elsewhere on its route
- Found by: an independent trial
- Tests: `TestAWaitingOrderGoesOnWhenItsCausesHavePassedInAnyMixAndOrder`, `TestAnOrderThatIsRefusedForGoodSaysSoWhateverElseHasPassed`, `TestAnOrderIsPaidSoonAfterItsCausesHaveEndedInAnyOrder`, `TestAnOrderGoesBackToAConnectorThatStalledWhileItsRivalStaysDown`

**How it showed.** One connector was full for 5 s, and the next was paused for 3 s. All 100 orders waited for 28 s, and were then refused because a connector that was up "does not answer". With the fix all 100 were paid within 0.5 s of the room coming free.

**Cause.** An order chose between waiting its turn, pausing and ending by its latest refusal alone, and each kind of wait forgot only its own kind of refusal.

**The fix.** An order keeps one list of what is in its way. It ends only if each route has something that will not pass, and every wait begins by forgetting all that may. [The journal](../what-an-order-waits-for.md) has the other five mixes that went wrong. One of them was the connector's: a payment's own refusals made it `heavy`, so one of over 35% of the free money could wait for ever at an idle connector.

**Cost.** An order that one connector refuses for good now waits for a rival that is down, as it would if that were its only connector.
