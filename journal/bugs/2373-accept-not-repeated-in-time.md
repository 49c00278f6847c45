# 2373. A saved acceptance is refunded, though the notaries were back 3 s before its deadline

- State: fixed
- Class: E
- Takes: the notaries are cut off or restart
- Found by: an independent trial
- Tests: `TestAnAcceptanceIsRepeatedWhenTheNotariesComeBackBeforeItsDeadline`

**How it showed.** This is finding F73, on the unchanged programs of 4ac16274. A saved acceptance is refunded, though the notaries were back 3 s before its deadline.

**Cause.** Repeats slow to one in 4 s, and a link that came back caused none.

**The fix.** When a link to a notary is made or lost, each answer whose next repeat would be too late is repeated within 100 ms. The others keep their turns, so a notary that returns under load is not flooded.

**Cost.** One pass over the open offers at each such change.
