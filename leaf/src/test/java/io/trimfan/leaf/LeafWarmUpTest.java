package io.trimfan.leaf;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.node.WarmUpRunner;
import io.trimfan.transport.FakeLink;
import io.trimfan.transport.Message;
import io.trimfan.transport.netty.EventLoops;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

// The warm-up's wait is not interruptible.
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeafWarmUpTest {

    @Test
    void failsIfConnectionClosesWhileItWaitsForAnswer() {
        // A leaf closes a connection on which it receives a Withdrawal.
        assertWarmUpFails(createWarmUp(new Message.Withdrawal()));
    }

    @Test
    void failsIfConnectionClosesWhileItIsNotWaiting() {
        LeafWarmUp warmUp = createWarmUp(LeafWarmUp.generateRequest(LeafWarmUp.MINIMAL_MODEL, 1, 0));
        try (EventLoops eventLoops = new EventLoops("test", 1)) {
            warmUp.onOpen(new FakeLink(eventLoops.getSchedulers().getFirst()));
            warmUp.onMessage(LeafWarmUp.MINIMAL_MODEL.getAnnouncement(), 0);
            warmUp.onClose(null);

            assertWarmUpFails(warmUp);
        }
    }

    private static LeafWarmUp createWarmUp(Message frame) {
        return new LeafWarmUp(LeafWarmUp.MINIMAL_MODEL, List.of(frame), null);
    }

    private static void assertWarmUpFails(LeafWarmUp warmUp) {
        WarmUpRunner runner = WarmUpRunner.start("test", Duration.ofMinutes(1), Duration.ofMinutes(1));
        assertThatThrownBy(() -> warmUp.sendFrames(10, runner)).hasMessageContaining("the warm-up connection closed");
    }
}
