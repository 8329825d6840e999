package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.admission.LinkBacklog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnansweredBytesTest {
    private final LinkBacklog backlog = new WorkerFixture().context.admission().getLinkBacklog();
    private final UnansweredBytes bytes = new UnansweredBytes(backlog);

    @Test
    void bytesOfASilentConnectionCountAgainOnceItAnswers() {
        bytes.recordSend(100, 0);
        assertThat(backlog.getBacklogBytes()).isEqualTo(100);

        bytes.setCounted(false, 0);
        bytes.setCounted(false, 0);
        bytes.recordSend(20, 0);
        assertThat(backlog.getBacklogBytes()).isZero();

        bytes.recordAnswer(100, 0, 0, 0, 1);
        bytes.setCounted(true, 1);
        assertThat(backlog.getBacklogBytes()).isEqualTo(20);

        bytes.recordAnswer(20, 0, 0, 0, 2);
        assertThat(backlog.getBacklogBytes()).isZero();
    }

    /** After one quick answer, 200 MB/s take 50 ms each, so 10 MB are unanswered. */
    @ParameterizedTest
    @CsvSource({"49, 0, false", "1, 45, false", "1, 5, true", "0, 0, true"})
    void timeAtTheLeafIsNotBacklog(int scoringMillis, int queueMillis, boolean expectedCongestion) {
        bytes.recordSend(100, 0);
        bytes.recordAnswer(100, 0, 0, 0, MILLISECONDS.toNanos(1));

        for (int millis = 1; millis <= 1000; millis++) {
            long nowNanos = MILLISECONDS.toNanos(millis);
            bytes.recordSend(200_000, nowNanos);
            if (millis > 50) {
                bytes.recordAnswer(
                        200_000,
                        MILLISECONDS.toNanos(millis - 50),
                        MILLISECONDS.toNanos(scoringMillis),
                        MILLISECONDS.toNanos(queueMillis),
                        nowNanos);
            }
        }

        assertThat(backlog.isCongested(MILLISECONDS.toNanos(1000))).isEqualTo(expectedCongestion);
    }
}
