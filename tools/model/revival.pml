/*
 * Retired epochs after growth. The voters 0 to 2 have f = 1. Epoch 2 adds the learners 3 and 4, and epoch 3 promotes them, with f = 2.
 * Consensus is abstract: a quorum accepts a seal, and a replica that rejoins recovers it from any peer that it has heard.
 * Disks are wiped or rolled back within the f of the latest epoch that f+1 members have started. No configuration file helps.
 *
 * Planted bugs: -DIGNORE_LEARNERS, -DONE_LEARNER_SUFFICES, -DPROMOTE_WITH_OUTDATED_VOTER.
 */
#define COUNT 5
#define VOTER_COUNT 3
#define LAST_EPOCH 3

mtype = { CURRENT, UNVERIFIED, LOST };

typedef Disk {
    byte epoch = 1;
    mtype state = CURRENT;
    bool hasSeal /* that of its epoch */
}

Disk disks[COUNT];

byte latestEpoch = 1;
bool isLatestSealed;
bool wasHeardInSecond[VOTER_COUNT];

/* Known only to the checks. */
bool hasLostRecords[COUNT], hasStartedLast[COUNT];

#define IS_IN(i, e) (disks[i].epoch == (e))
#define VOTES_IN(i, e) (IS_IN(i, e) && disks[i].state == CURRENT)
#define KNOWS_SEAL(i, e) (IS_IN(i, e) && disks[i].hasSeal)
#define SUM_3(P, e) (P(0, e) + P(1, e) + P(2, e))
#define SUM_5(P, e) (SUM_3(P, e) + P(3, e) + P(4, e))
#define IS_LOST(i, e) (disks[i].state == LOST)
#define HAS_LOSS(i, e) hasLostRecords[i]
#define HAS_STARTED(i, e) hasStartedLast[i]
#define VOTES_WITH_SEAL(i, e) (VOTES_IN(i, e) && disks[i].hasSeal)
#define MAX_FAILURES (SUM_5(HAS_STARTED, 0) >= 3 -> 2 : 1)

#if defined(IGNORE_LEARNERS)
#define LEARNERS_ANSWER true
#elif defined(ONE_LEARNER_SUFFICES)
#define LEARNERS_ANSWER (IS_IN(3, 2) || IS_IN(4, 2))
#else
#define LEARNERS_ANSWER (IS_IN(3, 2) && IS_IN(4, 2))
#endif

#ifdef PROMOTE_WITH_OUTDATED_VOTER
#define CAN_PROMOTE (IS_IN(3, 2) && IS_IN(4, 2))
#else
#define CAN_PROMOTE (IS_IN(3, 2) && IS_IN(4, 2) && wasHeardInSecond[0] && wasHeardInSecond[1] && wasHeardInSecond[2])
#endif

inline finishRejoin(hasRecoveredSeal) {
    disks[i].hasSeal = hasRecoveredSeal;
    /* Without its seal, a sealed epoch would serve again. */
    assert(disks[i].hasSeal || (e == latestEpoch && !isLatestSealed));
    disks[i].state = CURRENT;
    hasLostRecords[i] = hasLostRecords[i] && e != latestEpoch
}

inline stepAsFirstVoter() {
    if
    :: e == 2 && disks[i].state == CURRENT -> wasHeardInSecond[i] = true
    /* Every quorum is one voter and the next. */
    :: e == latestEpoch && !isLatestSealed && (e == 1 || CAN_PROMOTE) && VOTES_IN(i, e) && VOTES_IN((i + 1) % VOTER_COUNT, e) ->
        isLatestSealed = true;
        disks[(i + 1) % VOTER_COUNT].hasSeal = true;
        disks[i].hasSeal = true
    :: disks[i].state != CURRENT && SUM_3(VOTES_IN, e) == 2 -> finishRejoin(SUM_3(VOTES_WITH_SEAL, e) > 0)
    :: disks[i].state != CURRENT && SUM_3(IS_IN, e) == 3 && SUM_3(IS_LOST, e) <= 1 && (e == 1 || LEARNERS_ANSWER) ->
        finishRejoin(SUM_3(KNOWS_SEAL, e) > 0)
    :: skip
    fi
}

/* On a notice, which can be that of any epoch that has started. */
inline startLaterEpoch() {
    select (e : e + 1 .. latestEpoch);
    disks[i].epoch = e;
    disks[i].hasSeal = false;
    /* A log that has lost records never founds an epoch; see founding.pml. */
    disks[i].state = (hasLostRecords[i] && disks[i].state == CURRENT -> UNVERIFIED : disks[i].state);
    hasStartedLast[i] = hasStartedLast[i] || e == LAST_EPOCH
}

/* After a reboot, nothing exposes a rollback. */
inline loseRecords() {
    hasLostRecords[i] = true;
    disks[i].hasSeal = false;
    if
    :: select (e : 1 .. disks[i].epoch); disks[i].epoch = e; disks[i].state = UNVERIFIED
    :: disks[i].epoch = 1; disks[i].state = LOST
    fi
}

active proctype cluster() {
    byte i, e;
    do
    :: atomic {
        select (i : 0 .. COUNT - 1);
        e = disks[i].epoch;
        if
        :: i < VOTER_COUNT && e < LAST_EPOCH -> stepAsFirstVoter()
        :: isLatestSealed -> latestEpoch++; isLatestSealed = false
        :: e < latestEpoch -> startLaterEpoch()
        :: e == LAST_EPOCH && disks[i].state != CURRENT && SUM_5(VOTES_IN, e) >= 3 -> finishRejoin(false)
        :: disks[i].state == CURRENT -> disks[i].state = UNVERIFIED
        :: SUM_5(HAS_LOSS, 0) - hasLostRecords[i] < MAX_FAILURES -> loseRecords()
        :: skip
        fi;
        i = 0;
        e = 0
    }
    od
}
