/*
 * Retiring a sealed epoch and founding the next. The old epoch is {0, 1, 2} and the new one {0, 1, 3}, each with f = 1.
 * Consensus and the rejoin within an epoch are abstract. Messages may arrive at any time after they are sent, or never.
 * A disk is wiped or rolled back, with or without a reboot, while no other member of either epoch has lost records.
 * A process can restart at any time, and its executor then takes any time to reach the state that its files determine.
 *
 * Planted bugs: -DFOUND_TWICE, -DFOUND_UNVERIFIED, -DLEAVE_ALONE, -DLEAVE_ON_TIMER, -DREMOVED_LEAVES_EARLY, -DREUSE_ID.
 */
#define COUNT 4
#define REMOVED 2
#define NEWCOMER 3
#define MAX_FAULT_COUNT 2

mtype = { OLD, NEW, STOPPED, CURRENT, UNVERIFIED, LOST };

typedef Disk {
    mtype epoch;
    mtype state;
    bool hasRejoinedLate; /* its last rejoin has learned beyond the end of the old epoch */
    bool hasOldVotes;     /* the votes that decided the old epoch's commands */
    bool hasFinalState;   /* the files determine it, or a later one */
    bool hasNewVotes
}

Disk disks[COUNT], backups[COUNT];

/* In memory: whether the executor has the final state. */
bool hasExecuted[COUNT];
bool isSealed, isNoticeSent;
bool hasReported[COUNT];
byte faultCount;

/* Known only to the checks. */
bool hasVoted[COUNT], hasLostRecords[COUNT];

#define IS_OLD_VOTER(i) (disks[i].epoch == OLD && disks[i].state == CURRENT)
#define IS_NEW_VOTER(i) (disks[i].epoch == NEW && disks[i].state == CURRENT)
#define OLD_VOTER_COUNT (IS_OLD_VOTER(0) + IS_OLD_VOTER(1) + IS_OLD_VOTER(2))
#define NEW_VOTER_COUNT (IS_NEW_VOTER(0) + IS_NEW_VOTER(1) + IS_NEW_VOTER(3))
#define OLD_MEMBER_COUNT ((disks[0].epoch == OLD) + (disks[1].epoch == OLD) + (disks[2].epoch == OLD))
#define OFFERS_STATE(i) (disks[i].epoch == NEW && disks[i].hasFinalState)
#define KEEPS_STATE(i) (disks[i].epoch != STOPPED && disks[i].hasFinalState)
#define ANY_LOSS (hasLostRecords[0] || hasLostRecords[1] || hasLostRecords[2] || hasLostRecords[3])

inline copyDisk(target, source) {
    target.epoch = source.epoch;
    target.state = source.state;
    target.hasRejoinedLate = source.hasRejoinedLate;
    target.hasOldVotes = source.hasOldVotes;
    target.hasFinalState = source.hasFinalState;
    target.hasNewVotes = source.hasNewVotes
}

/* One log record. */
inline startNewEpoch() {
    if
#if defined(FOUND_TWICE)
    :: disks[i].state == CURRENT
#elif defined(FOUND_UNVERIFIED)
    :: disks[i].state != LOST && !disks[i].hasRejoinedLate -> disks[i].state = CURRENT
#else
    :: disks[i].state == CURRENT && !disks[i].hasRejoinedLate
#endif
    :: else -> disks[i].state = (disks[i].state == LOST -> LOST : UNVERIFIED)
    fi;
    disks[i].epoch = NEW;
    disks[i].hasFinalState = hasExecuted[i];
    hasExecuted[i] = false;
    isNoticeSent = true
}

inline loseRecords() {
    faultCount++;
    hasLostRecords[i] = true;
    hasExecuted[i] = false;
    if
    :: copyDisk(disks[i], backups[i]);
        /* The position marker exposes the rollback, unless a reboot has erased it. */
        if
        :: disks[i].state = LOST
        :: disks[i].state = (disks[i].state == LOST -> LOST : UNVERIFIED)
        fi
    :: disks[i].epoch = OLD;
        disks[i].state = LOST;
        disks[i].hasRejoinedLate = false;
        disks[i].hasOldVotes = false;
        disks[i].hasFinalState = false;
        disks[i].hasNewVotes = false
    fi
}

inline stepInOldEpoch() {
    if
    :: !isSealed && IS_OLD_VOTER(0) && IS_OLD_VOTER(1) -> isSealed = true
    /* A rejoin needs n-f verified peers, or all replicas. */
    :: i != NEWCOMER && disks[i].state != CURRENT && (OLD_VOTER_COUNT >= 2 || OLD_MEMBER_COUNT == 3) ->
        disks[i].state = CURRENT;
        disks[i].hasOldVotes = true;
        /* It decides all up to the highest limit, which is past the end once any replica has got there. */
        disks[i].hasFinalState = disks[i].hasFinalState || hasReported[0] || hasReported[1];
        if
        :: disks[i].hasRejoinedLate = hasReported[0] || hasReported[1]
        :: disks[i].hasRejoinedLate = isSealed
        fi;
        hasLostRecords[i] = hasVoted[i]
    :: isSealed && i != NEWCOMER && OLD_VOTER_COUNT >= 2 -> disks[i].hasFinalState = true
    :: disks[i].hasFinalState -> hasExecuted[i] = true
    :: hasExecuted[i] -> hasReported[i] = true
    /* A restart. */
    :: hasExecuted[i] = false
#ifdef LEAVE_ALONE
    :: i < REMOVED && hasExecuted[i] -> startNewEpoch()
#else
    :: i < REMOVED && hasExecuted[i] && hasReported[0] && hasReported[1] -> startNewEpoch()
#endif
#ifdef LEAVE_ON_TIMER
    :: isNoticeSent && i != REMOVED -> startNewEpoch()
#else
    :: isNoticeSent && i != REMOVED && hasExecuted[i] == disks[i].hasFinalState -> startNewEpoch()
#endif
#ifdef REUSE_ID
    :: isNoticeSent && i == REMOVED -> disks[i].epoch = NEW
#endif
#ifdef REMOVED_LEAVES_EARLY
    :: i == REMOVED && disks[i].hasFinalState -> disks[i].epoch = STOPPED
#endif
    :: isNoticeSent && i == REMOVED -> disks[i].epoch = STOPPED
    :: skip
    fi
}

inline stepInNewEpoch() {
    if
    :: disks[i].state == CURRENT ->
        assert(i != REMOVED);
        /* No vote is forgotten. */
        assert(!hasVoted[i] || disks[i].hasNewVotes);
        hasVoted[i] = true;
        disks[i].hasNewVotes = true
    :: OFFERS_STATE(0) || OFFERS_STATE(1) || OFFERS_STATE(3) -> disks[i].hasFinalState = true
    :: disks[i].state != CURRENT && disks[i].hasFinalState && NEW_VOTER_COUNT >= 2 ->
        disks[i].state = CURRENT;
        disks[i].hasNewVotes = true;
        hasLostRecords[i] = false
    :: skip
    fi
}

active proctype cluster() {
    byte i;
    atomic {
        for (i : 0 .. COUNT - 1) {
            disks[i].epoch = OLD;
            disks[i].state = (i == NEWCOMER -> LOST : CURRENT);
            disks[i].hasOldVotes = i != NEWCOMER;
            copyDisk(backups[i], disks[i])
        }
        i = 0
    }
    do
    :: atomic {
        select (i : 0 .. COUNT - 1);
        if
        :: disks[i].epoch == OLD -> stepInOldEpoch()
        :: disks[i].epoch == NEW -> stepInNewEpoch()
        :: i == 0 -> copyDisk(backups[i], disks[i])
        :: faultCount < MAX_FAULT_COUNT && !ANY_LOSS -> loseRecords()
        :: faultCount < MAX_FAULT_COUNT && disks[i].state == CURRENT -> faultCount++; disks[i].state = UNVERIFIED
        :: skip
        fi;
        /* The final state exists at a replica that can pass it on, or the old epoch can still determine it. */
        assert(KEEPS_STATE(0) || KEEPS_STATE(1) || KEEPS_STATE(3) || (OLD_MEMBER_COUNT == 3 && !isNoticeSent));
        i = 0
    }
    od
}
