# What an order waits for

**The problem.** An independent trial found 100 orders that met a full connector and a brief outage, and then never asked anybody again ([bug 3401](bugs/3401-a-waiting-order-never-asks-again.md)). Either cause alone only delayed them, and each had its tests. Nothing tested them together.

**The decision.** An order keeps one list of obstacles, each of which is lasting, a stall, a full connector or some other passing refusal. It ends only if every route has a lasting one. Every wait begins by forgetting all that can pass. A connector no longer counts a payment's own refusals against it while its corridor is empty.

Two new tests play the mixes. One scripts a route's two connectors and its receiver's wallet, with each way of being unwell at three times, and both orders of their answers. The other runs real nodes in the simulator, and begins and ends two or three of seven causes in every order, of which it samples the triples.

| Cases that failed | Of | Before | With the list | And the connector's change |
|---|---|---|---|---|
| Scripted, with no rival | 6,656 | 992 | 0 | |
| Scripted, with a rival that is down | 6,656 | 992 | 0 | |
| Scripted, with a rival that stays full | 6,656 | 1,495 | 0 | |
| Scripted, with a rival that refuses for good | 6,656 | 2,326 | 0 | |
| Scripted, where the order must end soon with the true reason | 806 | 372 | 0 | |
| Simulated | 504 | 277 | 262 | 0 |

## What went wrong

The old code had four lists and a field for the latest failure. That field chose between waiting one's turn, pausing and ending.

| The mix | What happened |
|---|---|
| Full, and then an outage | It paused, and a pause did not forget who was full. So it asked nobody until its deadline. |
| An outage, and then full | It could not wait its turn on a broken route, and the latest refusal was not one to pause for. It was refused. |
| One connector away, and a rival full | It waited its turn at the rival, and a turn did not forget who was away. |
| One connector down, and a rival too small | It was refused at once, for the rival's reason. |
| One connector stalled, and a rival down | It went back to a staller only if it had no other hope, so it waited for the rival alone. |
| Full, for a payment of over 35% of the money | The connector's record of refusals made the sender `heavy`, and each new proposal renewed that record. |

## Options

- **Forget the full connectors at each pause.** That is one line, and by reading it ends the first mix alone. It was not measured.
- **Forget everything at each wait.** A connector that has stalled or refused for good would be asked again and again, and a cheat with the best price could use up an order's attempts.
- **Pardon a staller at any wait.** A rival that is full for a moment would then send the order back to a cheat, which holds the sender's money for seconds. So a staller first serves the penalty that it has anyway, unless there is no other hope.
- **Have a waiting payment's proposals say that they are repeats,** so that the connector does not record them. A griefer's wallet could say so too. The record of refusals never restrained an attacker in an empty corridor, since one that avoids being refused has no record.

## Wrong guesses

- The scripted test passed all 26,624 cases while 262 of the simulated ones still failed. Its stand-in for a connector had room as soon as the other payments had gone, and the real one did not.
- The first list still gave the latest refusal as the reason. In 28 cases that blamed a full connector, though another on the same route had refused for good.
