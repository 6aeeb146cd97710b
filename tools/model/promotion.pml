/*
 * Promoting learners. The old epoch has the voter 0 and the learners 1 and 2; the new one has three voters and f = 1.
 * Consensus and the rejoin are abstract, as in founding.pml. A learner can reboot at any time, and one disk at a time is
 * wiped or rolled back. A restart whose log reaches the position marker changes nothing.
 *
 * Planted bugs: -DANY_LEARNER_FOUNDS, -DNONCE_WITHOUT_MARKER, -DLEAVE_ALONE.
 */
#define COUNT 3
#define VOTER 0
#define MAX_FAULT_COUNT 3

typedef Disk {
    bool isInNewEpoch;
    bool isCurrent; /* may vote in the new epoch without a rejoin */
    bool hasFinalState;
    bool hasNewVotes
}

Disk disks[COUNT], backups[COUNT];

/* Stored, but replaced at every start that the marker does not confirm; 0 in the seal while the learner has not answered. */
byte nonces[COUNT] = 1, sealedNonces[COUNT];
bool isSealed, isNoticeSent;
bool hasReported[COUNT];
byte faultCount;

/* Known only to the checks. */
bool hasVoted[COUNT], hasLostRecords[COUNT];

#define IS_NEW_VOTER(i) (disks[i].isInNewEpoch && disks[i].isCurrent)
#define OFFERS_STATE(i) (disks[i].isInNewEpoch && disks[i].hasFinalState)
#define ANY_LOSS (hasLostRecords[0] || hasLostRecords[1] || hasLostRecords[2])

inline copyDisk(target, source) {
    target.isInNewEpoch = source.isInNewEpoch;
    target.isCurrent = source.isCurrent;
    target.hasFinalState = source.hasFinalState;
    target.hasNewVotes = source.hasNewVotes
}

inline startNewEpoch() {
#ifdef ANY_LEARNER_FOUNDS
    disks[i].isCurrent = !hasLostRecords[VOTER] || i != VOTER;
#else
    disks[i].isCurrent = (i == VOTER -> !hasLostRecords[VOTER] : sealedNonces[i] == nonces[i]);
#endif
    disks[i].isInNewEpoch = true;
    isNoticeSent = true
}

inline eraseMarker() {
    faultCount++;
#ifndef NONCE_WITHOUT_MARKER
    nonces[i]++
#endif
}

inline loseRecords() {
    eraseMarker();
    hasLostRecords[i] = true;
    if
    :: copyDisk(disks[i], backups[i])
    :: disks[i].isInNewEpoch = false; disks[i].hasFinalState = false; disks[i].hasNewVotes = false
    fi;
    disks[i].isCurrent = false
}

inline stepInOldEpoch() {
    if
    :: !isSealed && i != VOTER -> sealedNonces[i] = nonces[i]
    :: !isSealed && sealedNonces[1] != 0 && sealedNonces[2] != 0 -> isSealed = true
    :: isSealed && !disks[VOTER].isInNewEpoch && !hasLostRecords[VOTER] -> disks[i].hasFinalState = true
    :: disks[i].hasFinalState -> hasReported[i] = true
#ifdef LEAVE_ALONE
    :: disks[i].hasFinalState -> startNewEpoch()
#else
    :: disks[i].hasFinalState && hasReported[0] + hasReported[1] + hasReported[2] >= 2 -> startNewEpoch()
#endif
    :: isNoticeSent -> startNewEpoch()
    :: skip
    fi
}

inline stepInNewEpoch() {
    if
    :: disks[i].isCurrent ->
        /* No vote is forgotten. */
        assert(!hasVoted[i] || disks[i].hasNewVotes);
        hasVoted[i] = true;
        disks[i].hasNewVotes = true
    :: OFFERS_STATE(0) || OFFERS_STATE(1) || OFFERS_STATE(2) -> disks[i].hasFinalState = true
    :: !disks[i].isCurrent && disks[i].hasFinalState && IS_NEW_VOTER(0) + IS_NEW_VOTER(1) + IS_NEW_VOTER(2) >= 2 ->
        disks[i].isCurrent = true;
        disks[i].hasNewVotes = true;
        hasLostRecords[i] = false
    :: skip
    fi
}

active proctype cluster() {
    byte i;
    do
    :: atomic {
        select (i : 0 .. COUNT - 1);
        if
        :: !disks[i].isInNewEpoch -> stepInOldEpoch()
        :: disks[i].isInNewEpoch -> stepInNewEpoch()
        :: i == 1 -> copyDisk(backups[i], disks[i])
        :: faultCount < MAX_FAULT_COUNT && i != VOTER -> eraseMarker()
        /* The old epoch tolerates no loss of its only voter. */
        :: faultCount < MAX_FAULT_COUNT && !ANY_LOSS && (i != VOTER || isNoticeSent) -> loseRecords()
        :: skip
        fi;
        /* Once the old epoch is retired, some replica has its final state. */
        assert(!isNoticeSent || disks[0].hasFinalState || disks[1].hasFinalState || disks[2].hasFinalState);
        i = 0
    }
    od
}
