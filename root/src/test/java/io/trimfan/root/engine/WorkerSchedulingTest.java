package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkerSchedulingTest {
    @Test
    void workerTakesRequestsWhileItsWorkOnThemDoesNotOverlap() {
        WorkerLoad load = new WorkerLoad(0);
        IntStream.range(0, 100).forEach(_ -> load.recordSends(1_000_000, 25_000));

        assertThat(load.tryAddRequest(0)).isTrue();
        assertThat(load.tryAddRequest(1_500_000)).isFalse();
        assertThat(load.tryAddRequest(2_000_000)).isTrue();
    }

    @Test
    void workerThatSendsLargeFramesTakesOneRequestAtATime() {
        WorkerLoad load = new WorkerLoad(0);
        IntStream.range(0, 100).forEach(_ -> load.recordSends(1_000_000, 250_000));

        assertThat(load.tryAddRequest(0)).isTrue();
        assertThat(load.tryAddRequest(5_000_000)).isFalse();

        load.removeRequest();
        assertThat(load.tryAddRequest(5_000_000)).isTrue();
    }

    @Test
    void workerIsFullWhileManyRequestsWaitForLeaves() {
        WorkerLoad load = new WorkerLoad(0);
        assertThat(LongStream.range(0, 10).map(MILLISECONDS::toNanos).filter(load::tryAddRequest))
                .hasSize(6);

        load.removeRequest();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(10))).isTrue();
    }

    @Test
    void workerWithALargeRequestTakesNoOtherUntilItEnds() {
        WorkerLoad load = new WorkerLoad(0);
        load.addRequest(0);
        load.addLargeRows();
        load.addRequest(0);
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(100))).isFalse();

        load.removeLargeRows();
        load.removeRequest();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(200))).isTrue();
        assertThat(load.tryAddRequest(MILLISECONDS.toNanos(210))).isTrue();
    }

    @Test
    void oneLargeRequestIsMoreLoadThanManySmallOnes() {
        WorkerLoad largeRowLoad = new WorkerLoad(0);
        largeRowLoad.addRequest(0);
        largeRowLoad.addLargeRows();
        WorkerLoad smallRowLoad = new WorkerLoad(0);
        LongStream.range(0, 10).forEach(smallRowLoad::addRequest);

        assertThat(WorkerLoad.LEAST_LOADED_FIRST.compare(smallRowLoad, largeRowLoad))
                .isNegative();
    }

    @Test
    void workerTakesABatchOfRequestsAtOnce() {
        WorkerLoad load = new WorkerLoad(0);
        IntStream.range(0, 100).forEach(_ -> load.recordSends(1_000_000, 25_000));
        load.setBatchSize(4);

        assertThat(LongStream.generate(() -> 0).limit(10).filter(load::tryAddRequest))
                .hasSize(4);
        assertThat(load.tryAddRequest(1_500_000)).isFalse();
        assertThat(load.tryAddRequest(2_000_000)).isTrue();
    }
}
