package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerThreadsTest {
    private static final int MAX_NICE = 19;

    @Test
    void lowersTheCompilerThreadsButNotTheCaller() throws IOException {
        int initialNice = readNice("thread-self");

        CompilerThreads.lowerPriority();

        // The first compiler thread never exits.
        assertThat(readNice("self/task/" + CompilerThreads.listThreadIds().getFirst()))
                .isEqualTo(Math.min(MAX_NICE, initialNice + 5));
        assertThat(readNice("thread-self")).isEqualTo(initialNice);
    }

    private static int readNice(String threadPath) throws IOException {
        String status = Files.readString(Path.of("/proc", threadPath, "stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')') + 2))
                .get(16));
    }
}
