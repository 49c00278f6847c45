# A newcomer presents its own admission

Entries spread over links, but a node refused a link to a firm that it had not heard of. So a newcomer stayed out, in silence, until some member copied the keeper's file by hand.

A dialler now puts its admission and entry in its certificate, but only after a peer has completed a handshake and hung up without a word.

| When the papers are shown | Cost to members | What goes wrong |
|---|---|---|
| In every handshake | An entry's bytes each time, on a claim's path too | Nothing else |
| Until any other firm has answered | The same, after every start | Two newcomers answer each other, and the rest never hear of them. |
| By a new call at a public port | None | It is another port, and another thing to limit. |
| **After a silent refusal** | None | A newcomer's first link takes one more dial. |

The peer checks the keeper's signature first, and all the rest outside its core. So a stranger costs it one signature more than before, within its host's limit on handshakes.
The same count tells a node that it is being refused, which it logs and shows in its status. A notary dials nobody until it is used, so a node that has met no other firm asks a few members for news every 2 s.

**What it gives up.** A thief of the keeper's key used to need one member to let its firms in, and now needs none. An admission that the keeper regrets is good at every node that lacks the expulsion.
