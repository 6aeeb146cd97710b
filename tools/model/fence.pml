/*
 * The fence: one executor learns the instances of an epoch in any order, and may restart from its snapshot.
 * Consensus is abstract: each instance has one decision, and covers all that is S or more older.
 * Each executor is checked against the decisions, so any two agree.
 *
 * Planted bugs: -DNO_FENCE, -DEARLY_END, -DFIRST_SEAL_WINS, -DSNAPSHOT_OMITS_SEAL, -DWATERMARK_PASSES_END.
 */
#define LAST 6 /* the timestamps are 1 to LAST, each with its own coordinator */
#define S 2
#define NONE 99

#ifdef EARLY_END
#define END(t) ((t) == NONE -> NONE : (t) + S - 2)
#else
#define END(t) ((t) == NONE -> NONE : (t) + S)
#endif

#define BIT(t) (1 << (t))
#define HAS(set, t) (((set) & BIT(t)) != 0)
#define THROUGH(t) ((t) < 1 -> 0 : BIT((t) + 1) - 2)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))

/* The decisions. */
byte seals, committed, winner = NONE;

/* The executor. A finished instance has executed, was skipped, or is Nop. */
byte known, decided, finished, watermark, lowestSeal = NONE, closingSeal = NONE;

#ifdef NO_FENCE
#define VISIBLE known
#else
#define VISIBLE (known & ~(seals & ~decided))
#endif

#define OWN_END (closingSeal != NONE -> END(closingSeal) : END(lowestSeal))

inline drawDecisions() {
    for (t : 1 .. LAST) {
        if
        :: committed = committed | BIT(t)
        :: t <= 3 -> seals = seals | BIT(t)
        :: t <= 3 ->
            seals = seals | BIT(t);
            committed = committed | BIT(t);
            winner = (winner == NONE -> t : winner)
        fi
    }
}

inline learnDecision() {
    decided = decided | BIT(t);
    if
    :: !HAS(committed, t) -> finished = finished | BIT(t)
#ifdef FIRST_SEAL_WINS
    :: HAS(committed & seals, t) && lowestSeal == NONE -> lowestSeal = t
#else
    :: HAS(committed & seals, t) && t < lowestSeal -> lowestSeal = t
#endif
    :: else
    fi
}

/* Conflicts can only delay an instance, so this allows every order, early execution included. */
inline executeInstance() {
    finished = finished | BIT(t);
    assert((t <= OWN_END) == (t <= END(winner)))
}

inline advanceWatermark() {
    watermark++;
    closingSeal = (closingSeal == NONE && lowestSeal <= watermark -> lowestSeal : closingSeal);
    assert(closingSeal == NONE || closingSeal == winner);
    assert(watermark <= END(winner))
}

/* The instances above the watermark are delivered again. */
inline restoreSnapshot() {
    known = THROUGH(watermark);
    decided = known;
    finished = known;
    lowestSeal = NONE;
#ifdef SNAPSHOT_OMITS_SEAL
    closingSeal = NONE
#endif
}

active proctype executor() {
    byte t;
    atomic { drawDecisions(); t = 0 }
    do
    :: atomic {
        select (t : 1 .. LAST);
        if
        :: !HAS(known, t) -> known = known | BIT(t)
        :: HAS(known & ~decided, t) -> learnDecision()
        :: HAS(decided & ~finished, t) && CONTAINS(VISIBLE, THROUGH(t - S)) -> executeInstance()
#ifdef WATERMARK_PASSES_END
        :: t == watermark + 1 && HAS(finished, t) -> advanceWatermark()
#else
        :: t == watermark + 1 && HAS(finished, t) && t <= OWN_END -> advanceWatermark()
#endif
        :: t == 1 -> restoreSnapshot()
        :: else
        fi;
        t = 0
    }
    od
}
