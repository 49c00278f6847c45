/*
 * A connector's two nodes, and one ledger that either node's file may lack.
 *
 * An escrow with the short gap is safe while the waiting node watches its ledger, or is not ready: a node that is not ready
 * counts as down, and the gap allows for the loss of one node only. The link between the two may end at any time, unnoticed.
 * An escrow with the gap of a lone node needs no partner, and gap.pml has that one. An active node always takes one of the two kinds.
 */
#define DOWN 0
#define WAITING 1
#define ACTIVE 2

byte role[2];
bool listed[2];  /* Its file has a pair there. */
bool watches[2];
bool covered[2]; /* It believes that the other has the ledger, or will before it is ready. */
bool heard[2];   /* The other has answered it in this spell. */
bool held[2];    /* It has an escrow there with the short gap, made in this spell. */

/* Each link keeps its order, so the latest message stands for all. 1 says that the sender lacks the ledger, and 2 that it has it. */
byte asked[2], told[2];

#ifdef READY_UNTOLD
#define READY(n) (role[n] == WAITING)
#else
#define READY(n) (role[n] == WAITING && heard[n])
#endif
#ifdef NO_GATE
#define MAY_SHORTEN(n) true
#else
#define MAY_SHORTEN(n) covered[n]
#endif
#define SAFE(n) (!held[n] || !READY(1 - n) || watches[1 - n])

inline hangUp() { asked[0] = 0; asked[1] = 0; told[0] = 0; told[1] = 0 }

active [2] proctype node() {
	byte n = _pid;
end:
	do
	/* Its disk may be empty, and its file any. */
	:: d_step { role[n] == DOWN -> role[n] = WAITING; listed[n] = false; watches[n] = false }
	:: d_step { role[n] == DOWN -> role[n] = WAITING; listed[n] = true; watches[n] = true }
	:: d_step { role[n] != DOWN -> role[n] = DOWN; covered[n] = false; heard[n] = false; held[n] = false; hangUp() }
	:: d_step { hangUp() }

	/* The home ledger may choose or depose either at any time. A deposed node keeps what it watched. */
	:: d_step { role[n] == WAITING -> role[n] = ACTIVE; heard[n] = false; hangUp() }
	:: d_step { role[n] == ACTIVE -> role[n] = WAITING; held[n] = false; hangUp() }

	/* A pair may be added. It is dropped only when its payments have ended. */
	:: d_step { role[n] != DOWN && !listed[n] -> listed[n] = true; watches[n] = true }
	:: d_step { role[n] != DOWN && listed[n] && !held[n] -> listed[n] = false }

	:: d_step { role[n] == WAITING && role[1 - n] == ACTIVE -> asked[1 - n] = 1 + watches[n] }
	:: d_step { role[n] == ACTIVE && asked[n] -> covered[n] = covered[n] || asked[n] == 2; asked[n] = 0;
#ifndef COUNT_ON_UNTOLD
		covered[n] = covered[n] && listed[n];
#endif
		told[1 - n] = 1 + listed[n] }
	:: d_step { role[n] == WAITING && told[n] ->
		heard[n] = true; watches[n] = watches[n] || told[n] == 2; covered[n] = covered[n] || told[n] == 2; told[n] = 0 }

	:: d_step { role[n] == ACTIVE && listed[n] && MAY_SHORTEN(n) -> held[n] = true }
	:: d_step { held[n] -> held[n] = false }
	:: assert(SAFE(n))
	od
}
