/*
 * Raft, with replicas that come back with an old or empty disk.
 *
 * Each leader writes one entry, so a log is the set of its entries' terms, and
 * of two logs the greater number is the better by Raft's rule. Appends stay in
 * flight for ever, and a vote or an acknowledgement counts even after its author
 * has lost its disk. A request for a vote ends with its author's life, as links
 * deliver nothing from a peer's old life after something from its new one.
 */
#define N 3
#ifndef TERMS
#define TERMS 2 /* At most 3. */
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* Of one replica with any disk, or of all at once. */
#endif
#ifndef ANSWERS
#define ANSWERS (N - 1)
#endif

#define HAS(set, j) (set >> j & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2))
#define MAJORITY(set) (2 * SIZE(set) > N)
#define MAX(a, b) (a > b -> a : b)
#define UPTO(l, t) (l & (2 << t) - 1)
#define CONTAINS(l, prefix) ((l & prefix) == prefix)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define STARTING 3
byte role[N], term[N], log[N];
bool voted[N];

/* In flight. */
byte written[TERMS + 1]; /* The log of each term's leader. */
byte backers[N];         /* Who has voted for this candidate, or acknowledged this leader's entry. */

/* What a starting replica has learnt. */
byte heard[N], best[N];

byte elected, committed; /* The terms that had a leader, and the longest log confirmed to a client. */
byte lost, restarts;
bool calm; /* The faults have stopped, and so has Raft: recovery must need no leader. */

inline become(r, next) { role[r] = next; backers[r] = (next == CANDIDATE || next == LEADER) << r }

inline adopt(t) {
	if
	:: t > term[r] -> become(r, (role[r] == STARTING -> STARTING : FOLLOWER)); term[r] = t; voted[r] = false
	:: else
	fi
}

inline forget(r) { heard[r] = 0; best[r] = 0 }

inline restart(r) { become(r, STARTING); voted[r] = false; forget(r) }

hidden byte j;
#define BEGUN (term[0] || restarts) /* The replicas are alike, so replica 0 stands first. */
#define MAY_RESTART (!calm && BEGUN && restarts < RESTARTS)
#define RUNNING (!calm && role[r] != STARTING)
#define EACH_PEER(step) :: step(0) :: step(1) :: step(2)

#ifdef VOTE_WHILE_STARTING
#define MAY_VOTE (!calm)
#else
#define MAY_VOTE RUNNING
#endif
inline vote(p) {
	d_step { MAY_VOTE && p != r && role[p] == CANDIDATE && log[p] >= log[r] &&
		(term[p] > term[r] || term[p] == term[r] && !voted[r]) ->
		adopt(term[p]); voted[r] = true; backers[p] = backers[p] | 1 << r }
}

#define LEADS(r, t) (role[r] == LEADER && term[r] == t)

/* An append brings the leader's log as far as one of its entries. */
inline append(t, upTo) {
	d_step { RUNNING && t <= TERMS && t >= term[r] && !LEADS(r, t) && HAS(written[t], upTo) ->
		adopt(t); become(r, FOLLOWER);
		log[r] = (CONTAINS(log[r], UPTO(written[t], upTo)) -> log[r] : UPTO(written[t], upTo));
		for (j : 0 .. N - 1) { backers[j] = backers[j] | (t == upTo && LEADS(j, t)) << r }; skip }
}

#ifdef SILENT_WHILE_STARTING
#define ANSWERING(p) (role[p] != STARTING)
#else
#define ANSWERING(p) true
#endif
inline ask(p) {
	d_step { role[r] == STARTING && p != r && !HAS(heard[r], p) && ANSWERING(p) ->
		heard[r] = heard[r] | 1 << p;
#ifndef ANSWER_BEFORE_SYNC
		log[p] = (role[p] == LEADER -> MAX(log[p], written[term[p]]) : log[p]);
#endif
#ifndef KEEP_OWN_TERM
		adopt(term[p]);
#endif
		best[r] = MAX(best[r], log[p]) }
}

/* A copy may stop at any entry, and its source may have changed since it answered. */
#define SURVEYED (role[r] == STARTING && SIZE(heard[r]) >= ANSWERS)
#if defined(NO_COPY)
#define GOOD_SOURCE(p) false
#elif defined(COPY_WORSE)
#define GOOD_SOURCE(p) true
#else
#define GOOD_SOURCE(p) (log[p] >= best[r])
#endif
inline copy(p, upTo) {
	d_step { SURVEYED && log[r] < best[r] && GOOD_SOURCE(p) &&
		HAS(log[p], upTo) && !CONTAINS(log[r], UPTO(log[p], upTo)) ->
		adopt(term[p]); log[r] = UPTO(log[p], upTo);
		assert(CONTAINS(log[0], committed) || CONTAINS(log[1], committed) || CONTAINS(log[2], committed)) }
}
#define COPY(p) copy(p, 1) :: copy(p, 2) :: copy(p, 3)

/* An old disk may hold any log that a leader wrote in the replica's past. */
inline lose(t) {
	d_step { MAY_RESTART && !MAJORITY((lost | 1 << r)) && t <= term[r] && (t == 0 || written[t]) ->
		restart(r); restarts++; lost = lost | 1 << r; term[r] = t; log[r] = written[t] }
}

active [N] proctype replica() {
	byte r = _pid;
end:
	do
	/* Elections. A term has one leader, who holds all that was committed in earlier terms. */
	:: d_step { RUNNING && role[r] != LEADER && term[r] < TERMS && (BEGUN || r == 0) ->
		term[r]++; voted[r] = true; become(r, CANDIDATE) }
	EACH_PEER(vote)
	:: d_step { RUNNING && role[r] == CANDIDATE && MAJORITY(backers[r]) ->
		assert(!HAS(elected, term[r]));
		assert(CONTAINS(log[r], committed) || committed >> term[r]);
		elected = elected | 1 << term[r]; become(r, LEADER) }

	/* The leader sends its entry first, and syncs it later. */
	:: d_step { RUNNING && role[r] == LEADER && !written[term[r]] -> written[term[r]] = log[r] | 1 << term[r] }
	:: d_step { RUNNING && role[r] == LEADER && written[term[r]] > log[r] -> log[r] = written[term[r]] }
	:: append(1, 1) :: append(2, 1) :: append(2, 2) :: append(3, 1) :: append(3, 2) :: append(3, 3)
#ifdef COMMIT_BEFORE_SYNC
#define SYNCED true
#else
#define SYNCED (log[r] == written[term[r]])
#endif
	:: d_step { RUNNING && role[r] == LEADER && SYNCED && MAJORITY(backers[r]) ->
		assert(CONTAINS(written[term[r]], committed) || CONTAINS(committed, written[term[r]]));
		committed = committed | written[term[r]] }

	/* Restarts. */
	:: lose(0) :: lose(1) :: lose(2) :: lose(3)
	:: d_step { MAY_RESTART -> restarts++; restart(r) }

	/* The restart rule: ask, copy, ask again if the best log has gone, and rejoin with the vote spent. */
	EACH_PEER(ask)
	EACH_PEER(COPY)
#ifndef ASK_ONCE
	:: d_step { SURVEYED && best[r] > MAX(MAX(log[0], log[1]), log[2]) -> forget(r) }
#endif
	:: d_step { SURVEYED && log[r] >= best[r] ->
		role[r] = FOLLOWER; voted[r] = true; lost = lost & ~(1 << r); forget(r) }
	od
}

active proctype adversary() {
end:
	do
	:: d_step { MAY_RESTART -> restarts++; for (j : 0 .. N - 1) { restart(j) }; skip }
	/* Forgetting what no longer matters keeps the rest of the search small. */
	:: d_step { restarts -> calm = true; elected = 0; committed = 0; lost = 0; restarts = 0;
		for (j : 0 .. N - 1) { backers[j] = 0; voted[j] = false };
		for (j : 1 .. TERMS) { written[j] = 0 }; skip }; break
	od;
	timeout -> d_step { for (j : 0 .. N - 1) { assert(role[j] != STARTING) }; skip }
}
