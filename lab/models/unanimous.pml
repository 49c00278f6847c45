/*
 * One payment before a committee, with both ways to a certificate: the log's
 * count to f+1, and every member's signature in one epoch.
 *
 * The receiver has signed both an acceptance and a decline, so a member may
 * observe either. The two are alike, so only a seal for YES is followed, and the
 * log must never decide NO beside it. A liar needs no process: it has signed
 * everything, for every epoch. Epochs need no numbers: the adversary picks the
 * one in which to try for the seal. So restarts and rejoins are unbounded.
 */
#ifndef F
#define F 1
#endif
#ifndef LIARS
#define LIARS 0
#endif
#ifndef LOSSES
#define LOSSES (F - LIARS) /* Members with an old or empty disk, at any one time. */
#endif
#define HONEST (3 * F + 1 - LIARS)
#ifndef SHAKY
#define SHAKY HONEST /* How many of the members ever restart. */
#endif
#ifndef FLUSHES
#define FLUSHES (2 * F)
#endif

#define NONE 0
#define YES 1
#define NO 2
#define HAS(set, j) (set >> j & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define ALL ((1 << HONEST) - 1)

/* The log. */
byte verdict;
byte counted[3];      /* The set of members whose first observation was YES, or NO. */
byte flushes[HONEST]; /* The set of members that have flushed since this one rejoined. */
#define COUNTED(m) (HAS(counted[YES], m) * YES + HAS(counted[NO], m) * NO)

/* The members. Most of these are sets. */
byte down, waiting, lost, synced;
byte observed[HONEST];
byte published[HONEST]; /* Its observations in flight that the log would still accept. */
#define READY(m) (!HAS((down | waiting), m))

byte yetToSign; /* Members still in the chosen epoch, whose signatures the seal lacks. */
bool sealed;
bool calm; /* The faults have stopped, and the liars have fallen silent. */

/* The rules, each beside its broken variant. */
#ifdef SIGN_BEFORE_SYNC
#define DURABLE(m) true
#else
#define DURABLE(m) (HAS(synced, m) || COUNTED(m))
#endif
#ifdef SEAL_WITHOUT_EPOCH
#define SEEN_REJOIN(m, w) true
#else /* While m can still sign in the chosen epoch, it has not flushed for a later one. */
#define SEEN_REJOIN(m, w) (!HAS(yetToSign, m) || HAS(yetToSign, w))
#endif
#ifdef FLUSH_ONLY_WHEN_READY
#define MAY_FLUSH(m) READY(m)
#else
#define MAY_FLUSH(m) (!HAS(down, m))
#endif
#if defined(FLUSH_OVERTAKES)
#define IN_LOG(m) true
#elif defined(FLUSH_SKIPS_SEALED)
#define IN_LOG(m) (!observed[m] || COUNTED(m) || verdict || sealed)
#else /* It waits only for what it has signed. If the seal can no longer be made, it is taken to wait for nothing. */
#define IN_LOG(m) (!observed[m] || COUNTED(m) || verdict || HAS(yetToSign, m) || !yetToSign && !sealed)
#endif

/* Members sign, publish and flush as soon as they may, which is the worst case. */
hidden byte j, w;
inline settle() {
	for (j : 0 .. HONEST - 1) {
		if
		:: HAS(yetToSign, j) && READY(j) && observed[j] == YES && DURABLE(j) ->
			yetToSign = yetToSign & ~(1 << j); sealed = sealed || !yetToSign
		:: else
		fi
	};
	for (j : 0 .. HONEST - 1) {
		for (w : 0 .. HONEST - 1) {
			flushes[w] = flushes[w] | (w != j && HAS(waiting, w) && MAY_FLUSH(j) && SEEN_REJOIN(j, w) && IN_LOG(j)) << j
		};
		published[j] = (verdict || COUNTED(j) -> NONE : published[j])
	};
	assert(!(sealed && verdict == NO))
}

#define m _pid
inline observe(v) { observed[m] = v; published[m] = published[m] | v; settle() }
inline decide(v) { verdict = v; counted[YES] = 0; counted[NO] = 0; settle() }

inline count(v) {
	counted[v] = counted[v] | 1 << m;
	if :: SIZE(counted[v]) > F -> decide(v) :: else -> settle() fi
}

inline restart() {
	down = down | 1 << m; waiting = waiting & ~(1 << m); flushes[m] = 0;
	observed[m] = (HAS(synced, m) -> observed[m] : NONE);
	yetToSign = (HAS(yetToSign, m) -> 0 : yetToSign); settle()
}

/* An old disk may hold any observation. */
inline lose(v) {
	lost = lost | 1 << m; observed[m] = v;
	synced = synced & ~(1 << m) | (v != NONE) << m; restart()
}

active [HONEST] proctype member() {
#define MAY_LOSE (!calm && m < SHAKY && SIZE((lost | 1 << m)) <= LOSSES)
end:
	do
	/* A NO from a member that never restarts would rule out the seal, so it is left out. */
	:: d_step { READY(m) && !observed[m] -> observe(YES) }
	:: d_step { READY(m) && !observed[m] && m < SHAKY -> observe(NO) }
	:: d_step { READY(m) && observed[m] && !HAS(synced, m) -> synced = synced | 1 << m; settle() }
	:: d_step { published[m] & YES -> count(YES) }
	:: d_step { published[m] & NO -> count(NO) }

	:: d_step { !calm && m < SHAKY && !HAS(down, m) -> restart() }
	:: d_step { MAY_LOSE -> lose(NONE) }
	:: d_step { MAY_LOSE -> lose(YES) }
	:: d_step { MAY_LOSE -> lose(NO) }

	/* Rejoin. From here on the log refuses what the member published before. */
	:: d_step { HAS(down, m) -> down = down & ~(1 << m); waiting = waiting | 1 << m;
#ifndef COUNT_STALE_OBSERVATIONS
		published[m] = NONE;
#endif
		observe(observed[m]) }

	/* Catch up. What the log says outranks what the disk says. */
	:: d_step { HAS(waiting, m) && SIZE(flushes[m]) + LIARS * !calm >= FLUSHES ->
		waiting = waiting & ~(1 << m); lost = lost & ~(1 << m); flushes[m] = 0;
#ifndef IGNORE_OWN_IN_LOG
		observed[m] = (COUNTED(m) -> COUNTED(m) : observed[m]);
#endif
#ifndef IGNORE_VERDICT
		observed[m] = (verdict -> verdict : observed[m]);
#endif
		settle() }
	od
}

/* The liars' observations are counted at the moment when they tip the scale. */
#define TIPS(v) (!verdict && SIZE(counted[v]) + LIARS > F)

active proctype adversary() {
	do
	/* Choose an epoch, or give up on it. */
	:: d_step { !sealed && !yetToSign && !down -> yetToSign = ALL; settle() }
	:: d_step { yetToSign -> yetToSign = 0; settle() }
	:: d_step { TIPS(YES) || sealed && !verdict -> decide(YES) } /* The seal itself may go into the log. */
	:: d_step { TIPS(NO) -> decide(NO) }
	/* Flushes in flight may have died with their authors. */
	:: d_step { !yetToSign -> calm = true; for (j : 0 .. HONEST - 1) { flushes[j] = 0 }; settle() }; break
	od;
	timeout -> assert(!down && !waiting && verdict)
}
