/*
 * A committee over a log that forks at will.
 *
 * The log is a tree of blocks, numbered as they are made. The adversary may add a block
 * anywhere, with any of the entries that were ever signed, and show a member any branch.
 * Every block stands for a page. A signature is never lost, and a liar needs no process:
 * it has signed everything. Members sign, flush and catch up as soon as they may, which is the worst case.
 *
 * Without PAYMENT the blocks hold only rejoins, and the claim is that all sealed pages lie on
 * one branch. With it there is also one payment, whose receiver has signed both ways, and both
 * ways to a certificate. The two verdicts are alike, so only a unanimous YES is followed.
 *
 * A member that has halted, or that no log reaches, is one that follows no block. It may muster:
 * it endorses a page that a quorum's disks held at one instant of its present life.
 *
 * With WIND_UP the members may freeze in any state, and no verdict that their disks could then
 * give may contradict a certificate. Its rule does not treat the two verdicts alike, so MIRRORED swaps their meanings.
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
#ifndef BLOCKS
#define BLOCKS 3 /* Beyond block 0, at which every member has caught up. At most 4. */
#endif
#ifndef QUORUM
#define QUORUM (2 * F + 1)
#endif
#ifndef HOLDERS
#define HOLDERS (2 * F + 1) /* That a muster must find, the member's own disk among them. */
#endif
#ifndef EVIDENCE
#define EVIDENCE (F + 1)
#endif
#ifndef FLUSHES
#define FLUSHES (2 * F)
#endif
#define HONEST (3 * F + 1 - LIARS)
#define ALL ((1 << HONEST) - 1)
#ifndef SHAKY
#define SHAKY HONEST /* How many of the members ever restart. The rest sync at once. */
#endif

#define NONE 0
#define YES 1
#define NO 2
#define HAS(set, j) ((set) >> (j) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6))
#define ADD(set, j) set = set | 1 << (j)
#define DROP(set, j) set = set & ~(1 << (j))

/* The log up to one block. All but epoch and verdict are sets. */
typedef Block {
	byte past;    /* This block and those before it. */
	byte lives;   /* Members whose present life has begun. */
	byte signers; /* Those that have endorsed its page. */
#ifdef MUSTER_AT_LEISURE
	byte holders; /* Those that have ever said that they hold it. */
#endif
#ifdef PAYMENT
	byte epoch, verdict;
	byte yes, no;       /* Counted. */
	byte mayYes, mayNo; /* Signed, and would count in the next block. */
	byte voters;        /* Signed the unanimous YES in the epoch that it begins, */
	byte recanted;      /* and later observed NO. */
#endif
}
Block log[BLOCKS + 1];
byte last;
#define EXTENDS(a, b) HAS(log[a].past, b)
#define SEALED(b) (SIZE(log[b].signers) + LIARS >= QUORUM)

byte at[HONEST], disk[HONEST]; /* The last block that each member has counted, and synced. */
byte serving, lost;
#define JOINED(m) HAS(log[at[m]].lives, m)
#ifdef PAYMENT
byte observed[HONEST];
#if defined(NEW_LOG) || defined(WIND_UP)
byte saved[HONEST]; /* What a member takes from the log is not written. That matters only if a count can be lost. */
#define SAVE(m) saved[m] = observed[m]
#else
#define SAVE(m) skip
#endif
byte flushed[HONEST * HONEST]; /* For one member, by another: the blocks that its flushes name. */
#define COUNTED(m, b) (HAS(log[b].yes, m) * YES + HAS(log[b].no, m) * NO)
#endif

/* Whether it matters that a member's disk may be behind its count. */
#if defined(PAYMENT) && !defined(NEW_LOG) || defined(ENDORSE_BEFORE_SYNC)
#define LAGS(m) (m < SHAKY)
#else
#define LAGS(m) false
#endif

/* The rules, each beside its broken variant. */
#ifdef ENDORSE_BEFORE_SYNC
#define KEPT(m) at[m]
#else
#define KEPT(m) disk[m]
#endif
#ifdef REPLACE_PAGES
#define FOLLOWS(m, b) (EXTENDS(b, at[m]) || !JOINED(m))
#else
#define FOLLOWS(m, b) EXTENDS(b, at[m])
#endif
#ifdef ENDORSE_OLD_PAGES
#define MAY_ENDORSE(m, b) JOINED(m)
#else
#define MAY_ENDORSE(m, b) (HAS(serving, m) || HAS(log[b].lives, m))
#endif
#ifdef TRUST_THE_LOG
#define CONFIRMED(m) true
#else
#define CONFIRMED(m) (disk[m] == at[m] && SEALED(at[m]))
#endif
#ifdef ENTRIES_NAME_NO_BRANCH
#define NAMED(b) ((1 << (BLOCKS + 1)) - 1)
#else
#define NAMED(b) log[b].past
#endif
#ifdef STAND_ON_UNSEALED
#define GROUND(b) true
#else
#define GROUND(b) SEALED(b)
#endif
#ifdef PAGES_NAME_NO_BRANCH /* Then two blocks at one height may file the very same page. */
#define SAME_PAGE(a, b) (a == b || a == 3 && b == 1 && SIZE(log[a].past) == SIZE(log[b].past))
#else
#define SAME_PAGE(a, b) (a == b)
#endif
#ifdef EPOCHS_NAME_NO_BRANCH
#define SAME_EPOCH(a, b) (log[a].epoch == a && SIZE(log[a].past) == SIZE(log[b].past))
#else
#define SAME_EPOCH(a, b) (a == b)
#endif

hidden byte i, j, a, b, voted, certified, flushers, serves, holders, rest, filedYes, filedNo, sayYes, unsound, ruled, clear;

inline forget(m) {
#ifdef PAYMENT
	for (j : 0 .. HONEST - 1) { flushed[m * HONEST + j] = 0 };
#endif
	skip
}

#ifdef PAYMENT
#define VERDICT(m) log[at[m]].verdict
#if defined(MIRRORED) && !defined(VOTE_ON_LAPSE) /* Only a saved decline is ground for a vote to abort. */
#define RECORDED(m) (saved[m] == YES)
#else
#define RECORDED(m) true
#endif
#define STANDS_BY_YES(m) (observed[m] == YES && RECORDED(m) && VERDICT(m) != NO || VERDICT(m) == YES && GROUND(at[m]))

inline speak(i) {
	voted = 0;
	/* The log outranks the disk. */
	observed[i] = (JOINED(i) && COUNTED(i, at[i]) -> COUNTED(i, at[i]) : observed[i]);
	for (a : 0 .. last) {
		if
		:: last < BLOCKS && JOINED(i) && !VERDICT(i) && HAS(NAMED(a), at[i]) && HAS(log[a].lives, i) && !log[a].verdict && !COUNTED(i, a) ->
			log[a].mayYes = log[a].mayYes | (observed[i] == YES) << i;
			log[a].mayNo = log[a].mayNo | (observed[i] == NO) << i
		:: else
		fi;
		log[a].voters = log[a].voters | (HAS(serving, i) && SAME_EPOCH(a, log[at[i]].epoch) && STANDS_BY_YES(i)) << i;
		voted = voted | HAS(log[a].voters, i)
	};
	for (j : 0 .. HONEST - 1) {
		if
		:: j != i && !HAS(serving, j) && JOINED(i) && HAS(log[at[i]].lives, j) && !(flushed[j * HONEST + i] & log[at[i]].past) &&
		   (!voted || !observed[i] || COUNTED(i, at[i]) || VERDICT(i)) ->
			ADD(flushed[j * HONEST + i], at[i])
		:: else
		fi
	}
}
#endif

inline muster() {
	for (a : 1 .. last) {
		holders = 0;
		for (i : 0 .. HONEST - 1) { holders = holders | EXTENDS(disk[i], a) << i };
#ifdef MUSTER_AT_LEISURE
		log[a].holders = log[a].holders | holders; holders = log[a].holders;
#endif
		for (i : 0 .. HONEST - 1) {
			log[a].signers = log[a].signers | (EXTENDS(disk[i], a) && SIZE(holders) + LIARS >= HOLDERS) << i
		}
	}
}

inline sign() {
	muster();
	for (i : 0 .. HONEST - 1) {
		for (a : 1 .. last) {
			for (b : 1 .. last) {
				log[b].signers = log[b].signers | (EXTENDS(KEPT(i), a) && MAY_ENDORSE(i, a) && SAME_PAGE(a, b)) << i
			}
		}
	};
	for (a : 1 .. last) { log[a].signers = (SEALED(a) -> ALL : log[a].signers) };
#ifdef PAYMENT
	for (i : 0 .. HONEST - 1) { speak(i) };
#endif
}

inline catchUp(i) {
	flushers = LIARS;
#ifdef PAYMENT
	for (j : 0 .. HONEST - 1) { flushers = flushers + (flushed[i * HONEST + j] & NAMED(at[i]) -> 1 : 0) };
#else
	flushers = FLUSHES;
#endif
	if
	:: JOINED(i) && flushers >= FLUSHES && CONFIRMED(i) -> ADD(serving, i); DROP(lost, i); forget(i)
	:: else
	fi
}

#ifdef WIND_UP
#ifdef MIRRORED
#define EXECUTE NO
#define ABORT YES
#else
#define EXECUTE YES
#define ABORT NO
#endif
#ifndef WITNESSES
#define WITNESSES (F + 1)
#endif
#ifdef WITHOUT_ONE /* The last member is slow, and counts as having nothing. */
#define HEARD (HONEST - 1)
#else
#define HEARD HONEST
#endif
#ifndef LEAN_PAST
#define LEAN_PAST (F - 1) /* The pages that say execute, in spite of which the members abort without a slow one. */
#endif
#define SAYS_YES(m) (log[disk[m]].verdict == EXECUTE || !log[disk[m]].verdict && saved[m] == EXECUTE)
#ifdef VOTE_ON_LAPSE
#define DECLINED(m) false
#elif defined(MIRRORED)
#define DECLINED(m) (saved[m] == ABORT)
#else /* No fast seal aborts, so each no may be a lapse. */
#define DECLINED(m) false
#endif
#define CLEAR(m) (log[disk[m]].verdict == EXECUTE || !log[disk[m]].verdict && !DECLINED(m))
#ifdef EITHER_PAGE /* Nothing stays locked when both verdicts have their holders. */
#define UNOPPOSED(filed, own) ((filed) < WITNESSES || (own) + unsound >= WITNESSES)
#else
#define UNOPPOSED(filed, own) ((filed) < WITNESSES)
#endif

/* A member that lies, or has lost its disk, may say anything. */
inline windUp() {
	filedYes = 0; filedNo = 0; sayYes = 0; unsound = LIARS + SIZE(lost);
	for (i : 0 .. HEARD - 1) {
		filedYes = filedYes + (!HAS(lost, i) && log[disk[i]].verdict == EXECUTE);
		filedNo = filedNo + (!HAS(lost, i) && log[disk[i]].verdict == ABORT);
		sayYes = sayYes + (!HAS(lost, i) && SAYS_YES(i))
	};
	ruled = (UNOPPOSED(filedNo, filedYes) && (filedYes + unsound >= WITNESSES || sayYes + unsound >= WITNESSES) -> EXECUTE : NONE) |
		(UNOPPOSED(filedYes, filedNo) && (filedNo + unsound >= WITNESSES || sayYes < WITNESSES) -> ABORT : NONE);
	/* Any one member is slow, the unsound ones say that they have nothing, and the rest lean to an abort. */
	for (i : 0 .. HONEST - 1) {
		ruled = ruled | (!HAS(lost, i) && filedYes - (log[disk[i]].verdict == EXECUTE) <= LEAN_PAST && sayYes - SAYS_YES(i) <= F -> ABORT : NONE)
	};
	/* Exhibits supply any yes that is lacking, even from a life that its author has forgotten. */
	clear = unsound;
	for (i : 0 .. HONEST - 1) { clear = clear + (!HAS(lost, i) && CLEAR(i)) };
	ruled = ruled | (clear >= QUORUM -> EXECUTE : NONE);
	assert(!certified || !(ruled & ~certified))
}
#endif

inline settle() {
	do
	:: serves = serving; sign();
		for (i : 0 .. HONEST - 1) { catchUp(i) };
		if :: serves == serving -> break :: else fi
	od;
#ifdef PAYMENT
	certified = 0;
	for (a : 0 .. last) {
		certified = certified | (SEALED(a) -> log[a].verdict : NONE) | (log[a].voters == ALL -> YES : NONE);
		/* With more members, one that recanted and the liars would be enough for NO. */
		assert(log[a].voters != ALL || !log[a].recanted)
	};
#ifdef ABORT_THE_REST /* A quorum whose archives lack the payment certifies NO, however the members go on. */
	rest = 0;
	for (i : 0 .. HONEST - 1) { rest = rest + (!HAS(serving, i) && !log[disk[i]].verdict) };
	certified = certified | (rest + LIARS >= QUORUM -> NO : NONE);
#endif
#ifdef WIND_UP
	windUp();
#endif
	assert(certified != (YES | NO))
#else
	for (a : 1 .. last) {
		for (b : 1 .. last) { assert(!SEALED(a) || !SEALED(b) || EXTENDS(a, b) || EXTENDS(b, a) || SAME_PAGE(a, b) || SAME_PAGE(b, a)) }
	};
	skip
#endif
}

#define NEW log[last]
inline grow(parent) {
	last++;
	NEW.past = log[parent].past | 1 << last; NEW.lives = log[parent].lives;
#ifdef PAYMENT
	NEW.epoch = log[parent].epoch; NEW.verdict = log[parent].verdict;
	NEW.yes = log[parent].yes; NEW.no = log[parent].no; NEW.mayYes = log[parent].mayYes; NEW.mayNo = log[parent].mayNo
#endif
}

/* Its join voids its older entries. */
inline join(m) {
	ADD(NEW.lives, m);
#ifdef PAYMENT
	NEW.epoch = last; DROP(NEW.mayYes, m); DROP(NEW.mayNo, m)
#endif
}

inline stop(m) {
	at[m] = disk[m]; DROP(serving, m); forget(m);
	for (a : 0 .. last) { DROP(log[a].lives, m) }
}

/* A member need never follow the block that it joins in, so a restart and its first join are one step. */
inline restart(m) { d_step { stop(m); join(m) } }

/* A liar's observation is counted when it tips the scale. */
#define TIPS(side) (!NEW.verdict && SIZE(side) + LIARS >= EVIDENCE)
#define TIPPED(side) (!NEW.verdict && SIZE(side) >= EVIDENCE)
/* A carrier brings others' votes. It may do so just ahead of a join in the same block. */
#define CARRIED(parent) (log[log[parent].epoch].voters & ~log[parent].no)
inline decide(v) { NEW.verdict = v; NEW.yes = 0; NEW.no = 0; NEW.mayYes = 0; NEW.mayNo = 0 }
inline count(side, v, m) {
	ADD(side, m); DROP(NEW.mayYes, m); DROP(NEW.mayNo, m);
	if :: TIPPED(side) -> decide(v) :: else fi
}

/* NEW_LOG needs four blocks to fail, which are too many to search. So there all count each block before the next, and but for joins it concerns one given member. */
#ifdef NEW_LOG
#define IN_STEP (at[0] == last && at[1] == last && at[2] == last && at[3] == last)
#define ACTS(m) (m == (last < NEW_LOG -> 0 : last + 1 - NEW_LOG))
#else
#define IN_STEP true
#define ACTS(m) true
#endif

active proctype adversary() {
	byte m, k;
	d_step { serving = ALL; log[0].past = 1; log[0].lives = ALL };
end:
	do
	:: atomic {
		last < BLOCKS && IN_STEP ->
#ifdef NEW_LOG /* Not built. The log never forks, but at this block all restart with a new one, which has the archive and no tallies. */
		k = last; grow(k);
		if
		:: last == NEW_LOG -> NEW.yes = 0; NEW.no = 0; for (m : 0 .. HONEST - 1) { stop(m); observed[m] = saved[m] }
		:: else
		fi;
#else
		select (k : 0 .. last); grow(k);
#endif
		for (m : 0 .. HONEST - 1) {
			if
			:: !HAS(NEW.lives, m) -> join(m)
			:: ACTS(m) && m < SHAKY -> restart(m)
			/* A log can fill an empty disk with any branch, so an old one adds only its observation. OLD_DISKS spares that block. */
			:: ACTS(m) && m < SHAKY && SIZE(lost | 1 << m) <= LOSSES -> ADD(lost, m); disk[m] = 0; restart(m);
#ifdef PAYMENT
				if :: observed[m] = NONE; SAVE(m) :: observed[m] fi
			:: ACTS(m) && HAS(NEW.mayYes, m) -> count(NEW.yes, YES, m)
			:: ACTS(m) && HAS(NEW.mayNo, m) -> count(NEW.no, NO, m)
#endif
			:: true
			fi
		};
#ifdef PAYMENT
		if
		:: TIPS(NEW.yes) -> decide(YES)
		:: TIPS(NEW.no) -> decide(NO)
		:: TIPS(CARRIED(k)) -> decide(YES)
		:: true
		fi;
#endif
		d_step {
#ifdef PAYMENT
			for (a : 0 .. last) { log[a].mayYes = log[a].mayYes * (last < BLOCKS); log[a].mayNo = log[a].mayNo * (last < BLOCKS) };
#endif
			settle(); m = 0; k = 0
		}
	}
#ifdef OLD_DISKS
	/* A member starts on a disk with any branch, and joins no log. */
	:: atomic {
		select (m : 0 .. SHAKY - 1); select (k : 0 .. last);
		d_step {
			if
			:: SIZE(lost | 1 << m) <= LOSSES -> ADD(lost, m); disk[m] = k; stop(m); settle()
			:: else
			fi;
			m = 0; k = 0
		}
	}
#endif
	od
}

#define me (_pid - 1)
inline follow(k) {
	k <= last && k != at[me] && HAS(log[k].lives, me) && FOLLOWS(me, k) ->
	at[me] = k; disk[me] = (LAGS(me) -> disk[me] : k); settle()
}

active [HONEST] proctype member() {
end:
	do
	:: d_step { follow(1) }
	:: d_step { follow(2) }
	:: d_step { follow(3) }
	:: d_step { follow(4) }
	:: d_step { disk[me] != at[me] -> disk[me] = at[me]; settle() }
#ifdef PAYMENT
#define MAY_OBSERVE (HAS(serving, me) && !observed[me] && !VERDICT(me))
	:: d_step { MAY_OBSERVE -> observed[me] = YES; SAVE(me); settle() }
	/* A NO from a member that never restarts would rule out the unanimous seal, unless a liar helps. */
	:: d_step { MAY_OBSERVE && (me < SHAKY || LIARS) -> observed[me] = NO; SAVE(me);
		for (a : 0 .. last) { log[a].recanted = log[a].recanted | HAS(log[a].voters, me) }; settle() }
#endif
	od
}
