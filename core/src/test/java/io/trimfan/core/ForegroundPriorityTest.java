package io.trimfan.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ForegroundPriorityTest {
    @Test
    void raisesOnlyTheCurrentThreadAsFarAsItMay() throws Exception {
        int initialNice = BackgroundPriorityTest.readNice();
        FutureTask<Integer> child = new FutureTask<>(BackgroundPriorityTest::readNice);
        FutureTask<Integer> parent = new FutureTask<>(() -> {
            ForegroundPriority.applyToCurrentThread();
            Thread.ofPlatform().start(child);
            return BackgroundPriorityTest.readNice();
        });
        Thread.ofPlatform().start(parent);

        Process nice = new ProcessBuilder("nice", "-n", "-10", "nice").start();
        assertThat(parent.get()).isEqualTo(Integer.parseInt(nice.inputReader().readLine()));
        assertThat(child.get()).isEqualTo(Math.max(0, parent.get()));
        assertThat(BackgroundPriorityTest.readNice()).isEqualTo(initialNice);
    }
}
