package io.trimfan.microbench.reuse;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.RowDigest;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.CacheMirrors;
import io.trimfan.reuse.root.RowKeys;
import io.trimfan.reuse.root.SentRows;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One root's frames to the simulated leaf. The mirror and its directory are the production ones, on simulated time. */
final class SimulatedRoot {
    static final int ROW_COUNT = 900;

    // The sizes are those of the main benchmark's average signature.
    private static final int ROW_SIZE = 255;
    private static final int NON_CANDIDATE_SIZE = 17_700;
    private static final int FRAME_HEADER_SIZE = 64;
    private static final int BIT_SET_SIZE = ReuseFormat.getBitSetSize(ROW_COUNT);
    private static final int INLINE_EXTRA_SIZE =
            ReuseFormat.KEY_SIZE + Integer.BYTES + ROW_SIZE - ReuseFormat.HASH_SIZE;
    private static final int MIN_PAYLOAD_SIZE =
            ReuseFormat.HEADER_SIZE + NON_CANDIDATE_SIZE + BIT_SET_SIZE + ROW_COUNT * ReuseFormat.HASH_SIZE;

    // As in the root's TransferPolicy and RowDirectory.
    private static final int PROBE_COST_FACTOR = 3;
    private static final int BIT_COUNT = 192;

    private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(5);
    private static final BitSet NO_ROWS = new BitSet(0);

    /** A request, and the rows of it that the leaf lacked. */
    @SuppressWarnings("ArrayRecordComponent") // A list would box every key; instances are never compared.
    record Request(long nowNanos, Signature signature, long[] ids, long[] revisions, BitSet missingRows) {}

    private record Answer(long arrivalNanos, SentRows sentRows, CacheReport report, BitSet missingRows) {}

    private final Design design;
    private final SimulatedLeaf leaf;
    private final CacheMirrors mirrors;
    private final RowDigest digest = new RowDigest();
    private final Queue<Answer> answers = new ArrayDeque<>();
    private @Nullable CacheMirror latestMirror;
    private Totals totals = new Totals();

    SimulatedRoot(Design design, SimulatedLeaf leaf, long directoryBytes, long nowNanos) {
        this.design = design;
        this.leaf = leaf;
        boolean needsDirectory = design != Design.QUERY && design != Design.JOURNAL_WITHOUT_BIT;
        mirrors = new CacheMirrors(needsDirectory ? directoryBytes : 0, nowNanos);
    }

    /** Returns the totals since the previous call. */
    Totals takeTotals() {
        Totals taken = totals;
        totals = new Totals();
        return taken;
    }

    /** A request to another replica only keeps its rows' directory entries in use. */
    void routeElsewhere(Request request) {
        mirrors.runMaintenance(request.nowNanos);
        if (latestMirror != null && design != Design.JOURNAL_WITHOUT_BIT) {
            var _ = latestMirror.findUnknownRows(new RowKeys(request.ids, request.revisions, digest));
        }
    }

    void sendRequest(Request request) {
        totals.requestCount++;
        if (design == Design.QUERY) {
            sendQueryAndFrame(request.missingRows.cardinality());
            return;
        }
        applyAnswers(request.nowNanos);
        CacheMirror mirror = getMirror(request);
        RowKeys keys = new RowKeys(request.ids, request.revisions, digest);
        BitSet unknownRows = mirror.findUnknownRows(keys);
        double expectedHitCount = Math.min(mirror.getUnknownHitCount(), unknownRows.cardinality());
        boolean probe =
                design.readsJournal() && getPayloadSize(expectedHitCount) > PROBE_COST_FACTOR * MIN_PAYLOAD_SIZE;
        BitSet inlineRows = probe ? NO_ROWS : unknownRows;
        BitSet repairRows = subtractRows(request.missingRows, inlineRows);
        sendFrame(request, mirror.recordFrame(keys, unknownRows, inlineRows), repairRows);
        if (!repairRows.isEmpty()) {
            applyAnswers(Long.MAX_VALUE);
            sendFrame(request, mirror.recordFrame(keys, repairRows, repairRows), NO_ROWS);
        }
    }

    private CacheMirror getMirror(Request request) {
        if (design == Design.JOURNAL_WITHOUT_BIT) {
            for (int bit = 0; bit < BIT_COUNT; bit++) {
                mirrors.getMirror("p0", "other-" + bit, request.signature, request.nowNanos);
            }
        }
        mirrors.runMaintenance(request.nowNanos);
        CacheMirror mirror = mirrors.getMirror("p0", "leaf", request.signature, request.nowNanos);
        totals.resetCount += latestMirror == null || mirror.equals(latestMirror) ? 0 : 1;
        latestMirror = mirror;
        return mirror;
    }

    private void sendFrame(Request request, SentRows sentRows, BitSet missingRows) {
        int duplicateCount =
                subtractRows(sentRows.inlineRows(), request.missingRows).cardinality();
        CacheReport report = design.readsJournal()
                ? leaf.createReport(sentRows.position(), duplicateCount, design == Design.JOURNAL_WITH_HISTORY)
                : new CacheReport(0, new long[0], duplicateCount, true);
        answers.add(new Answer(request.nowNanos + ROUND_TRIP_NANOS, sentRows, report, missingRows));
        totals.changeCount += report.changes().length;
        recordExchange(
                getPayloadSize(sentRows.inlineRows().cardinality()),
                report.changes().length * Long.BYTES
                        + (missingRows.isEmpty() ? ROW_COUNT * Float.BYTES : BIT_SET_SIZE));
    }

    private void sendQueryAndFrame(int missingCount) {
        recordExchange(ROW_COUNT * ReuseFormat.HASH_SIZE, BIT_SET_SIZE);
        recordExchange(
                NON_CANDIDATE_SIZE
                        + BIT_SET_SIZE
                        + ROW_COUNT * ReuseFormat.KEY_SIZE
                        + missingCount * (Integer.BYTES + ROW_SIZE),
                ROW_COUNT * Float.BYTES);
    }

    private void recordExchange(int sentBytes, int receivedBytes) {
        totals.exchangeCount++;
        totals.sentBytes += FRAME_HEADER_SIZE + sentBytes;
        totals.receivedBytes += FRAME_HEADER_SIZE + receivedBytes;
    }

    private void applyAnswers(long nowNanos) {
        while (!answers.isEmpty() && answers.element().arrivalNanos <= nowNanos) {
            Answer answer = answers.remove();
            answer.sentRows.applyAnswer(answer.report, answer.missingRows);
        }
    }

    private static int getPayloadSize(double inlineCount) {
        return MIN_PAYLOAD_SIZE + (int) (inlineCount * INLINE_EXTRA_SIZE);
    }

    private static BitSet subtractRows(BitSet rows, BitSet excludedRows) {
        BitSet difference = (BitSet) rows.clone();
        difference.andNot(excludedRows);
        return difference;
    }
}
