package io.seatlog.applier;

import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The time buckets that have not expired. */
final class DeduplicationTable {
    // IDs reach the table up to a few hundred milliseconds late, so the newest buckets are still incomplete.
    private static final int ESTIMATE_BUCKET_COUNT = 4;

    private final long hashSeed;
    private final NavigableMap<Long, TimeBucket> buckets = new TreeMap<>();
    // A direct-mapped cache of the map. Its length is a power of two that grows with the bucket count.
    private @Nullable TimeBucket[] bucketCache = new TimeBucket[4];
    private long firstRetainedNumber;
    private int fieldCheck;
    private long highestNumber;

    /** The buckets with a request ID that has expired here. Affects no outcome until a rewind. */
    private BucketRanges expiredBuckets;

    /** The buckets that had expired before a rewind. Their request IDs stay expired, whatever the timestamp. */
    private final BucketRanges rewoundBuckets;

    private long replayedEndNumber;

    /** Creates a table that holds {@code chunks}, which come from {@link #captureChunks}. */
    DeduplicationTable(
            long hashSeed,
            long firstRetainedNumber,
            BucketRanges expiredBuckets,
            BucketRanges rewoundBuckets,
            List<byte[]> chunks) {
        this.hashSeed = hashSeed;
        this.firstRetainedNumber = firstRetainedNumber;
        fieldCheck = computeFieldCheck();
        this.expiredBuckets = expiredBuckets;
        this.rewoundBuckets = rewoundBuckets;
        var arenas = new TreeMap<Long, EntryArena>();
        for (byte[] chunk : chunks) {
            arenas.computeIfAbsent(EntryChunks.readBucketNumber(chunk), EntryArena::new)
                    .restoreChunk(chunk);
        }
        arenas.forEach(this::addBucket);
    }

    /** Verifies the fields that affect every lookup. */
    void verifyFields() {
        if (fieldCheck != computeFieldCheck()) {
            throw new CorruptedStateException("the table of stored results");
        }
        rewoundBuckets.verifyRanges();
    }

    private int computeFieldCheck() {
        long state = CheckValues.addWord(CheckValues.startCheck(hashSeed), firstRetainedNumber);
        return CheckValues.finishCheck(CheckValues.addWord(state, replayedEndNumber));
    }

    /** A damaged key that misdirects the search is the floor or the ceiling of {@code number}. */
    private @Nullable TimeBucket findBucket(long number) {
        verifyBucket(buckets.floorEntry(number));
        verifyBucket(buckets.ceilingEntry(number));
        return buckets.get(number);
    }

    private static void verifyBucket(Map.@Nullable Entry<Long, TimeBucket> entry) {
        if (entry != null && !entry.getValue().hasNumber(entry.getKey())) {
            throw new CorruptedStateException("the time of a bucket of stored results");
        }
    }

    /** Most restored buckets expire without a lookup, so each is indexed at its first. */
    private void rebuildIndex(TimeBucket bucket) {
        var lookups = new LookupBatch();
        EntryArena arena = bucket.arena;
        for (int chunkIndex = 0; chunkIndex < arena.getChunkCount(); chunkIndex++) {
            long[] addresses = arena.listAddresses(chunkIndex);
            for (long address : addresses) {
                long idHigh = arena.getIdHigh(address);
                lookups.addLookup(bucket.getOrCreateIndex(idHigh), hashRequestId(idHigh, arena.getIdLow(address)));
            }
            lookups.prefetchSlots();
            for (int lookup = 0; lookup < addresses.length; lookup++) {
                lookups.getSegment(lookup).insertAddress(lookups.getHash(lookup), addresses[lookup]);
            }
            lookups.clearLookups();
        }
    }

    long hashRequestId(long idHigh, long idLow) {
        return Hashes.hashRequestId(idHigh, idLow, hashSeed);
    }

    boolean isExpiredByRewind(long idHigh) {
        return rewoundBuckets.containsNumber(TimeBucket.getNumberOfId(idHigh));
    }

    /** Returns true if the ID may have executed without having an entry, since a replay has omitted the failed commands. */
    boolean isReplayed(long idHigh) {
        return TimeBucket.getNumberOfId(idHigh) < replayedEndNumber;
    }

    long getReplayedEndNumber() {
        return replayedEndNumber;
    }

    void setReplayedEndNumber(long number) {
        verifyFields();
        replayedEndNumber = number;
        fieldCheck = computeFieldCheck();
    }

    void recordExpiredBuckets(long startNumber, long endNumber) {
        expiredBuckets = expiredBuckets.addRange(startNumber, endNumber);
    }

    void recordExpiredId(long idHigh) {
        expiredBuckets = expiredBuckets.addNumber(TimeBucket.getNumberOfId(idHigh));
    }

    boolean hasBucket(long idHigh) {
        return findBucket(TimeBucket.getNumberOfId(idHigh)) != null;
    }

    /** Returns null if no request ID of that time slice has an entry. Creates no bucket. */
    @Nullable
    EntryIndex findIndex(long idHigh) {
        long number = TimeBucket.getNumberOfId(idHigh);
        TimeBucket bucket = bucketCache[getCacheIndex(number)];
        if (bucket != null && bucket.hasNumber(number)) {
            return bucket.findIndex(idHigh);
        }
        return number <= highestNumber && hasBucket(idHigh) ? loadBucket(number).findIndex(idHigh) : null;
    }

    TimeBucket getOrCreateBucket(long idHigh) {
        long number = TimeBucket.getNumberOfId(idHigh);
        TimeBucket bucket = bucketCache[getCacheIndex(number)];
        return bucket != null && bucket.hasNumber(number) ? bucket : loadBucket(number);
    }

    private TimeBucket loadBucket(long number) {
        if (number < firstRetainedNumber) {
            // The ID may have executed, and its entry is gone. Stopping is better than executing it twice.
            throw new IllegalStateException("timestampMicros is below an earlier watermarkMicros: time bucket " + number
                    + " is in its retry window, but the buckets below " + firstRetainedNumber + " have expired");
        }
        TimeBucket bucket = findBucket(number);
        if (bucket == null) {
            bucket = addBucket(number, new EntryArena(number));
        } else if (!bucket.hasIndexes()) {
            rebuildIndex(bucket);
        }
        bucketCache[getCacheIndex(number)] = bucket;
        return bucket;
    }

    private TimeBucket addBucket(long number, EntryArena arena) {
        var bucket = new TimeBucket(number, arena, () -> estimateEntryCount(number) / TimeBucket.SLICE_COUNT);
        buckets.put(number, bucket);
        highestNumber = Math.max(highestNumber, number);
        if (buckets.size() > bucketCache.length) {
            bucketCache = new TimeBucket[2 * bucketCache.length];
        }
        return bucket;
    }

    private int estimateEntryCount(long number) {
        int entryCount = 0;
        for (TimeBucket earlier :
                buckets.subMap(number - ESTIMATE_BUCKET_COUNT, number + 1).values()) {
            entryCount = Math.max(entryCount, earlier.arena.getEntryCount());
        }
        return entryCount;
    }

    private int getCacheIndex(long number) {
        return (int) number & (bucketCache.length - 1);
    }

    /** Drops every bucket whose request IDs are all older than {@code limitMicros}. */
    void expireBuckets(long limitMicros) {
        verifyFields();
        firstRetainedNumber = Math.max(firstRetainedNumber, limitMicros / TimeBucket.DURATION_MICROS);
        fieldCheck = computeFieldCheck();
        while (!buckets.isEmpty() && buckets.firstKey() < firstRetainedNumber) {
            verifyBucket(buckets.firstEntry());
            long number = buckets.pollFirstEntry().getKey();
            bucketCache[getCacheIndex(number)] = null;
            expiredBuckets = expiredBuckets.addNumber(number);
        }
    }

    long getFirstRetainedNumber() {
        return firstRetainedNumber;
    }

    BucketRanges getExpiredBuckets() {
        return expiredBuckets;
    }

    BucketRanges getRewoundBuckets() {
        return rewoundBuckets;
    }

    long getAllocatedBytes() {
        long byteCount = 0;
        for (TimeBucket bucket : buckets.values()) {
            byteCount += bucket.getAllocatedBytes();
        }
        return byteCount;
    }

    /** Returns a bucket number above that of every entry. */
    long getEndNumber() {
        return highestNumber + 1;
    }

    /** Adds the chunks of the last {@link #captureChunks}, or the restored ones, that have not expired. */
    void listCapturedChunks(List<byte[]> parts) {
        visitArenas(arena -> arena.listCapturedChunks(parts));
    }

    /** Adds the chunks that {@link #listCapturedChunks} omits. */
    void sealRecentChunks(List<byte[]> parts) {
        visitArenas(arena -> arena.sealRecentChunks(parts));
    }

    void captureChunks(List<byte[]> parts) {
        visitArenas(arena -> arena.captureChunks(parts));
    }

    private void visitArenas(Consumer<EntryArena> visitor) {
        verifyFields();
        for (Map.Entry<Long, TimeBucket> entry : buckets.entrySet()) {
            verifyBucket(entry);
            visitor.accept(entry.getValue().arena);
        }
    }
}
