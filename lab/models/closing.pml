/*
 * One payment's verdict, by votes that a ledger adds up itself, by the log, and
 * by absence from a closing, until the committee has forgotten it and retired.
 *
 * The receiver is hostile: it has signed both ways, and shows any member any batch. No member's
 * clock is trusted, so each may observe either way or close at any time. Members lose their disks
 * in turn. One ledger takes any certificate at once, and another is down until the very end.
 * The two verdicts are alike on the fast path, so only its YES is followed.
 */
#define F 1
#ifndef LIARS
#define LIARS 0
#endif
#ifndef LOSSES
#define LOSSES (2 - 2 * LIARS) /* In all, and one at a time. */
#endif
#ifndef VOTES
#define VOTES (3 * F + 1)
#endif
#ifndef CLOSERS
#define CLOSERS (2 * F + 1)
#endif
#define HONEST (3 * F + 1 - LIARS)

#define NONE 0
#define YES 1
#define NO 2
#define HAS(set, j) ((set) >> (j) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3))
#define ADD(set, j) set = set | 1 << (j)
#define DROP(set, j) set = set & ~(1 << (j))

/* The log. Whatever a member has observed in its present life may be counted at any time. */
byte epoch, verdict, yes, no, closers;
bool closed;
byte archive; /* What the closing proves: YES if the payment is in it, and NO if it is not. */
bool forgotten, retired;

/* The members. */
byte observed[HONEST], seen[HONEST]; /* Seen is the epoch that a member is in. */
byte closing;                        /* Those that have said Close. */
byte lost, flushed;
byte voters[LOSSES + 1];

byte certified; /* Every verdict that some certificate has ever proved. */
bool calm;      /* The liar has fallen silent. */
#define LYING (calm -> 0 : LIARS)

#ifdef MIXED_EPOCHS
#define BALLOT(m) voters[0]
#else
#define BALLOT(m) voters[seen[m]]
#endif
#ifdef VOTE_ON_A_ROOT /* It signs the root that the wallet gives it, whatever leaves are under it. */
#define STANDS_BY_YES(m) true
#else
#define STANDS_BY_YES(m) (observed[m] == YES)
#endif
#ifdef CLOSE_UNCOUNTED
#define MAY_CLOSE(m) true
#else
#define MAY_CLOSE(m) (observed[m] != YES || HAS(yes, m) || verdict)
#endif
#ifdef VOTE_AFTER_CLOSE
#define OPEN(m) true
#else
#define OPEN(m) (!HAS(closing, m))
#endif
#ifdef ONLY_OWN_CLOSE_BINDS /* So a member that never said Close may observe afresh what it has forgotten. */
#define BOUND closing
#else
#define BOUND (closed -> (1 << HONEST) - 1 : closing)
#endif
#ifdef FORGET_UNCLOSED
#define MAY_FORGET verdict
#else
#define MAY_FORGET closed
#endif

hidden byte j;

inline certify(v) {
	certified = certified | v;
	assert(certified != (YES | NO)) /* Promise 1. */
}

inline tally(liars) {
	verdict = (SIZE(yes) + (liars == YES) > F -> YES : (SIZE(no) + (liars == NO) > F -> NO : NONE));
	certify(verdict)
}

inline wipe() {
	verdict = NONE; yes = 0; no = 0;
	for (j : 0 .. HONEST - 1) { observed[j] = NONE };
	skip
}

#define me _pid
#define SERVING (!retired && !HAS(lost, me))
#define COUNTING (!verdict && !closed && !HAS(yes | no, me))

/* A member votes as soon as it may, which is the worst case. */
inline vote() {
	BALLOT(me) = BALLOT(me) | (SERVING && OPEN(me) && STANDS_BY_YES(me)) << me;
	certify((SIZE(BALLOT(me)) + LIARS >= VOTES -> YES : NONE))
}

active [HONEST] proctype member() {
end:
	do
	/* A Close binds only its author's votes, so the log may still count a later yes. That costs too many states with two losses. */
	:: d_step { SERVING && !observed[me] && (OPEN(me) || LOSSES < 2) -> observed[me] = YES; vote() }
	/* A NO from a member that keeps its disk would rule out the fast path, unless a liar helps. */
	:: d_step { SERVING && !observed[me] && OPEN(me) && (me < LOSSES || LIARS) -> observed[me] = NO; vote() }
	:: d_step { COUNTING && observed[me] == YES -> ADD(yes, me); tally(NONE) }
	:: d_step { COUNTING && observed[me] == NO -> ADD(no, me); tally(NONE) }

	/* A Close that is not yet counted only restrains its author, so saying it and counting it are one step. */
	:: d_step { SERVING && !closed && !HAS(closers, me) && MAY_CLOSE(me) -> ADD(closing, me); ADD(closers, me) }

	/* Coming back, as in unanimous.pml. The join voids what the log had yet to count. */
	:: d_step { !calm && !retired && me < LOSSES && !lost && epoch < LOSSES -> epoch++; ADD(lost, me);
		observed[me] = NONE; DROP(closing, me); seen[me] = epoch }
	:: d_step { seen[me] != epoch -> seen[me] = epoch; vote() }
	:: d_step { lost && SERVING && seen[me] == epoch && !HAS(flushed, me) && (!observed[me] || !COUNTING) -> ADD(flushed, me) }
	:: d_step { HAS(lost, me) && SIZE(flushed) + LYING >= 2 * F -> lost = 0; flushed = 0;
		observed[me] = (verdict -> verdict : HAS(yes, me) * YES + HAS(no, me) * NO);
#ifndef FORGET_OWN_CLOSE
		closing = closing | HAS(closers, me) << me;
#endif
		closing = closing | closed << me; vote() }
	od
}

active proctype committee() {
end:
	do
	:: d_step { LYING && !verdict && !closed && SIZE(yes) == F -> tally(YES) }
	:: d_step { LYING && !verdict && !closed && SIZE(no) == F -> tally(NO) }
	:: d_step { !closed && SIZE(closers) + LYING >= CLOSERS -> closed = true;
		archive = (verdict == YES -> YES : NO); certify(archive) }
#ifdef ANY_CLOSING /* The payment is absent from the closing of every other range of deadlines. */
	:: d_step { !calm && !(certified & NO) -> certify(NO) }
#endif
	:: d_step { !forgotten && MAY_FORGET -> forgotten = true; closing = BOUND; wipe() }
	:: d_step { !retired && closed && forgotten && !lost -> retired = true }
#ifdef REFOUND /* The old founding is replayed to members that have kept nothing of it. */
	:: d_step { retired && !calm -> retired = false; closed = false; closers = 0; closing = 0; wipe() }
#endif
	od
}

active proctype lateLedger() {
	byte outcome;
#if LIARS
	calm = true;
#endif
	timeout -> d_step {
#if defined(NO_ARCHIVE)
		outcome = verdict;
#elif defined(TOO_OLD_REFUNDS)
		outcome = (verdict -> verdict : NO);
#else
		outcome = (verdict -> verdict : archive);
#endif
		assert(outcome); /* Promise 6. */
		certify(outcome)
	}
}
