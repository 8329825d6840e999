package io.trimfan.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundPriorityTest {
    private static final int MAX_NICE = 19;

    @Test
    void lowersOnlyTheCurrentThreadAndOnlyOnce() throws Exception {
        int initialNice = readNice();
        FutureTask<Integer> task = new FutureTask<>(() -> {
            BackgroundPriority.applyToCurrentThread();
            BackgroundPriority.applyToCurrentThread();
            return readNice();
        });
        Thread.ofPlatform().start(task);

        assertThat(task.get()).isEqualTo(Math.min(MAX_NICE, initialNice + 5));
        assertThat(readNice()).isEqualTo(initialNice);
    }

    static int readNice() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')') + 2))
                .get(16));
    }
}
