package io.trimfan.reuse;

import static io.trimfan.reuse.SampleRows.SIGNATURE;
import static io.trimfan.reuse.SampleRows.createRange;
import static io.trimfan.reuse.SampleRows.createSnapshot;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.CacheMirrors;
import io.trimfan.reuse.root.ContentKeys;
import io.trimfan.reuse.root.RowFilter;
import io.trimfan.reuse.root.RowKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CacheMirrorTest {
    @AutoClose
    private final TrimmedRowCache cache = new TrimmedRowCache(64 << 10, 1);

    private final ReuseLink root = new ReuseLink(cache);
    private final ReuseLink otherRoot = new ReuseLink(cache);

    @Test
    void rootLearnsOfItsOwnRowsAndOfThoseThatAnotherRootSent() {
        root.sendUnknownRows(createRange(0, 10), SIGNATURE).applyAnswer();
        otherRoot.sendUnknownRows(createRange(10, 20), SIGNATURE).applyAnswer();
        root.sendUnknownRows(createRange(0, 1), SIGNATURE).applyAnswer();

        assertThat(root.findUnknownRows(createRange(0, 22), SIGNATURE).stream()).containsExactly(20, 21);
    }

    @Property(seed = "1", tries = 30)
    void mirrorIsExactAfterEvictionsWhateverTheOrderOfAnswers(@ForAll long seed) {
        try (TrimmedRowCache smallCache = new TrimmedRowCache(64 << 10, seed)) {
            ReuseLink mirrored = new ReuseLink(smallCache);
            ReuseLink other = new ReuseLink(smallCache);
            Random random = new Random(seed);
            mirrored.sendUnknownRows(createRange(0, 1), SIGNATURE).applyAnswer();
            for (int round = 0; round < 30; round++) {
                List<ReuseLink.Exchange> exchanges = new ArrayList<>();
                for (int index = 0; index < 4; index++) {
                    other.sendRows(
                            createSnapshot(1, random.longs(20, 0, 900).toArray()), SIGNATURE, ReuseLink.selectAll(20));
                    exchanges.add(mirrored.sendUnknownRows(createRange(0, 1), SIGNATURE));
                }
                Collections.shuffle(exchanges, random);
                exchanges.forEach(ReuseLink.Exchange::applyAnswer);
            }

            BitSet unknownRows = mirrored.findUnknownRows(createRange(0, 900), SIGNATURE);
            assertThat(unknownRows.cardinality()).isBetween(100, 800);
            assertThat(other.sendRows(createRange(0, 900), SIGNATURE, new BitSet())
                            .missingRows())
                    .isEqualTo(unknownRows);
        }
    }

    @Test
    void restartedLeafIsForgottenAfterOneAnswer() {
        root.sendUnknownRows(createRange(0, 10), SIGNATURE).applyAnswer();
        try (TrimmedRowCache restartedCache = new TrimmedRowCache(64 << 10, 2)) {
            ReuseLink reconnected = new ReuseLink(restartedCache, root.mirrors);

            assertThat(reconnected.sendUnknownRows(createRange(0, 2), SIGNATURE).applyAnswer().missingRows().stream())
                    .containsExactly(0, 1);
            assertThat(reconnected.findUnknownRows(createRange(0, 10), SIGNATURE).stream())
                    .hasSize(10);
        }
    }

    @Test
    void rootThatFellBehindTheJournalForgetsTheLeaf() {
        root.sendUnknownRows(createRange(0, 10), SIGNATURE).applyAnswer();
        otherRoot.sendUnknownRows(createRange(10, 2_000), SIGNATURE).applyAnswer();
        root.sendUnknownRows(createRange(0, 1), SIGNATURE).applyAnswer();

        assertThat(root.findUnknownRows(createRange(0, 10), SIGNATURE).stream()).hasSize(10);
    }

    @Test
    void restartedRootLearnsAllRowsOfAWarmLeafOverSeveralAnswers() {
        try (TrimmedRowCache largeCache = new TrimmedRowCache(16 << 20, 1)) {
            new ReuseLink(largeCache)
                    .sendUnknownRows(createRange(0, 10_000), SIGNATURE)
                    .applyAnswer();
            ReuseLink restarted = new ReuseLink(largeCache, new CacheMirrors(16 << 20, 0));

            for (int expectedCount : List.of(5_904, 1_808, 0)) {
                restarted.sendUnknownRows(createRange(0, 1), SIGNATURE).applyAnswer();

                assertThat(restarted
                                .findUnknownRows(createRange(0, 10_000), SIGNATURE)
                                .cardinality())
                        .isEqualTo(expectedCount);
            }
        }
    }

    @Test
    void rootWithoutRoomForAMirrorGetsNoHistory() {
        otherRoot.sendUnknownRows(createRange(0, 100), SIGNATURE).applyAnswer();
        for (int leaf = 0; leaf < 192; leaf++) {
            root.mirrors.getMirror("p0", "leaf-" + leaf, SIGNATURE, 0);
        }

        assertThat(root.sendUnknownRows(createRange(0, 1), SIGNATURE).report().changes())
                .isEmpty();
    }

    @Test
    void restartedRootNoticesThatTheLeafHoldsItsUnknownRows() {
        otherRoot.sendUnknownRows(createRange(0, 200), SIGNATURE).applyAnswer();
        ReuseLink.Exchange duplicates = root.sendUnknownRows(createRange(0, 100), SIGNATURE);
        ReuseLink.Exchange probe = root.sendRows(createRange(100, 200), SIGNATURE, new BitSet());

        duplicates.applyAnswer();
        double afterDuplicates = root.getMirror(SIGNATURE).getUnknownHitCount();
        probe.applyAnswer();

        assertThat(afterDuplicates)
                .isPositive()
                .isLessThan(root.getMirror(SIGNATURE).getUnknownHitCount());
        assertThat(otherRoot.getMirror(SIGNATURE).getUnknownHitCount()).isZero();
        assertThat(root.findUnknownRows(createRange(0, 201), SIGNATURE).stream())
                .containsExactly(200);
    }

    @Test
    void repairDoesNotLowerTheEstimateOfUnknownHits() {
        otherRoot.sendUnknownRows(createRange(0, 100), SIGNATURE).applyAnswer();
        ReuseLink.Exchange probe =
                root.sendRows(createRange(0, 120), SIGNATURE, new BitSet()).applyAnswer();
        CacheMirror mirror = root.getMirror(SIGNATURE);
        double afterProbe = mirror.getUnknownHitCount();

        mirror.recordRepair(root.preparePayload(createRange(0, 120), SIGNATURE).getKeys(), probe.missingRows())
                .applyAnswer(probe.report(), new BitSet());

        assertThat(mirror.getUnknownHitCount()).isPositive().isEqualTo(afterProbe);
        assertThat(mirror.findUnknownRows(createKeys()).stream()).isEmpty();
    }

    @Test
    void valuesAreNeededUntilEveryLeafOfTheFilterHoldsTheRow() {
        ContentKeys keys = new ContentKeys(1 << 20);
        root.keySourceFactory = keys::createSource;
        assertThat(root.mirrors.findMirror("p0", "leaf", SIGNATURE)).isNull();
        RowFilter filter = root.mirrors.createFilter(keys);
        filter.addMirror(root.getMirror(SIGNATURE), SIGNATURE);
        assertThat(filter.findNeededRows(new long[] {3}, new long[] {1}).get(0)).isTrue();

        root.sendUnknownRows(createRange(0, 10), SIGNATURE).applyAnswer();
        CacheMirror coldMirror = root.mirrors.getMirror("p0", "cold-leaf", SIGNATURE, 0);
        assertThat(filter.findNeededRows(new long[] {3}, new long[] {1}).get(0)).isFalse();
        assertThat(filter.findNeededRows(new long[] {3}, new long[] {2}).get(0)).isTrue();

        filter.addMirror(coldMirror, SIGNATURE);
        assertThat(filter.findNeededRows(new long[] {3}, new long[] {1}).get(0)).isTrue();
    }

    @Test
    void mirrorExpiresOnlyWhileOtherRequestsArrive() {
        CacheMirror mirror = root.mirrors.getMirror("p0", "leaf", SIGNATURE, 0);

        root.mirrors.runMaintenance(SECONDS.toNanos(600));
        root.mirrors.runMaintenance(SECONDS.toNanos(601));
        assertThat(root.mirrors.getMirror("p0", "leaf", SIGNATURE, SECONDS.toNanos(601)))
                .isSameAs(mirror);

        for (int second = 602; second <= 722; second++) {
            root.mirrors.runMaintenance(SECONDS.toNanos(second));
        }
        assertThat(root.mirrors.getMirror("p0", "leaf", SIGNATURE, SECONDS.toNanos(722)))
                .isNotSameAs(mirror);
    }

    @Test
    void newLeavesInheritNothingFromThoseThatLeft() {
        RowKeys keys = root.preparePayload(createRange(0, 10), SIGNATURE).getKeys();
        BitSet allRows = ReuseLink.selectAll(10);
        for (int leaf = 0; leaf < 1_000; leaf++) {
            long nowNanos = SECONDS.toNanos(leaf);
            root.mirrors.runMaintenance(nowNanos);
            CacheMirror mirror = root.mirrors.getMirror("p0", "leaf-" + leaf, SIGNATURE, nowNanos);
            assertThat(mirror.findUnknownRows(createKeys())).isEqualTo(allRows);

            mirror.recordFrame(keys, allRows, allRows)
                    .applyAnswer(new CacheReport(0, new long[0], 0, true), new BitSet());
            assertThat(mirror.findUnknownRows(createKeys()).stream()).isEmpty();
        }
    }

    private RowKeys createKeys() {
        return root.preparePayload(createRange(0, 10), SIGNATURE).getKeys();
    }
}
