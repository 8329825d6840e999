package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.root.admission.LinkBacklog;
import org.junit.jupiter.api.Test;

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

        bytes.recordAnswer(100, 0, 1);
        bytes.setCounted(true, 1);
        assertThat(backlog.getBacklogBytes()).isEqualTo(20);

        bytes.recordAnswer(20, 0, 2);
        assertThat(backlog.getBacklogBytes()).isZero();
    }
}
